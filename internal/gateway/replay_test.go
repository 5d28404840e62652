package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// tallyingNode counts the blocks whose events it is asked for.
type tallyingNode struct {
	timedNode
	blocks atomic.Uint64
}

func (n *tallyingNode) Follow(
	ctx context.Context, req *ledgerv1.FollowRequest, link ledgerv1connect.LedgerServiceFollowServerStream,
) error {
	if len(req.Sections) > 0 {
		n.blocks.Add(req.To + 1 - req.From)
	}
	return n.timedNode.Follow(ctx, req, link)
}

func TestStreamsThatResumeAtARestartedGatewayShareItsReads(t *testing.T) {
	t.Parallel()
	const blocks = 100
	node := &tallyingNode{timedNode: timedNode{nodeAt{height: blocks}, slices.Repeat([]int64{1}, blocks), 0}}
	g := gatewayOf(t, node)
	g.feed.Start(&ledgerv1.InfoResponse{Height: blocks, TimeUnixMs: 1}, time.Now())
	g.metrics = newMetrics(g.feed, nil)
	link := linkTo(t, g)
	resume := func(next uint64) {
		stream, err := link.Outcomes(t.Context(), &ferryv1.OutcomesRequest{Cursor: &ferryv1.Cursor{Height: next}})
		for err == nil && next <= blocks {
			var res *ferryv1.OutcomesResponse
			res, err = stream.Receive()
			for _, outcome := range res.GetOutcomes() {
				if outcome.Index != next {
					t.Fatalf("got outcome %d, want %d", outcome.Index, next)
				}
				next++
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	resume(1)
	forOne := node.blocks.Load()
	for from := range uint64(5) {
		resume(1 + 7*from)
	}
	if forAll := node.blocks.Load(); forAll != forOne {
		t.Errorf("one stream took %d blocks from the ledger, and six took %d", forOne, forAll)
	}
}
