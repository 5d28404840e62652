package steady

import "time"

const (
	// leastStep is more than a clock that is read from several machines usually wavers.
	leastStep = 50 * time.Millisecond
	// mostSteps are remembered. A block comes long before so many have.
	mostSteps = 128
)

// Steps remembers where a clock has been set forward. The zero value is ready.
type Steps struct {
	// base is the reading at the last step, less the even time at which it was taken. Smaller steps add up against it.
	base  time.Time
	taken []step
}

type step struct {
	to time.Time
	by time.Duration
}

// Note takes a reading of the clock, and of one that is neither set nor slewed.
func (s *Steps) Note(reading time.Time, elapsed time.Duration) {
	base := reading.Add(-elapsed)
	switch by := base.Sub(s.base); {
	case s.base.IsZero():
	case by > leastStep:
		s.taken = append(s.taken[max(0, len(s.taken)-mostSteps+1):], step{reading, by})
	case by < -leastStep:
		s.taken = nil // They would pass for steps that are yet to come.
	default:
		return
	}
	s.base = base
}

// Since adds up the steps that led past an earlier reading, which may be another machine's.
func (s *Steps) Since(reading time.Time) (gained time.Duration) {
	for _, step := range s.taken {
		if step.to.After(reading) {
			gained += step.by
		}
	}
	return gained
}
