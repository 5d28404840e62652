package client

import "time"

const (
	// costParts is how many times a handler's cost for each run should be spent on that run's offers.
	costParts = 8
	// freeRun is a cost for each run that is not worth spreading. Even a handler that does nothing has some.
	freeRun = 50 * time.Microsecond
)

// A speed is what the handler has shown on one pair, which says nothing of another. Calls may turn slow at any time,
// and no vote is sent until its run ends. So a run is only as long as it must be to spread a cost that the handler has
// for each run, such as a round trip. See journal/bug-calls-that-turn-slow-stall-a-worker.md.
type speed struct {
	// alone is the time of the quickest run. Each slower run of one offer may double it.
	alone time.Duration
	// perOffer rises at once and falls by halves, since a few quick calls may be chance.
	perOffer time.Duration
	// single is the time of the last run of one offer. trial is a length that grows while runs take about that long,
	// which finds a cost that only some runs have.
	single time.Duration
	trial  int
	// timed counts the offers of all runs. No run is longer.
	timed int
}

func (s speed) after(spent time.Duration, offers int) speed {
	switch {
	case offers == 1:
		s.alone, s.single, s.trial = 2*s.alone, spent, 2
	case s.single < freeRun || spent < s.single/2:
		s.trial = 1
	case spent < s.single*3/2:
		s.trial = offers * 3 / 2
	default:
		s.trial = offers / 2
	}
	if s.alone == 0 || spent < s.alone {
		s.alone = max(spent, 1)
	}
	s.perOffer = max(spent/time.Duration(offers), s.perOffer/2, 1)
	s.timed += offers
	return s
}

// runLength is the most offers for the next run, which should take no longer than a turn.
func (s speed) runLength(turn time.Duration) int {
	if s.timed == 0 {
		return 1
	}
	needed := max(s.trial, int(costParts*(s.alone-freeRun-s.perOffer)/s.perOffer))
	return max(1, min(needed, int(turn/s.perOffer), s.timed))
}
