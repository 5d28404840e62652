package gateway

import (
	"context"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/gateway/feed"
)

// One node answers from a block that the feed has not reached, and then another that lags.
func TestAReadIsNeverOlderThanAnEarlierRead(t *testing.T) {
	g, heights := &gateway{feed: feed.New(time.Second, 0)}, []uint64{4, 3, 4}
	pairs := func(context.Context, *ledgerv1.PairsRequest) (res *ledgerv1.PairsResponse, _ error) {
		res, heights = &ledgerv1.PairsResponse{Height: heights[0]}, heights[1:]
		return res, nil
	}
	for range 2 {
		if res, failure := read(t.Context(), g, 0, pairs, nil); res.GetHeight() != 4 {
			t.Errorf("it read at block %d: %v", res.GetHeight(), failure)
		}
	}
}
