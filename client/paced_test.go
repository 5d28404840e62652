package client_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/registry"
)

func accept(run *ferryv1.Run) ([]client.Vote, error) {
	return make([]client.Vote, len(run.Offers)), nil
}

func setStallLimit(n *testnet.Net, limit time.Duration) {
	n.Admin("bank", registry.Change{SetService: &registry.Service{
		Name: "clerk", Contract: "worker", Callers: []string{"*"}, StallLimitMs: limit.Milliseconds(),
	}})
}

func reasonOf(n *testnet.Net, port *client.Client, call client.Saved) ferryv1.Reason {
	status, err := port.Await(n.Ctx, "desk", call)
	n.Must(err)
	return status.Reason
}

// keepCalling has one call at a time on quickLane, until the test ends.
func keepCalling(t *testing.T, n *testnet.Net, port *client.Client) {
	ctx, cancel := context.WithCancel(n.Ctx)
	var calling sync.WaitGroup
	calling.Go(func() {
		for ctx.Err() == nil {
			_, _ = port.Call(ctx, client.Call{From: "desk", To: "bank/clerk", Lane: quickLane})
		}
	})
	t.Cleanup(func() { cancel(); calling.Wait() })
}

func TestOneHungCallOfABusyWorkerStallsAndItsPairGoesOnW6(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	first, hung, next := order(n, port, slowLane, 1), order(n, port, slowLane, 1), order(n, port, slowLane, 1)
	serve(t, n, client.Worker{
		Concurrency: 2, MaxRun: 3,
		Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
			if run.Pair.Lane == slowLane && run.Offers[0].Index == hung.Index {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return make([]client.Vote, 1), nil
		},
	})
	keepCalling(t, n, port)
	if !executed(n, port, first) {
		t.Error("the call before the one that hung was rolled back")
	}
	setStallLimit(n, 5*time.Second)
	if reason := reasonOf(n, port, hung); reason != ferryv1.Reason_REASON_STALLED || !executed(n, port, next) {
		t.Errorf("the call that hung ends as %v, and the next as %v", reason, reasonOf(n, port, next))
	}
}

// No life of the worker lasts for half the stall limit, and each is heard of.
func TestACallThatEndsEachLifeOfItsWorkerStallsW6(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	setStallLimit(n, 5*time.Second)
	poison, bank := order(n, port, slowLane, 1), n.Client("bank")
	n.Until("the call has ended", func() bool {
		life, end := context.WithTimeout(n.Ctx, 2*time.Second)
		defer end()
		_ = bank.Work(life, client.Worker{
			Service: "clerk",
			Vote: func(context.Context, *ferryv1.Run) ([]client.Vote, error) {
				return nil, context.Canceled
			},
			Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
		})
		status, err := port.Lookup(n.Ctx, "desk", poison.Key)
		return err == nil && status.Reason == ferryv1.Reason_REASON_STALLED
	})
}

func TestCallsThatWaitBehindOtherPairsDoNotStallW6(t *testing.T) {
	const lanes, limit = 40, 5 * time.Second
	t.Parallel()
	n, port := start(t)
	setStallLimit(n, limit)
	serve(t, n, client.Worker{Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
		time.Sleep(limit * 3 / 2 / lanes)
		return accept(run)
	}})
	var calls sync.WaitGroup
	for lane := range uint8(lanes) {
		calls.Go(func() {
			status, err := port.Call(n.Ctx, client.Call{From: "desk", To: "bank/clerk", Lane: lane})
			if status.GetVerdict() != ferryv1.Verdict_VERDICT_EXECUTED {
				t.Errorf("the call on lane %d ends as %v: %v", lane, status.GetReason(), err)
			}
		})
	}
	calls.Wait()
}

