package client_test

import (
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// The first copy answers a slow call in time, but its vote is void. The second answers once the limit has passed since
// the first got the call. Or it never does, and the first is offered the call again.
func TestASecondCopyLosesNoCallOfAFirstThatGivesNoSignsW2(t *testing.T) {
	t.Parallel()
	t.Run("the second answers late", func(t *testing.T) { raceWithNoSigns(t, true) })
	t.Run("the second never answers", func(t *testing.T) { raceWithNoSigns(t, false) })
}

func raceWithNoSigns(t *testing.T, secondAnswers bool) {
	const limit = 10 * time.Second
	t.Parallel()
	n, port := start(t)
	if secondAnswers {
		setStallLimit(n, time.Hour)
	}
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
	if secondAnswers {
		time.Sleep(limit)
	}
	order(n, port, quickLane, 1)
	vote(second(quickLane))
	if vote(slow); secondAnswers {
		setStallLimit(n, limit)
	} else {
		again = first(slowLane)
	}
	if vote(again); !executed(n, port, call) {
		t.Errorf("the call ends as %v", reasonOf(n, port, call))
	}
}
