package history

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"tidewater.example/ferry/internal/storage/archive"
)

const (
	// mostSearches run at once, and a caller waits for one no longer than searchPatience.
	mostSearches   = 4
	searchPatience = 10 * time.Second
)

var errSearching = errors.New("the search for it goes on")

// searches bounds the work that failed reads cause. A search outlives its caller, so a long one ends too. After one
// that finds nothing, its spans count as lost for a rest.
type searches struct {
	// turns has the same turn for every search of one span.
	turns [mostSearches]chan struct{}
	spawn func(func(context.Context))

	mu sync.Mutex
	// resting has the end of each span's rest.
	resting map[uint64]time.Time
}

// A search starts at a span. If it fails with a loss, so would one that starts at any span up to last.
type search func(context.Context) (last uint64, err error)

func newSearches(ctx context.Context, workers *sync.WaitGroup) *searches {
	s := &searches{
		spawn:   func(job func(context.Context)) { workers.Go(func() { job(ctx) }) },
		resting: map[uint64]time.Time{},
	}
	for i := range s.turns {
		s.turns[i] = make(chan struct{}, 1)
	}
	return s
}

func (s *searches) run(ctx context.Context, span uint64, seek search) error {
	ctx, cancel := context.WithTimeoutCause(ctx, searchPatience, errSearching)
	defer cancel()
	turn := s.turns[span%mostSearches]
	select {
	case turn <- struct{}{}:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if s.isResting(span) {
		<-turn
		return archive.ErrMissing
	}
	result := make(chan error, 1)
	s.spawn(func(ctx context.Context) {
		defer func() { <-turn }()
		began := time.Now()
		last, err := seek(ctx)
		if archive.IsLoss(err) {
			s.rest(span, last, restAfter(began))
		}
		result <- err
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (s *searches) isResting(span uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Now().Before(s.resting[span])
}

func (s *searches) rest(first, last uint64, length time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(s.resting, func(_ uint64, end time.Time) bool { return end.Before(now) })
	for span := first; span <= last; span++ {
		s.resting[span] = now.Add(length)
	}
}
