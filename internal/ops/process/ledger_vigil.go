package process

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// silent has the nodes that have not answered in time since they were last waited for in vain.
	silent sync.Map

	judging   sync.Mutex
	dismissal error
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

func (v *vigil) ask(ctx context.Context, own *registry.Registry, member string, heard func(dismissed bool)) {
	tip := hindsight.Tip{Root: own.Root, Registry: own}
	judge := func(dismissal func() error) {
		v.judging.Lock()
		defer v.judging.Unlock()
		if v.dismissal == nil {
			v.dismissal = dismissal()
		}
		if heard(v.dismissal != nil); v.dismissal != nil {
			v.standDown(v.dismissal)
		}
	}
	if _, err := v.askOwnDisk(ctx, tip); err != nil {
		judge(func() error { return fmt.Errorf("%s: %w", ownDisk, err) })
		return
	}
	v.askEach(v.next(member), func(node memberNode) error {
		shown, failure := sighting.Dismissals(ctx, node.Node, v.PrivateKey, v.Ledger.Name)
		if v.heed(tip, node.member, shown) != nil {
			judge(func() error {
				heard(true) // It takes no work meanwhile.
				return v.confer(ctx, tip, node, shown)
			})
		}
		return failure
	}, func() { judge(func() error { return nil }) })
}

// confer passes a dismissal on to the siblings and returns it, unless enough of them have been told to go on.
func (v *vigil) confer(ctx context.Context, tip hindsight.Tip, from memberNode, shown [][]byte) error {
	_ = v.heedNotes(tip, v.allNotes(ctx))
	if err := v.heed(tip, from.member, shown); err != nil {
		return errors.Join(fmt.Errorf("node %s: %w", from.Name, err), v.leave(ctx, v.noteOf(tip, from.member, shown)))
	}
	return nil
}

// askEach calls done once all have replied, since any one may alone have the dismissal. It leaves out those that have
// been waited for in vain, and have not answered in time since.
func (v *vigil) askEach(nodes []memberNode, ask func(memberNode) error, done func()) {
	var awaited, others sync.WaitGroup
	defer others.Wait()
	began := time.Now().Round(0)
	for _, node := range nodes {
		group := &awaited
		if _, silent := v.silent.Load(node); silent {
			group = &others
		}
		group.Go(func() {
			patience := time.AfterFunc(sighting.VigilPatience, func() {
				// A timer that is very late shows that this node stood still, and not that the other did.
				if time.Since(began) < 2*sighting.VigilPatience {
					v.silent.Store(node, true)
				}
			})
			err := ask(node)
			if patience.Stop() && err == nil {
				v.silent.Delete(node)
			}
		})
	}
	awaited.Wait()
	done()
}
