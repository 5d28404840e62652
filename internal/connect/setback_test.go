package connect

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPairThatFailedOnceWaitsForNoneThatHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections, hang = 8, 30 * time.Second
		retries, logger := NewRetries(connections), slog.New(slog.DiscardHandler)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		fail := func(s *Setback, after time.Duration) {
			s.Note(logger, s.Try(ctx, func(int) error { Sleep(ctx, after); return errors.New("no answer") }))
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
