package client_test

import (
	"fmt"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/registry"
)

// The first copy answers a slow call in time. The second began it later, and does not.
func TestASecondCopyLosesNoCallOfAFirstThatGivesNoSignsW2(t *testing.T) {
	t.Parallel()
	n, port := start(t)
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
	order(n, port, quickLane, 1)
	vote(startCopy()(quickLane))
	vote(slow)
	// This brings the stall limit to an end.
	n.Admin("bank", registry.Change{
		SetService: &registry.Service{Name: "clerk", Contract: "worker", Callers: []string{"*"}, StallLimitMs: 1000},
	})
	status, err := port.Await(n.Ctx, "desk", call)
	n.Must(err)
	var wrong error
	if status.Verdict != ferryv1.Verdict_VERDICT_EXECUTED {
		wrong = fmt.Errorf("the call ends as %v", status.Reason)
	}
	openbug.Shows(t, "A second copy of a worker can stall calls if the first gives no signs of life", wrong)
}
