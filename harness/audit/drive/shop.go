package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	ferry "tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

// trade calls a peer's shop. Takers outnumber depositors, so the stock stays near nothing, and any vote
// that counts when it should not is likely to oversell. Some calls expire or are cancelled after their vote.
func (l *ledger) trade(ctx context.Context, n int) {
	peers := l.peers()
	c := l.plain(history.Till, peers[rand.IntN(len(peers))].service(history.Shop), rand.Uint32N(shopLanes),
		fmt.Sprintf("p%d", n))
	if c.order.Act = escrow.Take; rand.IntN(3) == 0 {
		c.order.Act = escrow.Deposit
	}
	if n%16 == 0 {
		c.timeoutMs = 500 + rand.Uint32N(2000)
	}
	if l.save(ctx, c) > 0 && n%16 == 8 {
		l.read(ctx, l.pick(), history.Cancel, c, 0)
	}
}

// shop is one copy of a worker that is written as the Go client's manual says.
type shop struct {
	*ledger

	// These are its store, which outlives a crash.
	store    *history.Stream
	cursor   *ferryv1.Cursor
	stock    int64
	executed map[escrow.Pair]int

	// These follow the votes that it has not released.
	reserved int64
	deposits map[escrow.Pair]int64
	accepted map[escrow.Pair]int
}

// keepShop runs a copy, which stops and starts again every few seconds.
func (l *ledger) keepShop(ctx context.Context, client *ferry.Client, store *history.Stream) {
	s := &shop{ledger: l, store: store, executed: map[escrow.Pair]int{}}
	for ok := true; ok; ok = pause(ctx, rand.N(time.Second)) {
		s.reserved, s.deposits, s.accepted = 0, map[escrow.Pair]int64{}, map[escrow.Pair]int{}
		life, cancel := context.WithTimeout(ctx, 2*time.Second+rand.N(12*time.Second))
		err := client.Work(life, ferry.Worker{Service: history.Shop, Cursor: s.cursor, Vote: s.vote, Commit: s.commit})
		if life.Err() == nil {
			l.unfinished("keeping the shop of "+l.Name, err)
		}
		cancel()
		unbalanced := 0
		for _, count := range s.accepted {
			unbalanced += max(count, -count)
		}
		l.found("workers", "votes that were not released exactly once", "0", fmt.Sprint(unbalanced))
	}
}

// vote answers with the number of the pair's calls that will have run before, which shows what it counted on.
func (s *shop) vote(ctx context.Context, run *ferryv1.Run) (votes []ferry.Vote, err error) {
	if rand.IntN(100) == 0 {
		pause(ctx, rand.N(2*time.Second))
	}
	pair := pairOf(run.Pair)
	for _, offer := range run.Offers {
		order := escrow.Parse(offer.Payload)
		take, deposit := int64(order.Amount), int64(0)
		if order.Act == escrow.Deposit {
			take, deposit = deposit, take
		}
		hold := func(sign int) {
			s.reserved += int64(sign) * take
			s.deposits[pair] += int64(sign) * deposit
			s.accepted[pair] += sign
		}
		v := ferry.Vote{Result: fmt.Appendf(nil, "%d in round %d", s.executed[pair]+s.accepted[pair], run.Round)}
		if v.Refuse = take > 0 && take > s.stock-s.reserved+s.deposits[pair]; !v.Refuse {
			hold(1)
			v.Release = func() { hold(-1) }
		}
		votes = append(votes, v)
		note(s.driver, &s.history.Votes,
			history.Vote{Pair: pair, Index: offer.Index, Round: run.Round, Height: run.Height,
				Refuse: v.Refuse, Result: string(v.Result)})
	}
	return votes, nil
}

func (s *shop) commit(_ context.Context, decisions []*ferryv1.Decision, next *ferryv1.Cursor) error {
	for _, d := range decisions {
		event := decisionEvent(d, 0)
		if s.store.Events = append(s.store.Events, event); event.Executed() {
			s.executed[event.Pair]++
			s.stock += escrow.Parse(d.Payload).Change()
		}
	}
	s.cursor, s.store.Next = next, placeOf(next)
	return nil
}
