package ledger_test

import (
	"context"
	"sync/atomic"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Of the two nodes that are up to date, one is silent until the other is asked again.
func TestAFirstReadWaitsForANodeThatMayBearOutALaterBlock(t *testing.T) {
	for range orders {
		var asked atomic.Int32
		again := make(chan struct{})
		quick := &witness{say: func(context.Context) (uint64, string, error) {
			if asked.Add(1) == 2 {
				close(again)
			}
			return 9, "new", nil
		}}
		slow := &witness{say: func(ctx context.Context) (uint64, string, error) {
			select {
			case <-again:
			case <-ctx.Done():
			}
			return 9, "new", ctx.Err()
		}}
		nodes := serve(t, 4, says(2, "old"), says(2, "old"), quick, slow)
		response, err := clientOf(t, nodes).Registry(t.Context(), &ledgerv1.RegistryRequest{})
		if must(t, err); string(response.Registry) != "new" {
			t.Fatalf("got the %s registry", response.Registry)
		}
	}
}
