// Package wake has the two ways in which a goroutine rests, until it is signalled or for a time, and spaces the
// wake-ups that the Go runtime makes by itself. See journal/wake-ups.md.
package wake

import (
	"context"
	"time"
)

// Signal wakes the one goroutine that receives from it. It remembers a Raise that nobody was waiting for.
type Signal = chan struct{}

// NewSignal returns a signal that is not raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise never blocks. Raising a signal again before its goroutine wakes adds nothing.
func Raise(signal Signal) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// Sleep waits until the time has passed or the context has ended, and reports whether the context goes on.
func Sleep(ctx context.Context, length time.Duration) bool {
	if length > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(length):
		}
	}
	return ctx.Err() == nil
}
