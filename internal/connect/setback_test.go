package connect

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

func TestAPairThatFailedOnceWaitsForNoneThatHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections, hang = 8, 30 * time.Second
		retries, logger := NewRetries(connections), slog.New(slog.DiscardHandler)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		fail := func(s *Setback, after time.Duration) {
			s.Note(logger, s.Try(ctx, func(int) error { wake.Sleep(ctx, after); return errors.New("no answer") }))
		}
		for range connections {
			go func() {
				for s := (&Setback{Retries: retries}); ctx.Err() == nil; {
					fail(s, hang)
				}
			}()
		}
		time.Sleep(hang + time.Second)
		began, sound := time.Now(), &Setback{Retries: retries}
		fail(sound, 0)
		if err := sound.Try(ctx, func(int) error { return nil }); err != nil || time.Since(began) > 0 {
			t.Errorf("its next try gave %v after %v", err, time.Since(began))
		}
	})
}

// Hung offers leave the queue when their calls stall, and hung verdicts never do.
func TestPairsThatHangShutOutNoPairThatFailedOnce(t *testing.T) {
	const connections, pairs, hang, stall = 16, 60, 30 * time.Second, 7 * time.Second
	for name, c := range map[string]struct{ othersWait, failsAfter, mostWait time.Duration }{
		"a quick failure beside hung offers": {stall, 0, 0},
		"one hang beside hung verdicts":      {time.Hour, hang, stall},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				retries, logger := NewRetries(connections), slog.New(slog.DiscardHandler)
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				try := func(s *Setback, waits, takes time.Duration, result error) bool {
					call, end := context.WithTimeout(ctx, waits)
					defer end()
					err := s.Try(call, func(int) error { wake.Sleep(ctx, takes); return result })
					if err != nil && !errors.Is(call.Err(), err) { // No connector counts a wait as a failure.
						s.Note(logger, err)
					}
					return err == nil
				}
				failure := errors.New("no good answer")
				for range pairs {
					go func() {
						for s := (&Setback{Retries: retries}); ctx.Err() == nil; {
							try(s, c.othersWait, hang, failure)
						}
					}()
				}
				time.Sleep(10*hang + time.Second)
				sound := &Setback{Retries: retries}
				try(sound, stall, c.failsAfter, failure)
				for began, done := time.Now(), false; !done; {
					if done = try(sound, stall, 0, nil); time.Since(began) > c.mostWait {
						t.Fatalf("the sound pair has waited for %v", time.Since(began))
					}
				}
			})
		})
	}
}

func TestFailingPairsLeaveOneOfAFewConnections(t *testing.T) {
	for connections := 2; connections <= 4; connections++ {
		synctest.Test(t, func(t *testing.T) {
			retries := NewRetries(connections)
			for _, s := range []*Setback{{Last: "failed"}, {hung: true}, {Last: "failed", missed: true}} {
				s.Retries = retries
				go func() { _ = s.Try(t.Context(), func(int) error { <-t.Context().Done(); return nil }) }()
			}
			synctest.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if err := (&Setback{Retries: retries}).Try(ctx, func(int) error { return nil }); err != nil {
				t.Errorf("a sound pair gets none of %d connections: %v", connections, err)
			}
		})
	}
}

func TestOneLedgersFirstTriesThatHangHoldUpNoOtherLedgersP14(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		retries := NewRetries(16)
		for lane := range 200 {
			s := &Setback{Pair: fmt.Sprint("south/desk from north/echo lane ", lane), Retries: retries}
			go func() { _ = s.Try(t.Context(), func(int) error { <-t.Context().Done(); return nil }) }()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		sound := &Setback{Pair: "south/desk from east/echo lane 0", Retries: retries}
		if err := sound.Try(ctx, func(int) error { return nil }); err != nil {
			t.Errorf("the other ledger's pair gets no connection: %v", err)
		}
	})
}
