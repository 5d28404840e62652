package offer

import (
	"errors"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/openbug"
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

func TestARunThatAnEarlierVoteHasDecidedKeepsItsHandW6(t *testing.T) {
	d, now := &desk{concurrency: 1, awaitsVoid: true}, time.Now()
	again := &handed{pair: &offered{}, open: []uint64{1}}
	next := &handed{pair: &offered{from: caller{lane: 1}}, open: []uint64{1}}
	d.hand(again, now)
	d.hand(next, now)
	if !next.begun.IsZero() {
		t.Fatal("two runs have the one hand")
	}
	var wrong error
	if d.decided(again.pair, 1, contract.Executed, now); !next.begun.IsZero() {
		wrong = errors.New("the next run is timed, while the worker is still at the first")
	}
	openbug.Shows(t, "A slow worker's call can stall just after its gateway has failed", wrong)
}
