package offer

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

func TestAVoidRunKeepsItsHandUntilTheWorkerShowsThatItIsFreeW6(t *testing.T) {
	r := besideTheDead(t, 0, true)
	r.desk.awaitsVoid = true
	r.handOut(r.waiting, time.Now())
	r.desk.decided(r.waiting, 1, contract.Stalled, time.Now())
	if !r.look(time.Now().Add(time.Hour)) {
		t.Fatal("the void run is forgotten")
	}
	other := r.pair(caller{ledger: "bank", service: "other"}, 0, 1, streamHeight)
	r.handOut(other, time.Now())
	r.answered(&ferryv1.Ballot{
		Pair: &ferryv1.Pair{From: "bank/other"}, Round: r.roundOf(other), Votes: []*ferryv1.Vote{{Index: 1}},
	})
	if r.look(time.Now().Add(time.Hour)) {
		t.Error("the void run still takes up the only hand")
	}
}

func TestAVoteThatOvertakesAnotherFreesNoVoidRunsHandW6(t *testing.T) {
	d, now := &desk{concurrency: 2, awaitsVoid: true}, time.Now()
	hand := func(o *offered, index uint64) *handed {
		h := &handed{pair: o, open: []uint64{index}}
		d.hand(h, now)
		return h
	}
	void := hand(&offered{}, 1)
	d.decided(void.pair, 1, contract.Stalled, now)
	next := hand(void.pair, 2)
	hand(&offered{from: caller{lane: 1}}, 1)
	if d.noteBegun(hand(&offered{from: caller{lane: 2}}, 1), now); !next.begun.IsZero() {
		t.Error("the run behind the void one is timed")
	}
}

// bidder returns a lone stream whose shift has yet to take the baton. Its one hand has a call of the pair.
func bidder(t *testing.T) (*stream, *offered) {
	s, o := streamWith(t, &ferryv1.OffersRequest{Concurrency: 1, AwaitsVoid: true}, 1)
	reads(t, s, oneCall())
	return s, o
}

func oneCall() *ledgerv1.Inbox {
	return &ledgerv1.Inbox{Pair: &ferryv1.PairStatus{Received: 1}, Through: 1, Calls: []*ferryv1.WaitingCall{
		{Index: 1, DeadlineUnixMs: 2 * streamTimeMs},
	}}
}

func TestARunThatAnEarlierVoteHasDecidedKeepsItsHandW6(t *testing.T) {
	for name, own := range map[string]bool{"an earlier shift's": false, "its own, at another gateway": true} {
		t.Run(name, func(t *testing.T) {
			s, o := bidder(t)
			dropped := &ferryv1.Ballot{Pair: &ferryv1.Pair{From: "bank/echo"}, Round: s.roundOf(o), Dropped: true}
			next := &handed{pair: &offered{from: caller{lane: 1}}, open: []uint64{1}}
			s.desk.hand(next, time.Now())
			verdict := event.Verdict{Place: event.Place{Peer: "bank", Pair: route.Pair{From: "echo", To: "clerk"}}}
			verdict.Index = 1
			if err := s.note(&ledgerv1.Block{Height: streamHeight + 1, Verdicts: verdict.AppendTo(nil)}); err != nil {
				t.Fatal(err)
			}
			baton := &ledgerv1.InboxResponse{Height: streamHeight + 1, Holder: otherCopy << 32, Version: 1}
			if own {
				baton.Holder = uint64(s.shift.Shift)
			}
			if _, err := s.take(baton, nil); err != nil || next.begun.IsZero() == own {
				t.Errorf("the next run is timed: %t, %v", !next.begun.IsZero(), err)
			}
			if s.answered(dropped); next.begun.IsZero() {
				t.Error("the next run is not timed once the hand is free")
			}
		})
	}
}
