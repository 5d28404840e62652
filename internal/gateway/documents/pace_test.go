package documents

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/storage/blob"
	"tidewater.example/ferry/internal/transport/wake"
)

// narrowLink takes a second for a part, and any extra time. It shares that out among the parts on their way.
type narrowLink struct {
	blob.Store
	extra   time.Duration
	sharing atomic.Int64
}

func (l *narrowLink) Put(ctx context.Context, _ string, _ []byte) error {
	l.sharing.Add(1)
	defer l.sharing.Add(-1)
	for left := time.Second + l.extra; left > 0; left -= 100 * time.Millisecond / time.Duration(l.sharing.Load()) {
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

// putAtOnce returns how many of some parts fail.
func putAtOnce(t *testing.T, store blob.Store, parts int) int64 {
	s := newShelf(store)
	var failed atomic.Int64
	var storing sync.WaitGroup
	for range parts {
		storing.Go(func() {
			if s.putPart(t.Context(), "part", nil) != nil {
				failed.Add(1)
			}
		})
	}
	storing.Wait()
	return failed.Load()
}

func TestNoPartIsGivenUpWhileItsLinkMoves(t *testing.T) {
	for parts, extra := range map[int]time.Duration{maxAppTransfers * partsAtOnce: 0, 2 * partsAtOnce: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			if failed := putAtOnce(t, &narrowLink{extra: extra}, parts); failed > 0 {
				t.Errorf("%d of %d parts fail, at %v each", failed, parts, time.Second+extra)
			}
		})
	}
}

type silentStore struct{ blob.Store }

func (silentStore) Put(context.Context, string, []byte) error {
	time.Sleep(storeWait)
	return errors.New("it is silent")
}

func TestPartsDoNotEachWaitTheirTurnAtAStoreThatIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if putAtOnce(t, silentStore{}, maxAppTransfers*partsAtOnce); time.Since(began) > turnWait+storeWait {
			t.Errorf("the last fails after %v", time.Since(began))
		}
	})
}
