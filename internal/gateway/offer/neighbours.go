package offer

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"tidewater.example/ferry/internal/wire/txn"
)

// A machine that fails takes a gateway and some copies with it. A copy that outlives it has found that out, and says so
// at its next gateway. That one summons the copy's neighbours at once. Those that live are opening new streams anyway,
// so this costs them nothing (W5). See journal/failing-machines.md.

// A gateway names its copies in sequence, so two names that are less than neighbourhood apart came from the same one.
const neighbourhood = 1 << 15

// names is a sequence that begins at random.
type names struct{ last atomic.Uint32 }

func (n *names) begin() { n.last.Store(rand.Uint32()) }

// next returns a shift with a new name. Begin drops the lowest bit.
func (n *names) next() txn.Shift { return txn.Baton{}.Begin(n.last.Add(2)) }

func areNeighbours(a, b uint32) bool { return max(a, b)-min(a, b) < neighbourhood }

// stranded names the copies that were with this one at the gateway which it has lost, as of a block. If that gateway
// has taken this copy out, it was the copy that failed.
func (s *stream) stranded(ctx context.Context) (copies []uint32, height uint64) {
	if !s.lostGateway {
		return nil, 0
	}
	height = max(s.height, s.feed.Height())
	lots, _ := s.readLots(ctx, height) // Without them, blocks will show who is dead.
	if copies = s.elsewhere(lots); !slices.Contains(copies, s.replaces) {
		return nil, 0
	}
	isApart := func(name uint32) bool { return name == s.replaces || !areNeighbours(name, s.replaces) }
	return slices.DeleteFunc(copies, isApart), height
}
