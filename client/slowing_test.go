package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/transport/wake"
)

func TestQuickCallsThatTurnSlowDoNotStallW6(t *testing.T) {
	const limit, long = 5 * time.Second, 16
	t.Parallel()
	n, port := start(t)
	setStallLimit(n, limit)
	first, slowed := uint64(0), make(chan struct{})
	order(n, port, slowLane, 1000)
	var once sync.Once
	serve(t, n, client.Worker{Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
		if len(run.Offers) >= long {
			once.Do(func() {
				first = run.Offers[0].Index
				close(slowed)
				wake.Sleep(ctx, time.Duration(len(run.Offers))*limit/4)
			})
		}
		return accept(run)
	}})
	select {
	case <-slowed:
	case <-n.Ctx.Done():
		t.Fatal("the worker got no long run")
	}
	status, err := port.LookupIndex(n.Ctx, &ferryv1.Pair{From: "port/desk", To: "bank/clerk", Lane: slowLane}, first)
	n.Must(err)
	if reasonOf(n, port, client.Saved{Key: status.Key, Index: first}) == ferryv1.Reason_REASON_STALLED {
		t.Errorf("call %d took a quarter of the limit, and stalled", first)
	}
}

// The worker has one hand, and another pair's run waits for it.
func TestACallThatHangsInARunTakesNoOtherWithItW6(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	last := order(n, port, slowLane, 100)
	var hung atomic.Uint64
	serve(t, n, client.Worker{Concurrency: 1, Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
		if run.Pair.Lane == slowLane && len(run.Offers) > 1 {
			hung.CompareAndSwap(0, run.Offers[1].Index)
		}
		for _, offer := range run.Offers {
			if run.Pair.Lane == slowLane && offer.Index == hung.Load() {
				<-ctx.Done()
				return nil, ctx.Err()
			}
		}
		return accept(run)
	}})
	n.Until("a run hangs", func() bool { return hung.Load() > 0 })
	other := order(n, port, quickLane, 1)
	setStallLimit(n, 8*time.Second)
	if !executed(n, port, last) || !executed(n, port, other) {
		t.Error("a later call or another pair's was rolled back")
	}
	for _, index := range []uint64{hung.Load() - 1, hung.Load()} {
		pair := &ferryv1.Pair{From: "port/desk", To: "bank/clerk", Lane: slowLane}
		status, err := port.LookupIndex(n.Ctx, pair, index)
		if n.Must(err); (status.Reason == ferryv1.Reason_REASON_STALLED) != (index == hung.Load()) {
			t.Errorf("call %d hung, and call %d ends as %v", hung.Load(), index, status.Reason)
		}
	}
}

// Every vote is cast before the block with the first is final. The ledger is halted, so that no machine is too slow.
func TestSlowFinalityKeepsNoHandlerIdle(t *testing.T) {
	const calls = 300
	t.Parallel()
	n, port := start(t)
	last := order(n, port, quickLane, calls)
	halt := func(halted bool) {
		_, err := n.Control("bank").Halt(n.Ctx, &simv1.HaltRequest{Halted: halted})
		n.Must(err)
	}
	halt(true)
	var voted atomic.Uint64
	serve(t, n, client.Worker{MaxRun: 1, Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
		voted.Store(run.Offers[0].Index) // A new stream would begin again at the first.
		return accept(run)
	}})
	n.Until("the handler has voted on every call", func() bool { return voted.Load() >= calls })
	if halt(false); !executed(n, port, last) {
		t.Errorf("the last call ends as %v", reasonOf(n, port, last))
	}
}
