package gateway

import (
	"context"

	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// openNode has an open call under each key, to the ledger that the key names.
type openNode struct{ nodeAt }

func (n openNode) Lookup(_ context.Context, req *ledgerv1.LookupRequest) (*ledgerv1.LookupResponse, error) {
	res := &ledgerv1.LookupResponse{Height: n.height}
	for _, ref := range req.Calls {
		res.Calls = append(res.Calls, &ferryv1.CallStatus{
			Key: ref.Key, Stage: ferryv1.Stage_STAGE_SAVED, Pair: &ferryv1.Pair{To: ref.Key + "/echo"},
		})
	}
	return res, nil
}

func TestWaitsForOnePeerLeaveRoomForOtherRequestsAndPeersP5(t *testing.T) {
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
	for i, test := range []struct {
		peer    string
		refused bool
	}{{"dead", false}, {"dead", false}, {"dead", true}, {"healthy", false}} {
		if err := wait(test.peer); (err != nil) != test.refused ||
			err != nil && connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("wait %d, for %s: %v", i+1, test.peer, err)
		}
	}
}
