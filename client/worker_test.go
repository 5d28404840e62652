package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// The worker stops in mid-commit again and again, and its gateways are killed. It checks what the
// Worker type promises: no gap or repeat in decisions, and no offer of a call that is committed.
func TestWorkerResumesWithNothingLostOrRepeated(t *testing.T) {
	const lanes, waves, wave = 20, 8, 1000
	n, port := start(t)
	bank := n.Client("bank")
	errCrash, errDone := errors.New("crash"), errors.New("done")
	var committed, offered [lanes]uint64
	total, commits, crashes := 0, 0, 0
	worker := client.Worker{Service: "clerk"}
	worker.Vote = func(_ context.Context, run *ferryv1.Run) (votes []client.Vote, err error) {
		lane := run.Pair.Lane
		if run.Restart {
			offered[lane] = committed[lane]
		}
		for _, offer := range run.Offers {
			if offered[lane] = max(offered[lane], committed[lane]) + 1; offer.Index != offered[lane] {
				return nil, fmt.Errorf("lane %d: offered %d in place of %d", lane, offer.Index, offered[lane])
			}
			votes = append(votes, client.Vote{Refuse: offer.Index%10 == 0, Result: offer.Payload})
		}
		return votes, nil
	}
	worker.Commit = func(_ context.Context, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
		// Each new life begins with short runs. So on a slow machine, crashes without end would leave it no other kind.
		if commits++; commits%3 == 0 && crashes < 30+total/200 {
			crashes++
			return errCrash
		}
		for _, d := range decisions {
			committed[d.Pair.Lane]++
			if d.Index != committed[d.Pair.Lane] || string(d.Result) != fmt.Sprint(d.Index) ||
				(d.Reason == ferryv1.Reason_REASON_REFUSED) != (d.Index%10 == 0) {
				return fmt.Errorf("decision %v in place of index %d", d, committed[d.Pair.Lane])
			}
		}
		if worker.Cursor, total = next, total+len(decisions); total == waves*wave {
			return errDone
		}
		return nil
	}
	stopped := make(chan error, 1)
	go func() {
		err := errCrash
		for errors.Is(err, errCrash) {
			err = bank.Work(n.Ctx, worker)
		}
		stopped <- err
	}()

	sender := port.NewSender()
	for w := range waves {
		var last *client.Pending
		for i := w * wave; i < (w+1)*wave; i++ {
			var err error
			last, err = sender.Send(n.Ctx, client.Call{
				From: "desk", To: "bank/clerk", Lane: uint8(i % lanes), Payload: fmt.Append(nil, i/lanes+1),
			})
			n.Must(err)
		}
		_, err := last.Wait(n.Ctx)
		n.Must(err)
		n.Revive(fmt.Sprint("bank.gateway", w%2))
	}
	if err := <-stopped; !errors.Is(err, errDone) {
		t.Fatal(err)
	}
}

func TestWorkerOfAContractIsRefused(t *testing.T) {
	n, port := start(t)
	err := port.Work(n.Ctx, client.Worker{
		Service: "echo",
		Vote:    func(context.Context, *ferryv1.Run) ([]client.Vote, error) { return nil, nil },
		Commit:  func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
	})
	wantRefusal(t, err, ferryv1.Cause_CAUSE_INVALID)
}

// serve runs a worker of bank/clerk that keeps no store, until stop is called or the test ends.
func serve(t *testing.T, n *testnet.Net, worker client.Worker) (stop func()) {
	return serveWith(t, n, n.Client("bank"), worker)
}

func serveWith(t *testing.T, n *testnet.Net, bank *client.Client, worker client.Worker) (stop func()) {
	if worker.Service = "clerk"; worker.Commit == nil {
		worker.Commit = func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil }
	}
	ctx, cancel := context.WithCancel(n.Ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if err := bank.Work(ctx, worker); ctx.Err() == nil {
			t.Errorf("the worker stopped: %v", err)
		}
	}()
	stop = func() { cancel(); <-ended }
	t.Cleanup(stop)
	return stop
}

// order sends calls on a lane to bank/clerk, and returns the last once all have arrived there.
func order(n *testnet.Net, port *client.Client, lane uint8, count int) client.Saved {
	sender, bank := port.NewSender(), n.Client("bank")
	var last *client.Pending
	for range count {
		var err error
		last, err = sender.Send(n.Ctx, client.Call{From: "desk", To: "bank/clerk", Lane: lane})
		n.Must(err)
	}
	saved, err := last.Wait(n.Ctx)
	n.Must(err)
	n.Until("the calls have arrived", func() bool {
		pairs, err := bank.Pairs(n.Ctx, &ferryv1.Pair{From: "port/desk", To: "bank/clerk", Lane: uint32(lane)})
		return err == nil && pairs[0].Received >= saved.Index
	})
	return saved
}

func executed(n *testnet.Net, port *client.Client, call client.Saved) bool {
	status, err := port.Await(n.Ctx, "desk", call)
	n.Must(err)
	return status.Verdict == ferryv1.Verdict_VERDICT_EXECUTED
}

