package sighting

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestANodeAsksForADismissalBeforeItTakesWorkAndSeldomWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 200 * time.Millisecond
		var asked atomic.Int64
		var hung, shows atomic.Bool
		b := Open(Config{
			Registry: func() (*registry.Registry, error) { return new(registry.Registry), nil },
			AskForDismissal: func(ctx context.Context, _ *registry.Registry, heard func(bool)) {
				if asked.Add(1); hung.Load() {
					<-ctx.Done()
				} else if wake.Sleep(ctx, trip) {
					heard(shows.Load())
				}
			},
		}, slog.New(slog.DiscardHandler))
		go b.KeepVigil(t.Context())
		takeAfter := func(idle, wantWait time.Duration, wantDismissed bool) {
			t.Helper()
			time.Sleep(idle)
			began := time.Now()
			if dismissed := b.IsDismissed(); dismissed != wantDismissed || time.Since(began) != wantWait {
				t.Fatalf("dismissed is %v after %v", dismissed, time.Since(began))
			}
		}
		if time.Sleep(time.Hour); asked.Swap(0) != 1 {
			t.Fatal("an idle node must ask once, at its start")
		}
		takeAfter(time.Hour, trip, false)
		for range 100 {
			takeAfter(renewAfter/10, 0, false)
		}
		if asked.Load() != 11 {
			t.Errorf("it asked %d times", asked.Load())
		}
		hung.Store(true)
		takeAfter(time.Minute, VigilPatience, false)
		hung.Store(false)
		shows.Store(true)
		takeAfter(time.Minute, trip, true)
	})
}

func TestAFencedNodeTakesWorkWhileAMemberIsSilentAndStillHeedsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shows atomic.Bool
		b := Open(Config{
			Registry:    func() (*registry.Registry, error) { return new(registry.Registry), nil },
			StandsAlone: func() bool { return true },
			AskForDismissal: func(ctx context.Context, _ *registry.Registry, heard func(bool)) {
				if shows.Load() {
					heard(true)
				}
				<-ctx.Done()
			},
		}, slog.New(slog.DiscardHandler))
		go b.KeepVigil(t.Context())
		for range 3 {
			time.Sleep(time.Minute)
			if began := time.Now(); b.IsDismissed() || time.Since(began) > 0 {
				t.Fatalf("it waited for %v, or is dismissed", time.Since(began))
			}
		}
		time.Sleep(time.Minute)
		shows.Store(true)
		if time.Sleep(listenEvery + wake.Beat); !b.MayBeDismissed() {
			t.Error("it has not heard of the dismissal while it was idle")
		}
	})
}
