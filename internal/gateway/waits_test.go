package gateway

import (
	"context"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// openNode has an open call under each key, to the ledger that the key names, or a deal if it names several.
type openNode struct{ nodeAt }

func (n openNode) Lookup(_ context.Context, req *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	res := &ledgerv1.LookupResponse{Height: n.height}
	for _, ref := range req.Calls {
		var legs []*ferryv1.LegStatus
		for ledger := range strings.SplitSeq(ref.Key, "+") {
			legs = append(legs, &ferryv1.LegStatus{Pair: &ferryv1.Pair{To: ledger + "/echo"}})
		}
		call := &ferryv1.CallStatus{Key: ref.Key, Stage: ferryv1.Stage_STAGE_SAVED, Pair: legs[0].Pair}
		if len(legs) > 1 {
			call.Deal = &ferryv1.Deal{Legs: legs}
		}
		res.Calls = append(res.Calls, call)
	}
	return res, nil
}

func TestWaitsForOnePeerLeaveRoomForOtherRequestsAndPeersP5(t *testing.T) {
	checkWaits(t, []aWait{{"dead", false}, {"dead", false}, {"dead", true}, {"healthy", false}})
}

type aWait struct {
	peer    string
	refused bool
}

func checkWaits(t *testing.T, waits []aWait) {
	t.Parallel()
	g := gatewayOf(t, openNode{})
	g.life, g.requests.Limit, g.waits.Limit = t.Context(), 2, 4
	ctx := asAnyService(t, g)
	token := grantOf(ctx)
	// wait returns nil once a request is waiting, and has given up its place among the token's.
	wait := func(peer string) error {
		if !g.requests.Take(&token.requests, 1) {
			t.Fatal("the token has no room for a request")
		}
		ended := make(chan error, 1)
		go func() {
			_, err := g.Lookup(ctx, &ferryv1.LookupRequest{Service: "echo", Key: peer, Wait: true})
			ended <- err
		}()
		for token.requests.Load() > 0 {
			select {
			case err := <-ended:
				g.requests.GiveBack(&token.requests, 1)
				return err
			default:
				time.Sleep(time.Millisecond)
			}
		}
		return nil
	}
	for i, test := range waits {
		if err := wait(test.peer); (err != nil) != test.refused ||
			err != nil && connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("wait %d, for %s: %v", i+1, test.peer, err)
		}
	}
}

func TestWaitsForStuckDealsLeaveRoomForTheirFirstLegsCallsP5(t *testing.T) {
	checkWaits(t, []aWait{{"healthy+dead", false}, {"healthy+dead", false}, {"dead+healthy", true}, {"healthy", false}})
}
