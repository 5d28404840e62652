package ledger_test

import (
	"context"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Each node takes a second over a block, as it may on a cold connection across an ocean.
func TestAFarNodeHasTimeForItsConnectionToWarmUp(t *testing.T) {
	t.Parallel()
	c := newChain(t)
	nodes, replicas := replicate(t, c)
	for i, node := range nodes {
		far := newProxy(t, node, 1<<40)
		far.delay.Store(int64(150 * time.Millisecond))
		nodes[i] = far.Node
	}
	client, asked := clientOf(t, nodes), make(chan struct{}, 1000)
	var cold lie = func(_ context.Context, _ *chain, block *ledgerv1.Block) error {
		if block.Height == chainLength {
			asked <- struct{}{}
			time.Sleep(time.Second)
		}
		return nil
	}
	for _, replica := range replicas {
		replica.lie.Store(&cold)
	}
	tail(t, c, client, func(*ledgerv1.Block) {})
	if len(asked) != 1 {
		t.Errorf("the last block was asked for %d times", len(asked))
	}
}
