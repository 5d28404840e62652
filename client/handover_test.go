package client_test

import (
	"context"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// The two copies' time on the slow call adds up to more than the stall limit.
func TestASecondCopyHasAWholeStallLimitForTheCallOfOneThatStoppedW6(t *testing.T) {
	const limit = 10 * time.Second
	t.Parallel()
	n, port := start(t)
	setStallLimit(n, limit)
	bank := n.Link("bank", n.Token("bank"))
	first, err := bank.Offers(n.Ctx, &ferryv1.OffersRequest{Service: "clerk", Concurrency: 1})
	n.Must(err)
	order(n, port, quickLane, 1)
	var res *ferryv1.OffersResponse
	for len(res.GetRuns()) == 0 {
		res, err = first.Receive()
		n.Must(err)
	}
	_, err = bank.Vote(n.Ctx, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{{
		Pair: res.Runs[0].Pair, Round: res.Runs[0].Round, Votes: []*ferryv1.Vote{{Index: 1}},
	}}})
	n.Must(err)

	slow := order(n, port, slowLane, 1)
	time.Sleep(limit * 4 / 10)
	n.Must(first.Close())
	serve(t, n, client.Worker{Vote: func(_ context.Context, run *ferryv1.Run) ([]client.Vote, error) {
		time.Sleep(limit * 65 / 100)
		return accept(run)
	}})
	if !executed(n, port, slow) {
		t.Errorf("the call ends as %v", reasonOf(n, port, slow))
	}
}
