package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func runOf(from string, lane uint32, round uint64, count int) *ferryv1.Run {
	run := &ferryv1.Run{Pair: &ferryv1.Pair{From: from, Lane: lane}, Round: round, Restart: true}
	for i := range count {
		run.Offers = append(run.Offers, &ferryv1.Offer{Index: uint64(i + 1)})
	}
	return run
}

// workOff plays a handler that takes so long for each offer, and tells visit when it has answered each run.
func workOff(q *waiting, perOffer time.Duration, visit func(run *ferryv1.Run, elapsed time.Duration)) {
	began, elapsed := time.Now(), time.Duration(0)
	for run, _ := q.next(began); run != nil; run, _ = q.next(began.Add(elapsed)) {
		spent := perOffer * time.Duration(len(run.Offers))
		q.took(run, spent)
		elapsed += spent
		visit(run, elapsed)
	}
}

func TestASlowHandlerComesBackToEachPairWithinTheStallLimit(t *testing.T) {
	const lanes, depth = 8, 32
	q := newWaiting()
	for lane := range uint32(lanes) {
		q.add(t.Context(), []*ferryv1.Run{runOf("port/a", lane, 1, depth)})
	}
	var answered [lanes]uint64
	var last [lanes]time.Duration
	workOff(q, time.Second, func(run *ferryv1.Run, elapsed time.Duration) {
		lane := run.Pair.Lane
		if elapsed-last[lane] > 20*time.Second || run.Offers[0].Index != answered[lane]+1 ||
			run.Restart != (answered[lane] == 0) {
			t.Fatalf("lane %d had %d answers at %v, and at %v has %v", lane, answered[lane], last[lane], elapsed, run)
		}
		last[lane], answered[lane] = elapsed, answered[lane]+uint64(len(run.Offers))
	})
	if slices.Min(answered[:]) != depth {
		t.Errorf("the lanes have %v answers", answered)
	}
}

func TestALapOfSlowCallsTakesLittleMoreThanOneOfEachPair(t *testing.T) {
	const lanes, depth, slowCall = 7, 8, 3 * time.Second
	q := newWaiting()
	for lane := range uint32(lanes) {
		q.add(t.Context(), []*ferryv1.Run{runOf("port/a", lane, 1, depth)})
	}
	q.add(t.Context(), []*ferryv1.Run{runOf("bank/b", 0, 1, lanes*depth)})
	last := map[pairName]time.Duration{}
	workOff(q, slowCall, func(run *ferryv1.Run, elapsed time.Duration) {
		if waited := elapsed - last[nameOf(run.Pair)]; waited > (lanes+2)*slowCall {
			t.Fatalf("%v has waited for %v", run.Pair, waited)
		}
		last[nameOf(run.Pair)] = elapsed
	})
}

func TestACallerOfOneLaneDoesNotWaitForEachLaneOfAnother(t *testing.T) {
	q := newWaiting()
	for lane := range uint32(256) {
		q.add(t.Context(), []*ferryv1.Run{runOf("port/busy", lane, 1, 1)})
	}
	q.add(t.Context(), []*ferryv1.Run{runOf("bank/quiet", 0, 1, 1)})
	var waited time.Duration
	workOff(q, 200*time.Millisecond, func(run *ferryv1.Run, elapsed time.Duration) {
		if run.Pair.From == "bank/quiet" {
			waited = elapsed
		}
	})
	if waited == 0 || waited > time.Second {
		t.Errorf("the quiet caller was answered after %v", waited)
	}
}

func TestOffersOfARoundThatIsOverAreDroppedW3(t *testing.T) {
	q := newWaiting()
	q.add(t.Context(), []*ferryv1.Run{runOf("port/a", 0, 1, 32), runOf("port/a", 0, 2, 3)})
	answered := 0
	workOff(q, time.Millisecond, func(run *ferryv1.Run, _ time.Duration) {
		if answered += len(run.Offers); run.Round != 2 {
			t.Errorf("the handler got %v", run)
		}
	})
	if answered != 3 || q.bytes != 0 {
		t.Errorf("%d offers were answered, and %d bytes are still held", answered, q.bytes)
	}
}

func TestOnePairsQuickCallsDoNotLengthenAnothersTurn(t *testing.T) {
	const slowCall = 2 * time.Second
	q, now := newWaiting(), time.Now()
	q.add(t.Context(), []*ferryv1.Run{runOf("port/quick", 0, 1, 1), runOf("bank/slow", 0, 1, 32)})
	for run, _ := q.next(now); run != nil; run, _ = q.next(now) {
		spent := time.Microsecond
		if run.Pair.From == "bank/slow" {
			spent = slowCall * time.Duration(len(run.Offers))
			q.add(t.Context(), []*ferryv1.Run{runOf("port/quick", 0, 1, 1)})
		}
		q.took(run, spent)
		if now = now.Add(spent); spent > lapTime {
			t.Fatalf("a turn of %d slow calls takes %v", len(run.Offers), spent)
		}
	}
}

