package comet

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// doubt has the peers that a cold start has not waited for, and that may have seen calls which the ledger has lost.
type doubt struct {
	// watched says that a search which has let the node go on is still asking them.
	watched bool
	// asking says that a warm start has begun its own, which nothing calls off.
	asking bool
	// raised says that the host has been given some.
	raised bool
	// fewer, if set, is to take the place of lacked once no later block is known.
	fewer *[]string
	// lacked and named are as decide.Node.ShareDoubt last gave them, in order.
	lacked, named []string
	// spared has those that the node lacks no more, since over a third of the validators have heard them.
	spared map[string]bool
	// logged has those of which the log says that they have taken a lost segment.
	logged []string
	// sinceMs is when it first lacked any, which is after every lost block. latestMs is the last that any node gives.
	sinceMs, latestMs int64
}

// followDoubt comes before the node first answers. A warm start makes no search, so it asks in the background if a
// sibling is in doubt, or the node itself was. It doubts every peer until it has had an answer.
func (n *node) followDoubt() error {
	if fewer := n.doubt.fewer; fewer != nil && n.core.Proof().Height == 0 {
		n.doubt.fewer = nil
		n.shareDoubt(*fewer)
	}
	if n.hasBegun || n.doubt.watched || n.doubt.asking || !n.core.HasStarted() || !n.anyDoubts() {
		return nil
	}
	tip := n.searchTip()
	tip.Running, n.doubt.asking = true, true
	if err := n.disk.hindsight.TakeUpDoubt(tip); err != nil {
		return err
	}
	n.shareDoubt(slices.Sorted(maps.Keys(tip.Heads)))
	n.runSearch(n.ctx, tip)
	return nil
}

// mayDoubt reports whether the ledger is one that goes on in doubt. A node knows that from its state, but stands alone
// only once its last block is attested, which after a restore or a power cut may follow its search.
func (n *node) mayDoubt() bool { return n.standsAlone() || n.chain.fence >= offsite.InBucket }

func (n *node) anyDoubts() bool {
	for place := range n.peers {
		if report, connected := n.core.Heard(place); connected && report.InDoubt && n.mayDoubt() {
			return true
		}
	}
	return n.doubt.raised || n.disk.hindsight.IsInDoubt()
}

// takeDoubt takes the peers that a search lacks when it lets the node go on.
func (n *node) takeDoubt(unheard []string) {
	if !n.doubt.watched && !n.doubt.asking {
		n.doubt = doubt{watched: true, raised: unheard != nil, latestMs: n.doubt.latestMs}
		n.shareDoubt(unheard)
	}
}

// lessenDoubt follows the weighing of what the other peers have shown.
func (n *node) lessenDoubt(ctx context.Context, unheard []string) {
	n.post(ctx, func() error {
		n.doubt.fewer = &unheard
		return nil
	})
}

// checkTaken is a hindsight.Tip's.
func (n *node) checkTaken(ctx context.Context, peer string, taken route.Cursor) error {
	checked := make(chan error, 1)
	n.post(ctx, func() error {
		state := n.disk.store.Tip()
		defer state.Release()
		var err error
		if state.Height() > 0 { // Empty data has made no segment, as the question says.
			err = hindsight.CheckTaken(n.chain.executor.broker.View(state), peer, taken)
		}
		if err != nil && !slices.Contains(n.doubt.logged, peer) {
			n.doubt.logged = append(n.doubt.logged, peer)
			n.cfg.Logger.Warn("a peer has taken a segment that this node lacks, so it counts as unheard",
				"peer", peer, "segment", taken.Segment)
		}
		checked <- err
		return nil
	})
	select {
	case err := <-checked:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// shareDoubt takes the peers that the node has not heard itself.
func (n *node) shareDoubt(unheard []string) {
	d := &n.doubt
	unheard = slices.DeleteFunc(slices.Clone(unheard), func(peer string) bool { return d.spared[peer] })
	if d.lacked, d.named = n.core.ShareDoubt(unheard); d.spared == nil {
		d.spared = map[string]bool{}
	}
	for _, peer := range unheard {
		_, isLacked := slices.BinarySearch(d.lacked, peer)
		d.spared[peer] = !isLacked
	}
	if d.sinceMs == 0 && len(d.lacked) > 0 {
		d.sinceMs = time.Now().UnixMilli()
		d.latestMs = max(d.latestMs, d.sinceMs)
	}
	n.host.SetUnheard(d.named)
}

// hearDoubt follows a sibling's report.
func (n *node) hearDoubt(report *decide.Report) {
	n.doubt.latestMs = max(n.doubt.latestMs, report.UnheardSinceMs)
	if len(n.doubt.named) > 0 || len(report.Unheard) > 0 {
		n.shareDoubt(n.doubt.lacked)
	}
}

// toldDoubt gives the fields of a report. A list that is cut short says nothing of the others.
func (n *node) toldDoubt() (unheard []string, hasAsked bool) {
	lacked := n.doubt.lacked
	return lacked[:min(len(lacked), maxNamed)], n.hasBegun && len(lacked) <= maxNamed
}

// namedUnheard is for this node's block. A later time only has more keys wait, so it takes any node's word for that.
func (s *shared) namedUnheard() broker.Unheard {
	named := s.host.Unheard()
	named.SinceMs = max(named.SinceMs, s.doubt.latestMs)
	return named
}

// omitsUnheard reports whether a block could give an index or deny a key that a peer has, for all that this node knows.
func (s *shared) omitsUnheard(block *manifest) bool {
	if len(s.doubt.lacked) == 0 || s.chain.rules < registry.GuardedRules {
		return false
	}
	named := block.riders.decode(s.chain.services).unheard
	// The host leaves out those that are gone.
	return s.doubt.isOmittedBy(named, s.host.Unheard().Peers)
}

// isOmittedBy counts only some peers. A block must name one of them, or it would let every key be withdrawn.
func (d *doubt) isOmittedBy(named broker.Unheard, peers []string) bool {
	peers = slices.DeleteFunc(slices.Clone(peers), func(peer string) bool {
		_, isLacked := slices.BinarySearch(d.lacked, peer)
		return !isLacked
	})
	isListed := func(peer string) bool { return slices.Contains(named.Peers, peer) }
	return len(peers) > 0 && (named.SinceMs < d.sinceMs || !slices.ContainsFunc(peers, isListed) ||
		slices.ContainsFunc(peers, func(peer string) bool { return !named.Has(peer) }))
}
