package client

import "time"

const (
	// costParts is how many times a handler's cost for each run should be spent on that run's offers.
	costParts = 8
	// freeRun is a cost for each run that is not worth spreading. Even a handler that does nothing has some.
	freeRun = 50 * time.Microsecond
	// Two runs that differ by less than one part in chanceParts may be so close by chance.
	chanceParts = 16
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
	// length is that of the last run, and further is what each offer after its first added to single.
	length  int
	further time.Duration
	// timed counts the offers of all runs. No run is longer, unless lone offers are slow.
	timed int
	// stretch may lengthen the runs. The rest learns from those only while they have proved cheap.
	stretch stretch
}

func (s speed) after(spent time.Duration, offers int) speed {
	if s.stretch.length == 0 {
		s.stretch.afterShort(spent, offers)
	} else if s.stretch.afterLong(spent, offers); !s.stretch.proved() {
		s.perOffer = max(s.perOffer, spent/time.Duration(offers))
		return s
	}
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
	s.further = max(max(spent-s.single, s.single/chanceParts)/time.Duration(max(offers-1, 1)), 1)
	s.timed, s.length = s.timed+offers, offers
	return s
}

// needed is the length that would spread the cost for each run.
func (s speed) needed() int {
	return max(s.trial, int(costParts*(s.alone-freeRun-s.perOffer)/s.perOffer))
}

// runLength is the most offers for the next run, which should take no longer than a turn.
func (s speed) runLength(turn time.Duration) int {
	if s.timed == 0 {
		return 1
	}
	return max(1, s.stretch.length, min(s.needed(), int(turn/s.perOffer), s.timed))
}

// nextLength is the most offers for a pair with this share of a lap.
func (s speed) nextLength(share time.Duration, mayTry bool) int {
	if s.single < leastRunTime/2 || s.single > lapTime/2 {
		return s.runLength(max(share, leastRunTime))
	}
	return max(s.runLength(share), s.slowRunLength(share, mayTry))
}

// slowRunLength is for a pair whose lone offer may fill its turn. The others of a run may add share to that. Whether
// they would, only a longer run can tell, and it may find each further offer as slow as a lone one.
func (s speed) slowRunLength(share time.Duration, mayTry bool) int {
	fits := min(s.needed(), 1+int(share/s.further))
	switch {
	case !mayTry && s.length == 3: // If slow and quick calls alternate, the next three have two slow ones.
		return min(fits, 2)
	case !mayTry:
		return min(fits, s.length)
	case s.length == 1:
		return 2
	}
	return min(fits, s.length+max(s.length, int(lapTime/s.single)))
}
