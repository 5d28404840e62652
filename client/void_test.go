package client_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestACallThatWaitsForAVoidVoteDoesNotStallW6(t *testing.T) {
	waitBehindAHungVote(t, false, func(*testnet.Net) {})
}

func TestACallThatWaitsForAnEarlierStreamsVoteDoesNotStallW6(t *testing.T) {
	t.Parallel()
	for _, together := range []bool{false, true} {
		waitBehindAHungVote(t, together, func(n *testnet.Net) { n.Process("bank.gateway0").Kill() })
	}
}

// The next call comes after the one that hangs, or together with it.
func waitBehindAHungVote(t *testing.T, together bool, meanwhile func(*testnet.Net)) {
	const limit = 5 * time.Second
	workers := map[string]client.Worker{"one hand": {}, "several": {Concurrency: 8}}
	if together {
		workers = map[string]client.Worker{"sent together": {Concurrency: 8}, "in one run": {Concurrency: 8, MaxRun: 2}}
	}
	for name, worker := range workers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, port := start(t)
			hanging, finish := context.WithCancel(n.Ctx)
			defer finish()
			var begun atomic.Bool
			worker.Vote = func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
				begun.Store(true)
				<-hanging.Done()
				return accept(run)
			}
			var hung, next client.Saved
			if together {
				next = order(n, port, slowLane, 2)
				first, err := port.LookupIndex(n.Ctx, &ferryv1.Pair{From: "desk", To: "bank/clerk", Lane: slowLane}, 1)
				n.Must(err)
				hung = client.Saved{Key: first.Key, Index: 1}
			}
			if serve(t, n, worker); !together {
				hung, next = order(n, port, slowLane, 1), order(n, port, slowLane, 1)
			}
			n.Until("the first call is begun", begun.Load)
			meanwhile(n)
			setStallLimit(n, limit)
			reason := reasonOf(n, port, hung)
			time.Sleep(3 * limit)
			if finish(); reason != ferryv1.Reason_REASON_STALLED || !executed(n, port, next) {
				t.Errorf("the call that hung ends as %v, and the next as %v", reason, reasonOf(n, port, next))
			}
		})
	}
}

// crewOf starts shared copies, each of which gives its number as its result, and returns once all have a lane.
func crewOf(t *testing.T, n *testnet.Net, port *client.Client, copies int, work func(*ferryv1.Run)) {
	for number := range byte(copies) {
		serve(t, n, client.Worker{Shared: true, Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
			work(run)
			return slices.Repeat([]client.Vote{{Result: []byte{number}}}, len(run.Offers)), nil
		}})
	}
	n.Until("each copy has a lane", func() bool { return copiesServing(n, port) == copies })
}

const crewLanes = 12

// copiesServing makes a call on each of crewLanes, and counts the copies that executed them.
func copiesServing(n *testnet.Net, port *client.Client) int {
	seen := map[string]bool{}
	for lane := range uint8(crewLanes) {
		status, err := port.Call(n.Ctx, client.Call{From: "desk", To: "bank/clerk", Lane: lane})
		n.Must(err)
		seen[string(status.Result)] = true
	}
	return len(seen)
}

// Calls wait on every lane when the one that hangs moves, and when it stalls.
func TestACallThatHangsItsHeirStallsNoOtherW5(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	hanging, finish := context.WithCancel(n.Ctx)
	defer finish()
	crewOf(t, n, port, 3, func(run *ferryv1.Run) {
		if run.Pair.Lane == crewLanes && run.Offers[0].Index == 1 {
			<-hanging.Done()
		}
	})
	setStallLimit(n, 8*time.Second)
	calls := []client.Saved{order(n, port, crewLanes, 2)}
	for lane := range uint8(crewLanes) {
		calls = append(calls, order(n, port, lane, 1))
	}
	for _, call := range calls {
		if !executed(n, port, call) {
			t.Errorf("a sound call ends as %v", reasonOf(n, port, call))
		}
	}
}

// The second copy answers the call that the first hangs on, and then falls silent.
func TestACopyThatSitsOutTakesOverFromALastThatIsSilentW5(t *testing.T) {
	for gateway, name := range []string{"at one gateway", "at two"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, port := start(t)
			setStallLimit(n, time.Hour)
			var hangs, silent atomic.Bool
			serve(t, n, client.Worker{
				Shared: true, Concurrency: 1,
				Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
					if hangs.CompareAndSwap(true, false) {
						<-ctx.Done()
						return nil, ctx.Err()
					}
					return slices.Repeat([]client.Vote{{Result: []byte("0")}}, len(run.Offers)), nil
				},
			})
			second, err := client.Dial(n.Gateways("bank")[gateway], n.Token("bank"))
			n.Must(err)
			defer second.Close()
			go func() {
				for req := (&ferryv1.OffersRequest{Service: "clerk", Concurrency: 1, MaxRun: 1, Shared: true}); ; {
					offers, err := second.Offers(n.Ctx, req)
					if err != nil {
						return
					}
					for res, err := offers.Receive(); err == nil; res, err = offers.Receive() {
						for _, run := range res.Runs {
							if silent.Load() {
								return
							}
							vote := &ferryv1.Vote{Index: run.Offers[0].Index, Result: []byte("1")}
							_, _ = second.Vote(n.Ctx, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{{
								Pair: run.Pair, Round: run.Round, Votes: []*ferryv1.Vote{vote},
							}}})
						}
					}
				}
			}()
			n.Until("each copy has a lane", func() bool { return servers(n, port) == "01" })
			hangs.Store(true)
			n.Until("the first copy sits out", func() bool { return servers(n, port) == "11" })
			if silent.Store(true); servers(n, port) != "00" {
				t.Error("the first copy did not come back")
			}
		})
	}
}

func TestACopyThatAnswersAfterItsHeirGetsPairsAgainW5(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	setStallLimit(n, time.Hour)
	hiccup, finish := context.WithCancel(n.Ctx)
	defer finish()
	var begun atomic.Bool
	crewOf(t, n, port, 2, func(run *ferryv1.Run) {
		if run.Pair.Lane == crewLanes && !begun.Swap(true) {
			<-hiccup.Done()
		}
	})
	if !executed(n, port, order(n, port, crewLanes, 1)) {
		t.Error("the call was rolled back")
	}
	finish()
	n.Until("each copy has a lane again", func() bool { return copiesServing(n, port) == 2 })
}
