package process

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/registry"
)

// askedAtOnce is how many nodes get each of a running node's questions, so that one or two that are down hide nothing.
const askedAtOnce = 3

// untilDismissed runs a node, and ends it once a member has shown it a dismissal.
func untilDismissed(ctx context.Context, p *process, run func(context.Context) error) error {
	ctx, p.standDown = context.WithCancelCause(ctx)
	defer p.standDown(nil)
	err := run(ctx)
	if cause := context.Cause(ctx); errors.Is(cause, hindsight.ErrDismissed) {
		return cause
	}
	return err
}

// A vigil puts the questions of a sighting.Vigil.
type vigil struct {
	witnesses
	// turns counts the nodes that have been asked, for each member that was named.
	turns sync.Map
}

type memberNode struct {
	member string
	ledger.Node
}

// next returns the nodes whose turn it is. Each member's first node comes before any member's second.
func (v *vigil) next(member string) (due []memberNode) {
	peers := slices.DeleteFunc(peersOf(v.Latest.withHeard(), v.Ledger), func(peer *netfile.Ledger) bool {
		return member != sighting.AnyMember && peer.Name != member
	})
	turns, _ := v.turns.LoadOrStore(member, new(atomic.Int64))
	for i := 0; i < askedAtOnce && len(peers) > 0; i++ {
		turn := int(turns.(*atomic.Int64).Add(1))
		peer := peers[turn%len(peers)]
		nodes := ledger.NodesOf(peer)
		if node := (memberNode{peer.Name, nodes[turn/len(peers)%len(nodes)]}); !slices.Contains(due, node) {
			due = append(due, node)
		}
	}
	return due
}

func (v *vigil) ask(ctx context.Context, own *registry.Registry, member string, heard func()) (dismissed bool) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	due, tip := v.next(member), hindsight.Tip{Root: own.Root, Registry: own}
	answers := make(chan error, len(due))
	for _, node := range due {
		asking.Go(func() {
			untrusted, err := sighting.Dismissals(ctx, node.Node, v.PrivateKey, v.Ledger.Name)
			if dismissal := v.checkNotDismissed(tip, node.member, untrusted); dismissal != nil {
				err = fmt.Errorf("node %s: %w", node.Name, dismissal)
			}
			answers <- err
		})
	}
	for range due {
		if err := <-answers; errors.Is(err, hindsight.ErrDismissed) {
			v.standDown(err)
			return true
		} else if err == nil {
			heard()
		}
	}
	return false
}
