package testnet

import (
	"context"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/transport/wake"
)

// HoldVotes has a shared copy of a service accept the first calls of lanes 0 and 1, and holds those votes up. A copy
// that joins it gets only one of the two lanes. send makes a call on a lane, and waits for its end on lane 2 alone.
// release gives the votes to the ledger, and ends the copy.
func (n *Net) HoldVotes(ledger, service string, send func(lane uint8)) (release func()) {
	runs := make(chan *ferryv1.Run, 2)
	var working sync.WaitGroup
	ctx, stop := context.WithCancel(n.Ctx)
	n.Cleanup(func() { stop(); working.Wait() })
	worker := client.Worker{
		Service: service, Shared: true, Concurrency: 8,
		Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
		Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
			if run.Pair.Lane == 2 {
				// Its gateway then waits thrice as long for a vote, before it takes its pairs.
				wake.Sleep(ctx, 3*time.Second)
				return []client.Vote{{Refuse: true}}, nil
			}
			select {
			case runs <- run:
			default:
			}
			<-ctx.Done()
			return nil, ctx.Err()
		},
	}
	c := n.Client(ledger)
	working.Go(func() { _ = c.Work(ctx, worker) })
	for _, lane := range []uint8{2, 0, 1} {
		send(lane)
	}
	held := new(ferryv1.VoteRequest)
	for range cap(runs) {
		run := <-runs
		ballot := &ferryv1.Ballot{Pair: run.Pair, Round: run.Round, Votes: []*ferryv1.Vote{{Index: 1}}}
		held.Ballots = append(held.Ballots, ballot)
	}
	return func() {
		defer stop()
		_, err := n.Link(ledger, n.Token(ledger)).Vote(n.Ctx, held)
		n.Must(err)
		_, err = c.Withdraw(n.Ctx, service, "behind the votes")
		n.Must(err)
	}
}
