package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
)

// Each stream has the call for over half of its limit, so any two that had to share one would stall it.
func TestASlowCallOutlastsAnyNumberOfBrokenConnectionsW6(t *testing.T) {
	t.Parallel()
	const breaks, limit = 5, 4 * time.Second
	n, port := start(t, func(l *netfile.LedgerPlan) { l.GatewayCount = 1 })
	n.OK("admin", "service", "set", "bank/clerk", "--stall-limit", limit.String())
	var begun atomic.Int64
	serve(t, n, client.Worker{Concurrency: 1, Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
		if begun.Add(1) <= breaks {
			<-ctx.Done()
		}
		return accept(run)
	}})
	saved, bank := order(n, port, 0, 1), n.Client("bank")
	status := func() *ferryv1.PairStatus {
		pairs, err := bank.Pairs(n.Ctx, &ferryv1.Pair{From: "port/desk", To: "bank/clerk"})
		n.Must(err)
		return pairs[0]
	}
	for i := range int64(breaks) {
		n.Until("the worker has the call", func() bool { return begun.Load() > i || status().Inbound > 0 })
		time.Sleep(limit * 6 / 10)
		n.Revive("bank.gateway0")
	}
	if !executed(n, port, saved) {
		t.Error("the call has stalled")
	}
}