func TestAWorkerHasAsManyRunsInProgressAsItSaysAndEachAsLong(t *testing.T) {
	const concurrency, length = 6, 5
	for name, rules := range map[string]uint32{"newest rules": broker.NewestRules, "oldest": broker.OldestRules} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, port := start(t, underRules(rules))
			var last []client.Saved
			for lane := range uint8(concurrency + 3) {
				last = append(last, order(n, port, lane, 3*length))
			}
			var all atomic.Int64
			var busy [concurrency + 3]atomic.Bool
			full, filled := context.WithCancel(n.Ctx)
			defer filled()
			serve(t, n, client.Worker{
				Concurrency: concurrency, MaxRun: length, Shared: true,
				Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
					now, twice := all.Add(1), busy[run.Pair.Lane].Swap(true)
					if now > concurrency || twice || len(run.Offers) != length {
						t.Errorf("%d runs are in progress, two of one pair: %t, and one is %v", now, twice, run)
					}
					if now == concurrency {
						filled()
					}
					<-full.Done()
					busy[run.Pair.Lane].Store(false)
					all.Add(-1)
					return accept(run)
				},
			})
			for lane, call := range last {
				if !executed(n, port, call) {
					t.Errorf("the last call of lane %d was rolled back", lane)
				}
			}
		})
	}
}

// The first call's verdict is being committed while the second gets its vote.
func TestAVoteBesideACommitSeesItsStockAsReserved(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	var free atomic.Int64
	var committing atomic.Bool
	free.Store(1)
	voted := make(chan struct{})
	serve(t, n, client.Worker{
		Concurrency: 2,
		Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
			if run.Offers[0].Index == 2 {
				n.Until("the first verdict is being committed", committing.Load)
				defer close(voted)
			}
			if !free.CompareAndSwap(1, 0) {
				return []client.Vote{{Refuse: true}}, nil
			}
			return []client.Vote{{Release: func() { free.Add(1) }}}, nil
		},
		Commit: func(ctx context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
			if len(decisions) > 0 && !committing.Swap(true) {
				select {
				case <-voted:
				case <-ctx.Done():
				}
				free.Add(-1)
			}
			return nil
		},
		MaxRun: 1,
	})
	if executed(n, port, order(n, port, 0, 2)) {
		t.Error("the one item was sold twice")
	}
}

func TestACallThatExpiresInABacklogIsNotOfferedW4(t *testing.T) {
	t.Parallel()
	// A new stream's pass follows its worker's first vote. A block that comes between the two starts another round, so
	// blocks are rare here.
	n, port := start(t, func(l *netfile.LedgerPlan) { l.BlockMS = 400 })
	const tries = 8
	single := 0
	for lane := range uint8(tries) {
		if roundsPastALateCall(t, n, port, lane) == 1 {
			single++
		}
	}
	if single < tries/2 {
		t.Errorf("the late call ended its round in %d tries of %d", tries-single, tries)
	}
}

// Here a block often comes between the vote and the pass. The number of rounds is then chance, but no round may offer
// the late call.
func TestACallThatExpiresInABacklogIsNotOfferedBetweenFastBlocksW4(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	for lane := range uint8(8) {
		roundsPastALateCall(t, n, port, lane)
	}
}

// roundsPastALateCall has a new worker serve three calls, of which the second has expired and must not be offered.
func roundsPastALateCall(t *testing.T, n *testnet.Net, port *client.Client, lane uint8) int {
	order(n, port, lane, 1)
	late, err := port.Send(n.Ctx, client.Call{From: "desk", To: "bank/clerk", Lane: lane, Timeout: time.Millisecond})
	n.Must(err)
	last := order(n, port, lane, 1)
	// A gateway tells the time by the last block that it has seen.
	later := n.Metric("bank.node0", "ferry_ledger_height") + 1
	n.Until("both gateways are past the deadline", func() bool {
		const seen = "ferry_gateway_height"
		return min(n.Metric("bank.gateway0", seen), n.Metric("bank.gateway1", seen)) >= later
	})
	offered := map[uint64][]uint64{}
	vote := func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
		for _, offer := range run.Offers {
			if offer.Index == late.Index || slices.Contains(offered[run.Round], offer.Index) {
				t.Errorf("call %d is offered after %v", offer.Index, offered)
			}
			offered[run.Round] = append(offered[run.Round], offer.Index)
		}
		return accept(run)
	}
	stop := serve(t, n, client.Worker{MaxRun: 3, Vote: vote})
	if !executed(n, port, last) || reasonOf(n, port, late) != ferryv1.Reason_REASON_EXPIRED {
		t.Errorf("the last call is %v, and the late one %v", reasonOf(n, port, last), reasonOf(n, port, late))
	}
	stop()
	return len(offered)
}
