package documents

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/transport/wake"
)

// narrowLink takes a second for a part, and shares that out among the parts on their way.
type narrowLink struct {
	blob.Store
	sharing atomic.Int64
}

func (l *narrowLink) Put(ctx context.Context, _ string, _ []byte) error {
	l.sharing.Add(1)
	defer l.sharing.Add(-1)
	for left := time.Second; left > 0; left -= 100 * time.Millisecond / time.Duration(l.sharing.Load()) {
		if !wake.Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
	return nil
}

func TestPartsThatShareANarrowLinkAllGetThrough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const parts = 48
		s := newShelf(new(narrowLink))
		ctx, cancel := context.WithTimeout(t.Context(), storeWait+2*parts*time.Second)
		defer cancel()
		var stored atomic.Int64
		var storing sync.WaitGroup
		for range parts {
			storing.Go(func() {
				for ctx.Err() == nil {
					if s.putPart(ctx, "part", nil) == nil {
						stored.Add(1)
						return
					}
				}
			})
		}
		if storing.Wait(); stored.Load() != parts {
			t.Errorf("%d of %d are stored", stored.Load(), parts)
		}
	})
}
