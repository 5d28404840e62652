package client

import (
	"context"
	"sync"
	"time"
)

// A stopwatch times how long Vote has had a run, which is what its call's stall limit counts (W6).
type stopwatch struct {
	mu sync.Mutex
	// counted is the time before since.
	counted time.Duration
	since   time.Time
	pauses  int
}

type stopwatchKey struct{}

func startStopwatch(ctx context.Context) (context.Context, *stopwatch) {
	s := &stopwatch{since: time.Now()}
	return context.WithValue(ctx, stopwatchKey{}, s), s
}

func (s *stopwatch) held() time.Duration { return s.change(0) }

func (s *stopwatch) change(pauses int) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.pauses == 0 {
		s.counted += now.Sub(s.since)
	}
	s.since, s.pauses = now, s.pauses+pauses
	return s.counted
}

// Untimed takes the context of a worker's Vote. The time until resume is first called does not count towards that run's
// stall limit. It is for a wait behind other work, for which the call is not to blame. With any other context it does
// nothing.
func Untimed(ctx context.Context) (resume func()) {
	s, timed := ctx.Value(stopwatchKey{}).(*stopwatch)
	if !timed {
		return func() {}
	}
	s.change(1)
	return sync.OnceFunc(func() { s.change(-1) })
}
