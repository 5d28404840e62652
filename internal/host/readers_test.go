package host

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/wire/registry"
)

// readAfter makes a read of one segment, and returns how much it was allowed.
func (r *routeReaders) readAfter(ctx context.Context, relay int, after uint64) int {
	key := registry.Key{byte(relay), byte(relay >> 8)}
	allowed, err := r.admit(ctx, wish{key, "peer", after, leastReadBytes, true})
	if err == nil {
		r.served(key, "peer", after+1)
	}
	return allowed
}

func TestAFleetThatRepeatsAReadTakesLittleOfTheLink_R16(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 60
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var (
			readers  routeReaders
			fleet    sync.WaitGroup
			repeated atomic.Int64
		)
		readers.readAfter(ctx, 0, 0)
		for relay := 1; relay < 300; relay++ {
			// Each fails to deliver, and tries again.
			fleet.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(7 * time.Second) {
					repeated.Add(int64(readers.readAfter(ctx, relay, 0)))
				}
			})
		}
		synctest.Wait()
		began := time.Now()
		if readers.readAfter(ctx, 0, 1) == 0 || readers.readAfter(ctx, 0, 0) == 0 || time.Since(began) > 0 {
			t.Error("the carrier had to wait")
		}
		if fleet.Wait(); repeated.Load() > seconds*repeatBytes {
			t.Errorf("%d bytes were repeated in %d s", repeated.Load(), seconds)
		}
	})
}

func TestARelayThatReadsAndNeverDeliversKeepsNoOtherOut_R16(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var readers routeReaders
		var liar sync.WaitGroup
		readers.readAfter(ctx, 0, 1000)
		for range 8 {
			liar.Go(func() { readers.readAfter(ctx, 1, 0); readers.leave(registry.Key{1}) })
			synctest.Wait()
		}
		began := time.Now()
		for after := range uint64(100) {
			readers.readAfter(ctx, 2, after)
		}
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("the honest relay waited for %v", took)
		}
		cancel()
		liar.Wait()
	})
}

// The carrier is at another node, and moves the cursor every 5 s, at which the others give their reads up.
func TestANodeLearnsThatABacklogIsBeingCarriedElsewhere_R16(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readers routeReaders
		served := 0
		for move := range 12 {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			if readers.readAfter(ctx, move, uint64(2*move)) > 0 {
				served++
			}
			cancel()
		}
		if served > 8 {
			t.Errorf("it served %d reads", served)
		}
	})
}

func TestReadsFitTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readers routeReaders
		var kib []int
		for after, seconds := range []time.Duration{0, 0, 0, 0, 0, 3, 9, 9, 9, 9, 9, 9} {
			time.Sleep(seconds * time.Second)
			kib = append(kib, readers.readAfter(t.Context(), 0, uint64(after))>>10)
		}
		if !slices.Equal(kib, []int{512, 1024, 2048, 4096, 4096, 4096, 2048, 1024, 512, 256, 128, 128}) {
			t.Errorf("the reads had %v KiB", kib)
		}
	})
}

func TestATailIsLeftOutJustIfItsReadWouldWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readers routeReaders
		for relay := range crowd + 2 {
			foretold := readers.mustWait(wish{registry.Key{byte(relay)}, "peer", 0, leastReadBytes, true})
			began := time.Now()
			if readers.readAfter(t.Context(), relay, 0); foretold != (time.Since(began) > 0) {
				t.Errorf("relay %d waited %v, and mustWait said %v", relay, time.Since(began), foretold)
			}
		}
	})
}
