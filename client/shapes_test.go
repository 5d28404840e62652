package client

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// A shape is a handler and its load. A share of its calls have a cost from least to most.
type shape struct {
	lanes, perSecond int
	share            float64
	least, most      time.Duration
	// trip says that a run pays that cost only once.
	trip bool
	// slow is added to each call that arrives in the last two seconds.
	slow time.Duration
}

const shapeSeconds = 60

func (s shape) cost(run *ferryv1.Run, random *rand.Rand) (spent time.Duration) {
	paid := false
	for _, offer := range run.Offers {
		if spent += time.Microsecond; random.Float64() < s.share && !paid {
			spent, paid = spent+s.least+time.Duration(random.Int64N(int64(s.most-s.least)+1)), s.trip
		}
		if int(offer.Index) >= (shapeSeconds-2)*s.perSecond {
			spent += s.slow
		}
	}
	return spent
}

// play counts the calls that are answered within 5 s of the load's end, and the waits of a pair for the stall limit.
func (s shape) play(t *testing.T, seed uint64) (served, stalls int) {
	const block, load, stallLimit = 250 * time.Millisecond, shapeSeconds * time.Second, 30 * time.Second
	q, began, random := newWaiting(), time.Now(), rand.New(rand.NewPCG(seed, 2))
	unanswered, since := make([]int, s.lanes), make([]time.Duration, s.lanes)
	var now, nextBlock time.Duration
	for sent := 0; ; {
		for ; nextBlock <= min(now, load); nextBlock += block {
			for ; sent < int(nextBlock.Seconds()*float64(s.perSecond)); sent++ {
				lane := sent % s.lanes
				if unanswered[lane]++; unanswered[lane] == 1 {
					since[lane] = nextBlock
				}
				q.add(t.Context(), []*ferryv1.Run{{
					Pair: &ferryv1.Pair{Lane: uint32(lane)}, Offers: []*ferryv1.Offer{{Index: uint64(sent)}},
				}})
			}
		}
		run, _ := q.next(began.Add(now))
		if run == nil {
			if now = nextBlock; now > load {
				return served, stalls
			}
			continue
		}
		lane, spent := run.Pair.Lane, s.cost(run, random)
		q.took(run, spent)
		if now += spent; now-since[lane] > stallLimit {
			stalls++
		} else if now <= load+5*time.Second {
			served += len(run.Offers)
		}
		unanswered[lane], since[lane] = unanswered[lane]-len(run.Offers), now
	}
}

func (s shape) keepsUp(t *testing.T) error {
	calls := shapeSeconds * s.perSecond
	for seed := range uint64(4) {
		if served, stalls := s.play(t, seed); served < calls*95/100 || stalls > 0 {
			return fmt.Errorf("with seed %d, %d of %d calls are served, and %d stall", seed, served, calls, stalls)
		}
	}
	return nil
}

func TestHandlersOfManyShapesKeepUpAndStallNoCall(t *testing.T) {
	const ms = time.Millisecond
	for name, s := range map[string]shape{
		"a trip for each run":         {4, 200, 1, 50 * ms, 50 * ms, true, 0},
		"a short trip on many lanes":  {256, 400, 1, 5 * ms, 5 * ms, true, 0},
		"a long trip":                 {6, 12, 1, 600 * ms, 600 * ms, true, 0},
		"a varying trip":              {1, 200, 1, 50 * ms, 150 * ms, true, 0},
		"a rare trip":                 {14, 200, 0.1, 100 * ms, 100 * ms, true, 0},
		"a cost for each call":        {64, 80, 1, 5 * ms, 15 * ms, false, 0},
		"slow calls":                  {14, 1, 1, 400 * ms, 1400 * ms, false, 0},
		"free calls that turn slow":   {4, 200, 0, 0, 0, false, 2000 * ms},
		"even calls that turn slow":   {4, 80, 1, 10 * ms, 10 * ms, false, 2000 * ms},
		"uneven calls that turn slow": {1, 200, 0.1, 2 * ms, 8 * ms, false, 2000 * ms},
		"dear calls that turn slow":   {1, 80, 0.1, 50 * ms, 150 * ms, false, 2000 * ms},
	} {
		if err := s.keepsUp(t); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAHandlerWhoseRareRoundTripsVaryKeepsUpOnSeveralLanes(t *testing.T) {
	s := shape{4, 200, 0.1, 50 * time.Millisecond, 150 * time.Millisecond, true, 0}
	if err := s.keepsUp(t); err != nil {
		t.Error(err)
	}
}
