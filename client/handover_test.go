package client_test

import (
	"context"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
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

// The first copy has had the call for longer than the limit that is in force when the second answers.
func TestACopyThatStopsLateLeavesTheNextAWholeStallLimitW6(t *testing.T) {
	const limit = 10 * time.Second
	for name, test := range map[string]struct {
		shared bool
		rules  uint32
	}{
		"alone": {false, broker.NewestRules}, "in a crew": {true, broker.NewestRules},
		"alone, under rules 7": {false, 7}, "in a crew, under rules 7": {true, 7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, port := start(t, func(plan *netfile.LedgerPlan) { plan.Rules = test.rules })
			serveUntil := func(finish <-chan struct{}) (stop func()) {
				return serve(t, n, client.Worker{
					Shared: test.shared,
					Vote: func(ctx context.Context, run *ferryv1.Run) ([]client.Vote, error) {
						select {
						case <-finish:
							return accept(run)
						case <-ctx.Done():
							return nil, ctx.Err()
						}
					},
				})
			}
			stop, slow, bank := serveUntil(nil), order(n, port, slowLane, 1), n.Client("bank")
			await := func(what string, shows func(*ferryv1.PairStatus) bool) {
				n.Until(what, func() bool {
					pairs, err := bank.Pairs(n.Ctx, &ferryv1.Pair{From: "port/desk", To: "bank/clerk", Lane: slowLane})
					return err == nil && shows(pairs[0])
				})
			}
			await("the try is known", func(s *ferryv1.PairStatus) bool {
				return s.HandedOver || test.rules > 7 && s.Renewals > 0
			})
			stop()
			await("the ledger does not time the call", func(s *ferryv1.PairStatus) bool { return !s.HandedOver })
			finish := make(chan struct{})
			serveUntil(finish)
			setStallLimit(n, limit)
			if close(finish); !executed(n, port, slow) {
				t.Errorf("the call ends as %v", reasonOf(n, port, slow))
			}
		})
	}
}
