package steady

import "time"

const (
	// leastStep is more than a clock that is read from several machines usually wavers.
	leastStep = 50 * time.Millisecond
	// mostSteps are remembered apart. Earlier ones count as part of the oldest.
	mostSteps = 128
	// leastDoubt is not worth a record in the state.
	leastDoubt = time.Second
)

// Steps remembers where a clock has been set forward. The zero value is ready.
type Steps struct {
	// base is the reading at the last step, less the even time at which it was taken. Smaller steps add up against it.
	base time.Time
	// earliest is the least reading so far.
	earliest time.Time
	taken    []step
}

type step struct {
	to time.Time
	by time.Duration
}

// Note takes a reading of the clock, and of one that is neither set nor slewed.
func (s *Steps) Note(reading time.Time, elapsed time.Duration) {
	if s.base.IsZero() || reading.Before(s.earliest) {
		s.earliest = reading
	}
	base := reading.Add(-elapsed)
	switch by := base.Sub(s.base); {
	case s.base.IsZero():
	case by > leastStep:
		if s.taken = append(s.taken, step{reading, by}); len(s.taken) > mostSteps {
			s.taken[1].by += s.taken[0].by
			s.taken = s.taken[1:]
		}
	case by < -leastStep:
		s.undo(-by)
	default:
		return
	}
	s.base = base
}

// undo takes a fall off the latest steps, which would otherwise pass for steps that are yet to come.
func (s *Steps) undo(fall time.Duration) {
	for ; len(s.taken) > 0; s.taken = s.taken[:len(s.taken)-1] {
		last := &s.taken[len(s.taken)-1]
		if last.by > fall {
			last.to, last.by = last.to.Add(-fall), last.by-fall
			return
		}
		fall -= last.by
	}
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

// Doubt returns how much of the time between two blocks is steps of the clock, and how much lies before its first
// reading. Blocks' times have whole milliseconds.
func (s *Steps) Doubt(last, next time.Time) (leapt, unseen time.Duration) {
	span := next.Sub(last)
	if leapt = min(s.Since(last.Add(time.Millisecond)), span); leapt < leastDoubt {
		leapt = 0
	}
	if unseen = min(s.earliest.Sub(last), span-leapt); unseen < leastDoubt {
		unseen = 0
	}
	return leapt, unseen
}
