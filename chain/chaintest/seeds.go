package chaintest

import (
	"context"
	"sync"
	"testing"

	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/internal/wire/route"
)

// seeds notes the seed of each block that an adapter reads, by height. A record has one if a call ended in it.
type seeds struct{ byHeight sync.Map }

type watched struct {
	chain.Chain
	seeds *seeds
}

func (s *seeds) watch(nodes []chain.Chain) (all []chain.Chain) {
	for _, node := range nodes {
		all = append(all, watched{node, s})
	}
	return all
}

func (w watched) Block(ctx context.Context, height uint64) (*chain.Block, error) {
	block, err := w.Chain.Block(ctx, height)
	if err == nil && len(block.GetSeed()) > 0 {
		w.seeds.byHeight.Store(height, route.Seed(block.GetSeed()))
	}
	return block, err
}

// check requires a seed of its own of every block. With a known one, a hash confirms a guess at a call (R18).
func (s *seeds) check(t *testing.T) {
	used := map[any]bool{route.Seed{}: true}
	for height, seed := range s.byHeight.Range {
		if used[seed] {
			t.Fatalf("block %d has no seed of its own: give each a new secret in broker.Env.Proposal.Seed", height)
		}
		used[seed] = true
	}
}
