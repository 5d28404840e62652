package client

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestHandlersWhoseRoundTripsVaryKeepUpOnFewLanesOrMany(t *testing.T) {
	const ms = time.Millisecond
	for _, lanes := range []int{1, 4, 14} {
		for _, s := range []shape{
			{lanes, 200, 0.1, 50 * ms, 150 * ms, true, 0},
			{lanes, 200, 0.5, 10 * ms, 200 * ms, true, 0},
			{min(lanes, 8), 50, 0.1, 200 * ms, 600 * ms, true, 0}, // More lanes need over a minute to catch up.
		} {
			if err := s.keepsUp(t); err != nil {
				t.Errorf("%+v: %v", s, err)
			}
		}
	}
}

// workOffShape plays a backlog of this depth on each lane. more returns what a run takes beyond the shape's cost.
func workOffShape(t *testing.T, s shape, depth int, more func(offers int, elapsed time.Duration) time.Duration) {
	q, began, random := newWaiting(), time.Now(), rand.New(rand.NewPCG(1, 2))
	for lane := range uint32(s.lanes) {
		q.add(t.Context(), []*ferryv1.Run{runOf("port/a", lane, 1, depth)})
	}
	var elapsed time.Duration
	for run, _ := q.next(began); run != nil; run, _ = q.next(began.Add(elapsed)) {
		spent := s.cost(run, random) + more(len(run.Offers), elapsed)
		q.took(run, spent)
		elapsed += spent
	}
}

func TestCallsThatTurnSlowInOneStretchEndTheOthers(t *testing.T) {
	const depth, quick, slowCall = 2000, 4000, 2 * time.Second
	s := shape{lanes: 4, share: 0.1, least: 50 * time.Millisecond, most: 150 * time.Millisecond, trip: true}
	answered, longRuns := 0, 0
	workOffShape(t, s, depth, func(offers int, _ time.Duration) time.Duration {
		if answered += offers; answered < quick {
			return 0
		}
		if offers > 4 {
			longRuns++
		}
		return slowCall * time.Duration(offers)
	})
	if longRuns != 1 {
		t.Errorf("slow calls were in %d long runs", longRuns)
	}
}

func TestTrialsInVainGrowRare(t *testing.T) {
	const depth, settled = 100_000, 200 * time.Second
	s := shape{lanes: 1, share: 1, least: 10 * time.Millisecond, most: 10 * time.Millisecond}
	trials := 0
	workOffShape(t, s, depth, func(offers int, elapsed time.Duration) time.Duration {
		if offers >= leastTrial && elapsed > settled {
			trials++
		}
		return 0
	})
	if trials < 1 || trials > 2 {
		t.Errorf("the last 800 s of a backlog had %d trials", trials)
	}
}

func TestAHandlerWithALongLapOfRoundTripsSoonKeepsUp(t *testing.T) {
	s := shape{14, 200, 1, 1500 * time.Millisecond, 1500 * time.Millisecond, true, 0}
	var wrong error
	if served, _ := s.play(t, 0); served < shapeSeconds*s.perSecond/2 {
		wrong = fmt.Errorf("%d of %d calls are served", served, shapeSeconds*s.perSecond)
	}
	openbug.Shows(t, "A Go worker's runs grow slowly if one round trip of each waiting pair takes many seconds", wrong)
}

func TestCallsThatTurnSlowDuringATrialDoNotStall(t *testing.T) {
	const depth, dearEvery, firstSlow, slowCalls, stallLimit = 940, 50, 500, 40, 30 * time.Second
	index, slowest := 0, time.Duration(0)
	workOffShape(t, shape{lanes: 1}, depth, func(offers int, _ time.Duration) (spent time.Duration) {
		for range offers {
			if index >= firstSlow && index < firstSlow+slowCalls {
				spent += time.Second
			} else if index%dearEvery == dearEvery/2 {
				spent += 300 * time.Millisecond
			}
			index++
		}
		slowest = max(slowest, spent)
		return spent
	})
	var wrong error
	if slowest > stallLimit {
		wrong = fmt.Errorf("one run takes %v", slowest)
	}
	openbug.Shows(t, "A Go worker can stall calls when quick ones turn slow", wrong)
}
