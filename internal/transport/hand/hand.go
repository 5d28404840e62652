// Package hand times how long a worker has had a run in hand, which is what its call's stall limit counts (W6). A wait
// of Ferry's own making is left out, so that no call is blamed for it.
package hand

import (
	"context"
	"sync"
	"time"
)

// A Clock runs from Start, except during pauses.
type Clock struct {
	mu sync.Mutex
	// counted is the time before since, which is when the last pause ended.
	counted time.Duration
	since   time.Time
	pauses  int
}

type clockKey struct{}

// Start returns a clock, and a context through which it can be paused.
func Start(ctx context.Context) (context.Context, *Clock) {
	c := &Clock{since: time.Now()}
	return context.WithValue(ctx, clockKey{}, c), c
}

// Held returns the time that the clock has run.
func (c *Clock) Held() time.Duration { return c.change(0) }

func (c *Clock) change(pauses int) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.pauses == 0 {
		c.counted += now.Sub(c.since)
	}
	c.since, c.pauses = now, c.pauses+pauses
	return c.counted
}

// Pause stops the context's clock, if it has one, until resume is first called.
func Pause(ctx context.Context) (resume func()) {
	c, timed := ctx.Value(clockKey{}).(*Clock)
	if !timed {
		return func() {}
	}
	c.change(1)
	return sync.OnceFunc(func() { c.change(-1) })
}
