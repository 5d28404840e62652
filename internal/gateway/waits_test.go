package gateway

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/submit"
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

func TestCallsInLineForAPeerLeaveTheirTokenItsRequestsP5(t *testing.T) {
	t.Parallel()
	g := gatewayOf(t, openNode{})
	g.life, g.waits.Limit = t.Context(), 4
	g.submitter = submit.New(submit.Config{Key: make([]byte, 64), Limits: g.limits})
	g.submitter.Fit(1000, 1<<20)
	ctx := asAnyService(t, g)
	token := grantOf(ctx)
	callTo := func(peer string, key int) *ferryv1.Call {
		return &ferryv1.Call{From: "echo", To: peer + "/echo", Key: fmt.Sprint(key), TimeoutMs: 30000}
	}
	// Nothing is saved or answered, so these begin a line.
	for key := range 100 {
		g.submitter.Add(submit.NewMailbox(&token.held), 0, appendSends(nil, token, callTo("dead", key)))
	}
	for key := range 2 {
		g.requests.Take(&token.requests, 1)
		go func() { _, _ = g.Call(ctx, &ferryv1.CallRequest{Call: callTo("dead", 100+key)}) }()
		for began := time.Now(); token.requests.Load() > 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				t.Fatal("a call that waits in line still counts as a request of its token")
			}
		}
	}
	// The peer's share is full. The other call is taken, and waits for a block that never comes.
	ended, cancel := context.WithCancel(ctx)
	cancel()
	calls := []*ferryv1.Call{callTo("dead", 200), callTo("sound", 201)}
	replies := g.awaitCalls(ended, appendSends(nil, token, calls...))
	for i, want := range []ferryv1.Cause{ferryv1.Cause_CAUSE_BACKPRESSURE, ferryv1.Cause_CAUSE_UNANSWERED} {
		if replies[i].Failure.GetCause() != want {
			t.Errorf("the call to %s gets %v", calls[i].To, replies[i].Failure)
		}
	}
}
