package offer

import (
	"fmt"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

func TestAnUnfinishedRunTakesUpAHandUntilItIsDroppedW6(t *testing.T) {
	earlier := &ferryv1.UnfinishedRun{Pair: &ferryv1.Pair{From: "bank/other"}, Round: otherCopy << 32}
	s, o := streamWith(t, &ferryv1.OffersRequest{
		Concurrency: 1, AwaitsVoid: true, Unfinished: []*ferryv1.UnfinishedRun{earlier},
	}, 1)
	h := &handed{pair: o, open: []uint64{1}}
	if s.desk.hand(h, time.Now()); !h.begun.IsZero() {
		t.Error("a run is timed while the only hand is taken")
	}
	dropped := &ferryv1.Ballot{Pair: earlier.Pair, Round: earlier.Round, Dropped: true}
	own, _ := s.receive(dropped)
	if s.answered(dropped); !own || h.begun.IsZero() {
		t.Error("the run is not timed once the hand is free")
	}
}

func TestACopyThatHangsOnAnUnfinishedRunSitsOutW5(t *testing.T) {
	for _, concurrency := range []int{1, 2} {
		t.Run(fmt.Sprint(concurrency), func(t *testing.T) {
			r := besideTheDead(t, 1, true)
			r.desk.concurrency, r.desk.unfinished[r.waiting.from] = concurrency, &ferryv1.UnfinishedRun{}
			r.crew.settledAt, r.waiting.inherited = time.Now(), 1
			r.handOut(r.waiting, time.Now())
			if r.benchIfHung(time.Now().Add(time.Hour)); r.crew.bench.since.IsZero() {
				t.Error("it keeps a pair that it cannot serve")
			}
		})
	}
}
