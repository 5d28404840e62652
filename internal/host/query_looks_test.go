package host

import (
	"context"
	"testing"
	"time"
)

func TestAQueryIsNotBlamedForReadsThatWaitForACore(t *testing.T) {
	gone, leave := context.WithCancel(t.Context())
	leave()
	for name, c := range map[string]struct {
		ctx context.Context
		// It makes so many reads at every so many looks, and ends at the hundredth.
		reads, every int
		wantLooks    int
	}{
		"one that hangs":                 {t.Context(), 0, 1, queryLooks},
		"one that scans":                 {t.Context(), 5000, 1, queryLooks},
		"a starved one":                  {t.Context(), 1, 3, 100},
		"a starved one that nobody asks": {gone, 1, 3, queryLooks},
	} {
		ended, looks, count := make(chan struct{}), make(chan time.Time, 1), 0
		looks <- time.Time{}
		inTime := awaitQuery(c.ctx, ended, looks, func() int {
			if count++; count == 100 {
				close(ended)
			} else {
				looks <- time.Time{}
			}
			if count%c.every != 0 {
				return 0
			}
			return c.reads
		})
		if count != c.wantLooks || inTime != (count == 100) {
			t.Errorf("%s had %d looks, and ended in time: %t", name, count, inTime)
		}
	}
}
