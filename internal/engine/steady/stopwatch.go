package steady

import (
	"math"
	"time"
)

// Stopwatch measures the time between blocks by the monotonic clock, which no step of the machine's clock moves. Give
// it moments less what is Slewed. The zero value is ready.
type Stopwatch struct {
	height uint64
	// before is the moment of the block before that height, if it is known, and at that of the block itself.
	before, at time.Time
}

// Lap notes the moment of a block, which may be planned more than once, and returns the most time that can have passed
// since the one before. That has no bound after a start or a reorg.
func (s *Stopwatch) Lap(height uint64, at time.Time) time.Duration {
	if height == s.height+1 {
		s.before = s.at
	} else if height != s.height {
		s.before = time.Time{}
	}
	if s.height, s.at = height, at; s.before.IsZero() {
		return math.MaxInt64
	}
	return max(0, at.Sub(s.before))
}
