package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// work is the worker behind the ledger's desk. It changes gateway every few seconds, as if it had
// been restarted, and its late votes go on arriving.
func (l *ledger) work(ctx context.Context) {
	var voters sync.WaitGroup
	defer voters.Wait()
	for ok := true; ok; ok = pause(ctx, backoff) {
		shift, cancel := context.WithTimeout(ctx, 2*time.Second+rand.N(6*time.Second))
		l.takeOffers(shift, func(delay time.Duration, ballot *ferryv1.Ballot) {
			voters.Go(func() {
				if pause(ctx, delay) {
					l.vote(ctx, ballot)
				}
			})
		})
		cancel()
	}
}

func (l *ledger) takeOffers(ctx context.Context, cast func(time.Duration, *ferryv1.Ballot)) {
	stream, err := l.pick().Offers(ctx, &ferryv1.OffersRequest{Service: history.Desk})
	if err != nil {
		return
	}
	defer stream.Close()
	last := map[escrow.Pair]uint64{}
	for {
		response, err := stream.Receive()
		if err != nil {
			return
		}
		for _, run := range response.Runs {
			pair := pairOf(run.Pair)
			if run.Restart {
				delete(last, pair)
			}
			ballot := &ferryv1.Ballot{Pair: run.Pair, Round: run.Round}
			var delay time.Duration
			for i, offer := range run.Offers {
				order, sum := escrow.Parse(offer.Payload), escrow.Sum(offer.Payload)
				note(l.driver, &l.history.Offers, history.Offer{Pair: pair, Index: offer.Index, Round: run.Round,
					Height: run.Height, Follows: last[pair], Restart: run.Restart &&
						i == 0, Sum: sum, Deadline: offer.DeadlineUnixMs})
				last[pair] = offer.Index
				switch order.Act {
				case escrow.Stuck:
					continue
				case escrow.Slow:
					delay = time.Duration(order.N) * time.Millisecond
				}
				v := history.Vote{Pair: pair, Index: offer.Index, Round: run.Round, Height: run.Height,
					Refuse: order.Act == escrow.Refuse, Result: fmt.Sprintf("%s in round %d", sum, run.Round)}
				note(l.driver, &l.history.Votes, v)
				ballot.Votes = append(ballot.Votes,
					&ferryv1.Vote{Index: v.Index, Refuse: v.Refuse, Result: []byte(v.Result)})
			}
			if len(ballot.Votes) > 0 {
				cast(delay, ballot)
			}
		}
	}
}

// vote tries twice. A vote that is lost after that costs its call no more than the stall limit.
func (l *ledger) vote(ctx context.Context, ballot *ferryv1.Ballot) {
	for range 2 {
		g := l.pick()
		if _, err := ask(ctx, g, g.Vote, &ferryv1.VoteRequest{Ballots: []*ferryv1.Ballot{ballot}}); err == nil {
			return
		}
	}
}
