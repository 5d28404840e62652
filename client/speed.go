package client

import "time"

// costParts is how many times a handler's cost for each run should be spent on that run's offers.
const costParts = 8

// A speed is what the handler has shown on one pair, which says nothing of another. Calls may turn slow at any time,
// and no vote is sent until its run ends. So a run is only as long as it must be to spread a cost that the handler has
// for each run, such as a round trip. See journal/bug-calls-that-turn-slow-stall-a-worker.md.
type speed struct {
	// alone is the time of the quickest run. Each slower run of one offer may double it.
	alone time.Duration
	// perOffer rises at once and falls by halves, since a few quick calls may be chance.
	perOffer time.Duration
	// last is the length of the last run, and timed counts the offers of all. No run is longer.
	last, timed int
}

func (s speed) after(spent time.Duration, offers int) speed {
	if offers == 1 {
		s.alone *= 2
	}
	if s.alone == 0 || spent < s.alone {
		s.alone = max(spent, 1)
	}
	s.perOffer = max(spent/time.Duration(offers), s.perOffer/2, 1)
	s.last, s.timed = offers, s.timed+offers
	return s
}

// runLength is the most offers for the next run, which should take no longer than a turn.
func (s speed) runLength(turn time.Duration) int {
	if s.timed == 0 {
		return 1
	}
	needed := int(costParts * (s.alone - s.perOffer) / s.perOffer)
	if s.last == 1 {
		needed = max(needed, 2) // Only a longer run can show the cost.
	}
	return max(1, min(needed, int(turn/s.perOffer), s.timed))
}
