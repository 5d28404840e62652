package client

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// One slow call and one quick one take as long as a lone slow one, as if the time were a round trip.
func TestSlowAndQuickCallsInTurnKeepNoPairWaitingForTheStallLimit(t *testing.T) {
	const depth = 100
	for slowCall, lanes := range map[time.Duration]uint32{
		600 * time.Millisecond: 24, time.Second: 12, 2 * time.Second: 8,
	} {
		q, began := newWaiting(), time.Now()
		for lane := range lanes {
			q.add(t.Context(), []*ferryv1.Run{runOf("port/a", lane, 1, depth)})
		}
		var elapsed, longest time.Duration
		last := map[uint32]time.Duration{}
		for run, _ := q.next(began); run != nil; run, _ = q.next(began.Add(elapsed)) {
			var spent time.Duration
			for _, offer := range run.Offers {
				spent += time.Millisecond + slowCall*time.Duration(offer.Index%2)
			}
			q.took(run, spent)
			elapsed += spent
			longest, last[run.Pair.Lane] = max(longest, elapsed-last[run.Pair.Lane]), elapsed
		}
		if longest > 25*time.Second {
			t.Errorf("with calls of %v on %d lanes, one has waited for %v", slowCall, lanes, longest)
		}
	}
}

func TestAHandlerWhoseFewSlowCallsAddUpMostlyGetsShortRuns(t *testing.T) {
	const offers, slowCall = 100_000, 5 * time.Millisecond
	for _, slow := range []float64{0.05, 0.1, 0.2} {
		if inLongRuns := offersInRunsOver(4, offers, slow, slowCall); inLongRuns > offers/20 {
			t.Errorf("where %v of the calls are slow, %d of %d are in runs of over four", slow, inLongRuns, offers)
		}
	}
}

func TestATrialKeepsALapThatJustFitsWithinTheStallLimit(t *testing.T) {
	const lanes, depth, slowCall = 14, 10, 2100 * time.Millisecond
	q := newWaiting()
	for lane := range uint32(lanes) {
		q.add(t.Context(), []*ferryv1.Run{runOf("port/a", lane, 1, depth)})
	}
	var wrong error
	last := map[uint32]time.Duration{}
	workOff(q, slowCall, func(run *ferryv1.Run, elapsed time.Duration) {
		if waited := elapsed - last[run.Pair.Lane]; waited > 30*time.Second {
			wrong = fmt.Errorf("lane %d has waited for %v", run.Pair.Lane, waited)
		}
		last[run.Pair.Lane] = elapsed
	})
	openbug.Shows(t, "A Go worker can stall calls if one call of each waiting pair takes nearly the stall limit", wrong)
}

func TestAHandlerWhoseRoundTripsVaryAndAreSeldomNeededKeepsUp(t *testing.T) {
	const offers, arriveEvery, needTrip = 120_000, 5 * time.Millisecond, 0.1
	random := rand.New(rand.NewPCG(1, 2))
	var behind, furthest time.Duration
	playRuns(offers, func(offers int) time.Duration {
		spent := time.Microsecond
		for range offers {
			if random.Float64() < needTrip {
				spent = time.Duration(50+random.IntN(101)) * time.Millisecond
			}
		}
		behind = max(behind+spent-arriveEvery*time.Duration(offers), 0)
		furthest = max(furthest, behind)
		return spent
	})
	if furthest > 15*time.Second {
		t.Errorf("it falls %v behind", furthest)
	}
}
