package client_test

import (
	"context"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func cancelCall(n *testnet.Net, port *client.Client, call client.Saved) {
	_, err := port.Cancel(n.Ctx, "desk", call.Key)
	n.Must(err)
	reasonOf(n, port, call)
}

// The gateway times the run that came first, so that one must be in Vote.
func TestAVoidVotesHandGoesToTheRunThatWaitedForItW5(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	setStallLimit(n, time.Hour)
	void, finish := context.WithCancel(n.Ctx)
	defer finish()
	begun := make(chan uint32, 16)
	serve(t, n, client.Worker{Concurrency: 2, Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
		if begun <- run.Pair.Lane; run.Pair.Lane == 1 && run.Offers[0].Index == 1 {
			ctx = void
		}
		<-ctx.Done()
		return accept(run)
	}})
	next := func() uint32 {
		n.Until("a run is begun", func() bool { return len(begun) > 0 })
		return <-begun
	}
	// A round trip gives the gateway time to send the run.
	offer := func(lane uint8) {
		order(n, port, lane, 1)
		_, err := port.Call(n.Ctx, echo("x"))
		n.Must(err)
	}
	first := order(n, port, 1, 1)
	next()
	cancelCall(n, port, first)
	offer(1)
	offer(2)
	next()
	offer(3)
	finish()
	if lane := next(); lane != 1 {
		t.Errorf("lane %d has the hand", lane)
	}
}

// Like the Go client of the last release, this worker begins a pair's next run beside a void one. Both hang.
func TestAWorkerThatDoesNotWaitForVoidRunsHasEachCallTimedW6(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	bank, err := client.Dial(n.Gateways("bank")[0], n.Token("bank"))
	n.Must(err)
	defer bank.Close()
	offers, err := bank.Offers(n.Ctx, &ferryv1.OffersRequest{Service: "clerk", Concurrency: 8, InParts: true})
	n.Must(err)
	second := order(n, port, slowLane, 2)
	var runs []*ferryv1.Run
	for len(runs) == 0 {
		res, err := offers.Receive()
		n.Must(err)
		runs = res.Runs
	}
	go func() {
		heartbeat := &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{{Pair: runs[0].Pair, Round: runs[0].Round}}}
		for ; t.Context().Err() == nil; time.Sleep(time.Second / 4) {
			_, _ = bank.Vote(t.Context(), heartbeat)
		}
	}()
	setStallLimit(n, 3*time.Second)
	if reason := reasonOf(n, port, second); reason != ferryv1.Reason_REASON_STALLED {
		t.Errorf("the second call ends as %v", reason)
	}
}
