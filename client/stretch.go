package client

import "time"

const (
	// A gateway offers a pair two to four seconds of work, so no deeper backlog than leastBehind is sure to show.
	leastBehind = 2 * time.Second
	// A sample lasts for sampleTime of all pairs' work, and for as long as sampleRuns dear runs.
	sampleTime, sampleRuns = time.Second, 2
	// Costs are steady within steadyFactor, and a mean cost for each offer is small up to dearestMean.
	steadyFactor, dearestMean = 4, 250 * time.Millisecond
	// A trial has the offers of budgetRuns dear runs, or down to half of that to fit budgetShares shares of a lap.
	budgetRuns, budgetShares = 8, 3
	// A trial of fewer offers than leastTrial shows nothing, and none risks more than longestTrial.
	leastTrial, longestTrial = 4, 512
	// The cost is gone once the offers of freeTrials trials had no run of one part in freeParts of the budget.
	freeTrials, freeParts = 4, 64
	// Samples last four times as long after each of up to mostFailures trials in vain.
	mostFailures = 4
)

// A stretch gives long runs to a pair that stays behind, for as long as they cost much less an offer than its short
// runs did. In short runs, a round trip that varies and that few calls need looks like a few dear calls.
// See journal/bug-varying-round-trips-keep-runs-short.md.
type stretch struct {
	// rivals counts the other pairs that wait, and shallow says that this one is less than leastBehind behind.
	rivals  int
	shallow bool
	// earlier and latest are of the short runs since the pair fell behind.
	earlier, latest sample
	// length is that of the long runs, or zero. untried says that there has been none yet.
	length  int
	untried bool
	// first is the length of the trial, and budget is what short runs took for so many offers.
	first  int
	budget time.Duration
	// free counts the offers since the last long run that had a cost.
	free int
	// saved is by how much the long runs beat half the cost of short ones, up to half the budget. A trial counts among
	// the failures until it has saved that much.
	saved    time.Duration
	failures int
}

// A sample sums up some short runs.
type sample struct {
	offers int
	// dear is the mean time of a run, weighted by that time, so that free runs count for nothing.
	spent, dear time.Duration
}

func (s *sample) add(spent time.Duration, offers int) {
	s.offers, s.spent = s.offers+offers, s.spent+spent
	s.dear += time.Duration(float64(spent-s.dear) * float64(spent) / float64(max(s.spent, 1)))
}

func (s *sample) mean() time.Duration { return max(s.spent/time.Duration(max(s.offers, 1)), 1) }

// sees notes how many pairs wait, and how many offers this one has left.
func (s *stretch) sees(pairs, left int) {
	s.rivals, s.shallow = max(pairs-1, 0), s.earlier.mean()*time.Duration(pairs*left) < leastBehind
	if left == 0 {
		s.forget()
	}
}

func (s *stretch) proved() bool { return s.length > 0 && s.failures == 0 }

func (s *stretch) forget() { s.earlier, s.latest = sample{}, sample{} }

// afterShort notes a run of the usual length, and may begin a trial.
func (s *stretch) afterShort(spent time.Duration, offers int) {
	if s.earlier.offers > 0 && spent > steadyFactor*s.earlier.dear {
		s.forget()
	}
	s.latest.add(spent, offers)
	pairs, was, is := time.Duration(s.rivals+1), s.earlier.mean(), s.latest.mean()
	switch {
	case s.latest.spent < max(sampleTime<<(2*s.failures)/pairs, sampleRuns*s.latest.dear):
	case s.earlier.offers == 0 || s.shallow || max(was, is) > min(steadyFactor*min(was, is), dearestMean):
		s.earlier, s.latest = s.latest, sample{}
	case spent/time.Duration(offers) <= is: // After a dearer run, the calls may just have turned slow.
		mean, dear := (was+is)/2, budgetRuns*min(s.earlier.dear, s.latest.dear)
		most := min(dear, max(budgetShares*lapTime/pairs, dear/2), lapTime)
		if length := min(int(most/mean), longestTrial); length >= leastTrial {
			s.length, s.first, s.budget = length, length, mean*time.Duration(length)
			s.untried, s.free, s.saved = true, 0, 0
		} else {
			s.forget()
		}
	}
}

// afterLong notes a run that the stretch allowed. Only a pair that is behind fills its runs, and so lengthens them.
func (s *stretch) afterLong(spent time.Duration, offers int) {
	if s.untried {
		s.forget()
		s.untried, s.failures = false, min(s.failures+1, mostFailures)
	}
	if s.free += offers; spent >= s.budget/freeParts {
		s.free = 0
	}
	full := offers >= s.length
	if full || s.failures > 0 {
		if s.saved += s.budget*time.Duration(offers)/time.Duration(2*s.first) - spent; s.saved > s.budget/2 {
			s.saved, s.failures = s.budget/2, 0
		}
	}
	most := min(s.budget/2, max(lapTime/time.Duration(s.rivals+1), leastRunTime))
	switch {
	case s.saved < 0 || spent > s.budget || s.free >= freeTrials*s.first:
		s.length = 0
	case !full || s.free > 0:
	case spent > most:
		s.length /= 2
	case spent < most*2/3:
		s.length *= 2
	}
}