func TestABacklogStarvesNoPairThatComesLater(t *testing.T) {
	const backlog = 20_000
	t.Parallel()
	n, port := start(t)
	order(n, port, 0, backlog)
	var worked atomic.Int64
	serve(t, n, client.Worker{Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
		worked.Add(int64(len(run.Offers)))
		time.Sleep(time.Duration(len(run.Offers)) * time.Millisecond)
		return make([]client.Vote, len(run.Offers)), nil
	}})
	n.Until("the worker has begun", func() bool { return worked.Load() > 0 })
	if !executed(n, port, order(n, port, 1, 1)) || worked.Load() >= backlog {
		t.Errorf("the later call ended after %d of the backlog's %d", worked.Load(), backlog)
	}
}

func TestAnOversizedResultFailsOnlyItsCall(t *testing.T) {
	t.Parallel()
	n, port := start(t, func(l *netfile.LedgerPlan) { l.Terms.PayloadBytes = 1000 })
	// They are over the terms, over any ledger's limit, and over a request's.
	sizes := []int{1000, 1001, 300 << 10, 20 << 20, 1}
	order(n, port, 0, len(sizes))
	order(n, port, 1, len(sizes))
	serve(t, n, client.Worker{Vote: func(_ context.Context, run *ferryv1.Run) (votes []client.Vote, _ error) {
		for _, offer := range run.Offers {
			votes = append(votes, client.Vote{Refuse: run.Pair.Lane == 1, Result: make([]byte, sizes[offer.Index-1])})
		}
		return votes, nil
	}})
	left := 2 * len(sizes)
	for res, err := range port.Outcomes(n.Ctx, &ferryv1.OutcomesRequest{}) {
		n.Must(err)
		for _, o := range res.Outcomes {
			want := ferryv1.Reason_REASON_UNSPECIFIED
			if o.Pair.Lane == 1 {
				want = ferryv1.Reason_REASON_REFUSED
			} else if sizes[o.Index-1] > 1000 {
				want = ferryv1.Reason_REASON_FAILED
			}
			if left--; o.Reason != want {
				t.Errorf("lane %d, %d bytes: got %v, want %v", o.Pair.Lane, sizes[o.Index-1], o.Reason, want)
			}
		}
		if left == 0 {
			return
		}
	}
}

// A worker promises the only item on lane 0 as it dies. Its next life would rather give that to lane 1.
func TestARestartedWorkerPromisesNothingTwiceW2(t *testing.T) {
	t.Parallel()
	n, port := start(t, func(l *netfile.LedgerPlan) { l.FinalityMS = 600 })
	var promised, released atomic.Int64
	free := 1
	next := client.Worker{
		Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
			if free < 1 || run.Pair.Lane == 0 {
				return slices.Repeat([]client.Vote{{Refuse: true}}, len(run.Offers)), nil
			}
			free -= len(run.Offers)
			promised.Add(int64(len(run.Offers)))
			return slices.Repeat([]client.Vote{{Release: func() { free++; released.Add(1) }}}, len(run.Offers)), nil
		},
		Commit: func(_ context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
			for _, d := range decisions {
				if d.Verdict == ferryv1.Verdict_VERDICT_EXECUTED {
					free--
				}
			}
			return nil
		},
	}
	first, second := order(n, port, 0, 1), order(n, port, 1, 1)

	// The first life's vote is in a block that is not final when the second begins.
	bank := n.Link("bank", n.Token("bank"))
	offers, err := bank.Offers(n.Ctx, &ferryv1.OffersRequest{Service: "clerk"})
	n.Must(err)
	var ballot *ferryv1.Ballot
	for ballot == nil {
		res, err := offers.Receive()
		n.Must(err)
		for _, run := range res.Runs {
			if run.Pair.Lane == 0 {
				ballot = &ferryv1.Ballot{Pair: run.Pair, Round: run.Round, Votes: []*ferryv1.Vote{{Index: 1}}}
			}
		}
	}
	n.Must(offers.Close())
	voted := make(chan error)
	go func() {
		_, err := bank.Vote(n.Ctx, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{ballot}})
		voted <- err
	}()
	stop := serve(t, n, next)
	n.Must(<-voted)
	if a, b := executed(n, port, first), executed(n, port, second); a == b {
		t.Errorf("of one item, the first call got it: %t, and the second: %t", a, b)
	}
	if stop(); promised.Load() != released.Load() {
		t.Errorf("%d promises were made and %d released", promised.Load(), released.Load())
	}
}

// The two pairs' offers come in one response, and the handler ends the second only once the first has been executed.
func TestAVoteIsSentWhileTheHandlerIsAtWorkOnOtherPairs(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	calls := []client.Saved{order(n, port, 0, 1), order(n, port, 1, 1)}
	var voted []client.Saved
	serve(t, n, client.Worker{Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
		for _, earlier := range voted {
			if _, err := port.Await(ctx, "desk", earlier); err != nil {
				return nil, err
			}
		}
		voted = append(voted, calls[run.Pair.Lane])
		return make([]client.Vote, len(run.Offers)), nil
	}})
	if a, b := executed(n, port, calls[0]), executed(n, port, calls[1]); !a || !b {
		t.Errorf("the first call was executed: %t, and the second: %t", a, b)
	}
}
