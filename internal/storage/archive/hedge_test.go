package archive

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

func spreadOfFour(t *testing.T) *Archive {
	stores := []string{t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()}
	return open(t, Config{Dir: stores[0], Stores: stores})
}

func TestAHedgeEndsNoRunThatIsOnlySlow(t *testing.T) {
	var runs atomic.Int32
	hedged := make(chan struct{})
	got, err := Hedged(t.Context(), spreadOfFour(t), func(ctx context.Context, _ *Archive) (int32, error) {
		run := runs.Add(1)
		if run == 2 {
			close(hedged)
		}
		if run > 1 {
			<-ctx.Done()
		}
		<-hedged
		time.Sleep(10 * time.Millisecond)
		return run, ctx.Err()
	})
	if got != 1 || err != nil {
		t.Errorf("run %d has ended with %v", got, err)
	}
}

func TestAHedgeSparesNoMoreStoresThanAListingWould(t *testing.T) {
	a := spreadOfFour(t)
	list := func(ctx context.Context, all *Archive) ([]Object, error) { return all.Recovery().List(ctx, "g", false) }
	for lost, store := range a.Others()[:2] {
		store.bucket = silentBucket{store.bucket}
		if _, err := Hedged(t.Context(), a, list); errors.Is(err, errSilent) != (lost == 1) {
			t.Errorf("without %d stores it gives %v", lost+1, err)
		}
	}
}

type silentBucket struct{ bucket }

func (silentBucket) list(context.Context, string, bool, func(object) error) error { return errSilent }
