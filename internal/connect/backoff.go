package connect

import (
	"context"
	"math/rand/v2"
	"time"
)

const leastPause, longestPause = 20 * time.Millisecond, 5 * time.Second

// Backoff spaces the tries of something that keeps failing. Its zero value is ready.
type Backoff struct{ last time.Duration }

// Wait pauses for about twice as long as the last time, and reports whether ctx goes on.
func (b *Backoff) Wait(ctx context.Context) bool {
	b.last = min(max(2*b.last, leastPause), longestPause)
	return Sleep(ctx, b.last-rand.N(b.last/4))
}

// Sleep pauses, and reports whether ctx goes on.
func Sleep(ctx context.Context, length time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(length):
	}
	return ctx.Err() == nil
}
