package wake

import (
	"context"
	"math/rand/v2"
	"time"
)

// Backoff spaces the tries of something that keeps failing. Its pauses double from First to Most, and each is cut by
// up to half, so that processes which failed together do not try again together.
type Backoff struct {
	First, Most time.Duration

	last time.Duration
}

// Next returns the next pause.
func (b *Backoff) Next() time.Duration {
	b.last = min(max(2*b.last, b.First), b.Most)
	return b.last - rand.N(b.last/2+1)
}

// Wait sleeps for the next pause, and reports whether the context goes on.
func (b *Backoff) Wait(ctx context.Context) bool { return Sleep(ctx, b.Next()) }

// Reset makes the next pause the first again.
func (b *Backoff) Reset() { b.last = 0 }
