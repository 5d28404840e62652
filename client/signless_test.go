package client_test

import (
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// The first copy answers a slow call in time, but its vote is void. The second answers once the limit has passed since
// the first got the call.
func TestASecondCopyLosesNoCallOfAFirstThatGivesNoSignsW2(t *testing.T) {
	const limit = 10 * time.Second
	t.Parallel()
	n, port := start(t)
	setStallLimit(n, time.Hour)
	bank := n.Link("bank", n.Token("bank"))
	startCopy := func() (next func(lane uint32) *ferryv1.Run) {
		offers, err := bank.Offers(n.Ctx, &ferryv1.OffersRequest{Service: "clerk"})
		n.Must(err)
		return func(lane uint32) *ferryv1.Run {
			for {
				res, err := offers.Receive()
				n.Must(err)
				for _, run := range res.Runs {
					if run.Pair.Lane == lane {
						return run
					}
				}
			}
		}
	}
	vote := func(run *ferryv1.Run) {
		_, err := bank.Vote(n.Ctx, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{{
			Pair: run.Pair, Round: run.Round, Votes: []*ferryv1.Vote{{Index: run.Offers[0].Index}},
		}}})
		n.Must(err)
	}

	first := startCopy()
	order(n, port, quickLane, 1)
	vote(first(quickLane))
	call := order(n, port, slowLane, 1)
	slow := first(slowLane)
	second := startCopy()
	again := second(slowLane)
	time.Sleep(limit)
	order(n, port, quickLane, 1)
	vote(second(quickLane))
	vote(slow)
	setStallLimit(n, limit)
	if vote(again); !executed(n, port, call) {
		t.Errorf("the call ends as %v", reasonOf(n, port, call))
	}
}
