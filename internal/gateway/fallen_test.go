package gateway

import (
	"context"
	"slices"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/api/ferry/ledger/v1/ledgerv1connect"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// timedNode has a block for each time. In all but the quiet one a call ends, whose index is the block's height.
type timedNode struct {
	nodeAt
	timesMs []int64
	quiet   uint64
}

func (n timedNode) Find(_ context.Context, request *ledgerv1.FindRequest) (*ledgerv1.FindResponse, error) {
	found := &ledgerv1.FindResponse{Height: n.height, Through: request.To}
	for height := request.From; height <= request.To; height++ {
		if height != n.quiet {
			found.Heights = append(found.Heights, height)
		}
	}
	return found, nil
}

func (n timedNode) Follow(
	_ context.Context, request *ledgerv1.FollowRequest, link ledgerv1connect.LedgerServiceFollowServerStream,
) (err error) {
	for height := request.From; height <= request.To && err == nil; height++ {
		pair := route.Pair{From: "echo", To: "echo"}
		ended := event.Outcome{Place: event.Place{Peer: "bank", Pair: pair, Index: height}}
		err = link.Send(&ledgerv1.FollowResponse{Block: &ledgerv1.Block{
			Height: height, TimeUnixMs: n.timesMs[height-1], Outcomes: ended.AppendTo(nil),
		}})
	}
	return err
}

// A Cosmos chain that an earlier build restarted from an export has one block with the time of its genesis.
func TestACallInABlockWhoseTimeFellIsListedInOnePeriod(t *testing.T) {
	t.Parallel()
	g := gatewayOf(t, timedNode{nodeAt{height: 5}, []int64{100, 210, 90, 220, 300}, 2})
	g.feed.Start(&ledgerv1.InfoResponse{Height: 5, TimeUnixMs: 300}, time.Now())
	for sinceMs, want := range map[int64][]uint64{100: {1}, 200: {3, 4}, 211: {4, 5}, 300: {5}} {
		request := &ferryv1.ListCallsRequest{Service: "echo", SinceUnixMs: sinceMs, UntilUnixMs: sinceMs + 100}
		var got []uint64
		for more := true; more; more = request.Cursor != nil {
			page, err := g.ListCalls(asAnyService(t, g), request)
			if err != nil {
				t.Fatal(err)
			}
			for _, call := range page.Calls {
				got = append(got, call.Index)
			}
			request.Cursor = page.Next
		}
		if !slices.Equal(got, want) {
			t.Errorf("the period from %d has the calls %v, want %v", sinceMs, got, want)
		}
	}
}
