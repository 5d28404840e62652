package history

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/storage/archive"
)

func TestFailedReadsCauseFewSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spans = 10 * mostSearches
		var workers sync.WaitGroup
		var begun atomic.Int64
		s := newSearches(t.Context(), &workers)
		fruitless := func(ctx context.Context) (uint64, error) {
			begun.Add(1)
			select {
			case <-time.After(2 * searchPatience):
				return spans - 1, archive.ErrMissing
			case <-ctx.Done():
				return 0, ctx.Err()
			}
		}
		readFrom := func(from uint64, want error, wantBegun int64) {
			t.Helper()
			var readers sync.WaitGroup
			for read := range uint64(3 * spans) {
				readers.Go(func() {
					if err := s.run(t.Context(), from+read%(spans-from), fruitless); !errors.Is(err, want) {
						t.Errorf("a read gave %v, want %v", err, want)
					}
				})
			}
			readers.Wait()
			workers.Wait()
			if begun.Load() != wantBegun {
				t.Errorf("%d searches have begun, want %d", begun.Load(), wantBegun)
			}
		}
		readFrom(0, errSearching, mostSearches)
		readFrom(spans-mostSearches, archive.ErrMissing, mostSearches) // Whichever searches ran, they reached these.
		time.Sleep(longestRest)
		readFrom(0, errSearching, 2*mostSearches)
	})
}
