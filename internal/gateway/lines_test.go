package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/event"
)

func callTo(peer string, key int) *ferryv1.Call {
	return &ferryv1.Call{From: "echo", To: peer + "/echo", Key: fmt.Sprint(key), TimeoutMs: 30000}
}

// withALine returns a gateway whose ledger makes no blocks. Of its 100 calls to "dead", the last are in line.
func withALine(t *testing.T) (*gateway, context.Context) {
	limits := LimitsFor(1000, 1<<20, time.Second, time.Hour)
	g := newGateway(Config{Ledger: "port", Limits: limits}, nil, slog.Default())
	g.submitter = submit.New(submit.Config{Key: make([]byte, 64), Limits: limits})
	g.submitter.Fit(1000, 1<<20)
	g.feed.Start(&ledgerv1.InfoResponse{}, time.Now())
	ctx := asAnyService(t, g)
	for key := range 100 {
		g.submitter.Add(submit.NewMailbox(&grantOf(ctx).held), 0, appendSends(nil, grantOf(ctx), callTo("dead", key)))
	}
	return g, ctx
}

func TestCallsInLineForAPeerLeaveTheirTokenItsRequestsP5(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, ctx := withALine(t)
		token := grantOf(ctx)
		g.waits.Limit = 4
		for key := range 2 {
			g.requests.Take(&token.requests, 1)
			go func() { _, _ = g.Call(ctx, &ferryv1.CallRequest{Call: callTo("dead", 100+key)}) }()
		}
		if synctest.Wait(); token.requests.Load() != 0 {
			t.Error("calls that wait in line still count as requests of their token")
		}
		// The peer's share is now full. The other call is taken, and waits for a block.
		replies := g.awaitCalls(ctx, appendSends(nil, token, callTo("dead", 200), callTo("sound", 201)))
		for i, want := range []ferryv1.Cause{ferryv1.Cause_CAUSE_BACKPRESSURE, ferryv1.Cause_CAUSE_UNANSWERED} {
			if replies[i].Failure.GetCause() != want {
				t.Errorf("call %d gets %v, and not %v", i, replies[i].Failure, want)
			}
		}
	})
}

func TestACancelThatPassesItsCallInLineMayBeSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, ctx := withALine(t)
		follower := callTo("dead", 100)
		follower.After = "99"
		g.submitter.Add(submit.NewMailbox(&grantOf(ctx).held), 0, appendSends(nil, grantOf(ctx), follower))
		never, again := &ferryv1.Failure{Retry: ferryv1.Retry_RETRY_NEVER}, ferryv1.Retry_RETRY_SAME_KEY
		for key, want := range map[string]ferryv1.Retry{"99": again, "100": again, "other": never.Retry} {
			got := failureOfChange(submit.Reply{Code: event.NotFound, Failure: never}, g.submitter.Holds("echo", key))
			if got.GetRetry() != want {
				t.Errorf("the cancel of key %s gets %v", key, got)
			}
		}
	})
}
