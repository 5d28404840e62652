package ledger

import (
	"context"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// Highest returns the greatest height that any node reports in time, or zero if none does.
func (c *Client) Highest(ctx context.Context) (highest uint64) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var mu sync.Mutex
	var asks sync.WaitGroup
	for _, n := range c.nodes {
		asks.Go(func() {
			info, _ := n.service.Info(ctx, &ledgerv1.InfoRequest{})
			mu.Lock()
			defer mu.Unlock()
			highest = max(highest, info.GetHeight())
		})
	}
	asks.Wait()
	return highest
}
