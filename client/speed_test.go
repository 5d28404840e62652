package client

import (
	"math/rand/v2"
	"testing"
	"time"
)

// playRuns gives a handler the runs that its speed earns it, and returns their lengths.
func playRuns(offers int, handle func(offers int) time.Duration) (lengths []int) {
	var s speed
	for offers > 0 {
		length := min(offers, s.runLength(lapTime))
		s, lengths, offers = s.after(handle(length), length), append(lengths, length), offers-length
	}
	return lengths
}

// offersInRunsOver plays a handler with this share of slow calls, and counts the offers in runs of over a length.
func offersInRunsOver(short, offers int, slow float64, slowCall time.Duration) (count int) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range playRuns(offers, func(offers int) (spent time.Duration) {
		for range offers {
			if spent += time.Microsecond; random.Float64() < slow {
				spent += slowCall
			}
		}
		return spent
	}) {
		if length > short {
			count += length
		}
	}
	return count
}

// Every Vote makes its slice of votes, and is timed.
func TestTheCostOfCallingAHandlerEarnsItNoLongRuns(t *testing.T) {
	for _, perRun := range []time.Duration{200 * time.Nanosecond, 20 * time.Microsecond} {
		if err := turnSlow(t, perRun, 10*time.Nanosecond); err != nil {
			t.Error(err)
		}
	}
}

func TestAHandlerThatPaysForOnlySomeRunsGetsLongOnes(t *testing.T) {
	const offers, trip, perOffer = 100_000, 40 * time.Millisecond, 20 * time.Microsecond
	for _, local := range []time.Duration{0, time.Millisecond} {
		for _, needTrip := range []float64{0.1, 0.2, 0.5, 0.9} {
			random, trips := rand.New(rand.NewPCG(1, 2)), 0
			playRuns(offers, func(offers int) time.Duration {
				spent := local + perOffer*time.Duration(offers)
				for range offers {
					if random.Float64() < needTrip {
						trips++
						return spent + trip
					}
				}
				return spent
			})
			if trips > offers/100 {
				t.Errorf("where %v of the calls need a trip and a run costs %v, %d calls took %d trips",
					needTrip, local, offers, trips)
			}
		}
	}
}

func TestAHandlerWithSomeSlowCallsSeldomGetsLongRuns(t *testing.T) {
	const offers, slowCall = 100_000, 40 * time.Millisecond
	for _, slow := range []float64{0.01, 0.2, 0.5, 0.9} {
		if inLongRuns := offersInRunsOver(16, offers, slow, slowCall); inLongRuns > offers/50 {
			t.Errorf("where %v of the calls are slow, %d of %d are in long runs", slow, inLongRuns, offers)
		}
	}
}