func TestOneQuickCallAmongSlowOnesEarnsItsPairNoLongTurn(t *testing.T) {
	const lanes, depth, quickEvery = 8, 16, 3
	q, now := newWaiting(), time.Now()
	for lane := range uint32(lanes) {
		q.add(t.Context(), []*ferryv1.Run{runOf("port/a", lane, 1, depth)})
	}
	for run, _ := q.next(now); run != nil; run, _ = q.next(now) {
		spent := time.Millisecond
		for _, offer := range run.Offers {
			if offer.Index%quickEvery != 1 {
				spent += 2 * time.Second
			}
		}
		q.took(run, spent)
		if now = now.Add(spent); spent > lapTime {
			t.Fatalf("a turn of %d calls from index %d takes %v", len(run.Offers), run.Offers[0].Index, spent)
		}
	}
}

// turnSlow plays a handler whose calls go from quick to 9 s, and returns an error for a run near the stall limit.
func turnSlow(t *testing.T, perRun, quickCall time.Duration) error {
	const quick, slow, slowCall = 3000, 300, 9 * time.Second
	q, now := newWaiting(), time.Now()
	q.add(t.Context(), []*ferryv1.Run{runOf("port/a", 0, 1, quick+slow)})
	for run, _ := q.next(now); run != nil; run, _ = q.next(now) {
		spent := perRun
		for _, offer := range run.Offers {
			if spent += quickCall; offer.Index > quick {
				spent += slowCall
			}
		}
		q.took(run, spent)
		if now = now.Add(spent); spent > 20*time.Second {
			return fmt.Errorf("after calls of %v, a turn of %d takes %v", quickCall, len(run.Offers), spent)
		}
	}
	return nil
}

func TestCallsThatTurnSlowKeepNoPairWaitingForTheStallLimit(t *testing.T) {
	for _, quickCall := range []time.Duration{time.Microsecond, time.Millisecond} {
		if err := turnSlow(t, 0, quickCall); err != nil {
			t.Error(err)
		}
	}
}

func TestCallsThatTurnSlowInALongRunKeepNoPairWaitingForTheStallLimit(t *testing.T) {
	openbug.Shows(t, "A Go worker can stall calls when quick ones turn slow", turnSlow(t, 5*time.Millisecond, 0))
}

func TestAHandlerThatPaysForEachRunGetsLongOnes(t *testing.T) {
	const depth, perRun, perOffer = 100_000, 50 * time.Millisecond, 20 * time.Microsecond
	q, began := newWaiting(), time.Now()
	q.add(t.Context(), []*ferryv1.Run{runOf("port/a", 0, 1, depth)})
	now := began
	for run, _ := q.next(now); run != nil; run, _ = q.next(now) {
		spent := perRun + perOffer*time.Duration(len(run.Offers))
		q.took(run, spent)
		now = now.Add(spent)
	}
	if took := now.Sub(began); took > 2*depth*perOffer {
		t.Errorf("%v of work took %v", depth*perOffer, took)
	}
}

// roundTrips counts the runs in which a handler that takes so long for any run works off a backlog.
func roundTrips(t *testing.T, lanes, depth int, roundTrip time.Duration) (trips int) {
	q, now := newWaiting(), time.Now()
	for lane := range uint32(lanes) {
		q.add(t.Context(), []*ferryv1.Run{runOf("port/a", lane, 1, depth)})
	}
	for run, _ := q.next(now); run != nil; run, _ = q.next(now) {
		q.took(run, roundTrip)
		now, trips = now.Add(roundTrip), trips+1
	}
	return trips
}

func TestAHandlerWithALongRoundTripGetsLongRunsOnManyLanes(t *testing.T) {
	const depth = 100
	for roundTrip, lanes := range map[time.Duration]int{
		600 * time.Millisecond: 6, 700 * time.Millisecond: 30, 2 * time.Second: 6,
	} {
		if trips := roundTrips(t, lanes, depth, roundTrip); trips > lanes*depth/4 {
			t.Errorf("with a round trip of %v, %d calls took %d trips", roundTrip, lanes*depth, trips)
		}
	}
}

func TestTheSearchForARoundTripAddsLittleToALapOfSlowCalls(t *testing.T) {
	const lap, depth = 24 * time.Second, 50
	for _, slowCall := range []time.Duration{600 * time.Millisecond, time.Second, 2 * time.Second} {
		q := newWaiting()
		for lane := range uint32(lap / slowCall) {
			q.add(t.Context(), []*ferryv1.Run{runOf("port/a", lane, 1, depth)})
		}
		last := map[uint32]time.Duration{}
		workOff(q, slowCall, func(run *ferryv1.Run, elapsed time.Duration) {
			if waited := elapsed - last[run.Pair.Lane]; waited > lap+lap/8 {
				t.Fatalf("with calls of %v, lane %d has waited for %v", slowCall, run.Pair.Lane, waited)
			}
			last[run.Pair.Lane] = elapsed
		})
	}
}

func TestAHandlerWithARoundTripOfSecondsGetsLongRuns(t *testing.T) {
	var wrong error
	if calls, trips := 100, roundTrips(t, 1, 100, 3*time.Second); trips > calls/4 {
		wrong = fmt.Errorf("%d calls took %d trips", calls, trips)
	}
	openbug.Shows(t, "A Go worker whose every run takes over 2.5 s gets one offer at a time", wrong)
}
