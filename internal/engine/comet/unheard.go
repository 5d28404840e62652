package comet

import (
	"context"
	"maps"
	"slices"
)

// doubt has the peers that a cold start has not waited for, and that may have seen calls which the ledger has lost.
type doubt struct {
	// watched says that a search which has let the node go on is still asking them.
	watched bool
	// asking says that a warm start has begun its own, which nothing calls off.
	asking bool
	// raised says that the host has been given some.
	raised bool
	// fewer, if set, is to take the host's list's place once no later block is known.
	fewer *[]string
}

// followDoubt comes before the node first answers. A warm start makes no search, so it asks in the background if a
// sibling is in doubt, or the node itself was. It doubts every peer until it has had an answer.
func (n *node) followDoubt() {
	if fewer := n.doubt.fewer; fewer != nil && n.core.Proof().Height == 0 {
		n.doubt.fewer = nil
		n.host.SetUnheard(*fewer)
	}
	if n.hasBegun || n.doubt.watched || n.doubt.asking || !n.standsAlone() ||
		!n.core.HasStarted() || !n.anyDoubts() {
		return
	}
	tip := n.searchTip()
	tip.Running, n.doubt.asking = true, true
	n.host.SetUnheard(slices.Sorted(maps.Keys(tip.Heads)))
	n.runSearch(n.ctx, tip)
}

func (n *node) anyDoubts() bool {
	for place := range n.peers {
		if report, connected := n.core.Heard(place); connected && report.InDoubt {
			return true
		}
	}
	return n.doubt.raised || n.disk.hindsight.IsInDoubt()
}

// takeDoubt takes the peers that a search lacks when it lets the node go on.
func (n *node) takeDoubt(unheard []string) {
	if !n.doubt.watched && !n.doubt.asking {
		n.doubt = doubt{watched: true, raised: unheard != nil}
		n.host.SetUnheard(unheard)
	}
}

// lessenDoubt follows the weighing of what the other peers have shown.
func (n *node) lessenDoubt(ctx context.Context, unheard []string) {
	n.post(ctx, func() error {
		n.doubt.fewer = &unheard
		return nil
	})
}
