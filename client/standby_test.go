package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

func TestASecondCopyStandsByAndTakesOverW2(t *testing.T) {
	t.Parallel()
	n, port := start(t)
	var stops [2]func()
	var committed [2]atomic.Uint64
	for i := range stops {
		stops[i] = serve(t, n, client.Worker{
			Vote: func(_ context.Context, run *ferryv1.Run) (votes []client.Vote, _ error) {
				for range run.Offers {
					votes = append(votes, client.Vote{Result: []byte{byte(i)}})
				}
				return votes, nil
			},
			Commit: func(_ context.Context, decisions []*ferryv1.Decision, _ *ferryv1.Cursor) error {
				committed[i].Add(uint64(len(decisions)))
				return nil
			},
		})
	}
	const waves, wave = 5, 200
	servedBy := func() byte {
		status, err := port.Await(n.Ctx, "desk", order(n, port, 0, wave))
		if n.Must(err); status.Verdict != ferryv1.Verdict_VERDICT_EXECUTED {
			t.Fatalf("got %v", status)
		}
		return status.Result[0]
	}
	var last byte
	for range waves {
		last = servedBy()
	}
	n.Until("both have every decision", func() bool {
		return committed[0].Load() == waves*wave && committed[1].Load() == waves*wave
	})
	if stops[last](); servedBy() == last {
		t.Errorf("copy %d has stopped, and its vote decided a later call", last)
	}
}

// Such votes cannot pace the offers, which would otherwise come 32 at a time.
func TestVotesThroughAnotherGatewayDoNotSlowOffers(t *testing.T) {
	const backlog = 3000
	t.Parallel()
	n, port := start(t)
	order(n, port, 0, backlog)
	other, err := client.Dial(n.Gateways("bank")[1], n.Token("bank"))
	n.Must(err)
	defer other.Close()
	offers, err := n.Link("bank", n.Token("bank")).Offers(n.Ctx, &ferryv1.OffersRequest{Service: "clerk"})
	n.Must(err)
	defer offers.Close()
	for last, requests := uint64(0), 0; last < backlog; {
		res, err := offers.Receive()
		n.Must(err)
		for _, run := range res.Runs {
			ballot := &ferryv1.Ballot{Pair: run.Pair, Round: run.Round}
			for _, offer := range run.Offers {
				last, ballot.Votes = offer.Index, append(ballot.Votes, &ferryv1.Vote{Index: offer.Index})
			}
			_, err := other.Vote(n.Ctx, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{ballot}})
			n.Must(err)
			if requests++; requests > 5 {
				t.Fatalf("%d runs have offered only %d calls", requests, last)
			}
		}
	}
}
