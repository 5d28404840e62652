// Package steady keeps a brief jump of the machine's clock out of a ledger's blocks, whose time can never be taken
// back. It believes a jump only once that has lasted, and until then goes on from the time before it.
package steady

import (
	"sync"
	"time"
)

const (
	// leastJump is more than NTP steps a clock that was nearly right.
	leastJump = 5 * time.Second
	// probation is short, because a clock that is put right jumps too.
	probation = 20 * time.Second
)

// Clock is safe for concurrent use. The zero value believes its first reading. Its owner reads it at each beat, even
// with no need of the time, so that a lasting jump is believed by the time that it matters.
type Clock struct {
	mu    sync.Mutex
	first time.Time
	// Each offset is how far the wall clock has moved against the monotonic one since the first reading.
	believed, latest time.Duration
	// since is when the latest offset was first seen, counting from first. Time with no reading shows nothing.
	since time.Duration
}

// At corrects a time that has a monotonic reading. The result has none.
func (c *Clock) At(reading time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.first.IsZero() {
		c.first = reading
	}
	elapsed, wall := reading.Sub(c.first), reading.Round(0)
	return wall.Add(-c.doubted(elapsed, wall.Sub(c.first)-elapsed))
}

// doubted returns the part of an offset that is not believed yet.
func (c *Clock) doubted(elapsed, offset time.Duration) time.Duration {
	if (offset - c.latest).Abs() > leastJump {
		c.since = elapsed
	}
	c.latest = offset
	if (offset-c.believed).Abs() <= leastJump || elapsed-c.since >= probation {
		c.believed = offset
	}
	return offset - c.believed
}
