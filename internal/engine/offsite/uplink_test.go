package offsite

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestPiecesThatStarveEachOtherAllLandOnceAndTheLinkWidensAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var link uplink
		var running, landed, most atomic.Int32
		send := func(alone time.Duration, room int32) {
			landed.Store(0)
			most.Store(0)
			ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
			defer cancel()
			err := link.send(ctx, slices.Repeat([]func(context.Context) error{func(ctx context.Context) error {
				running.Add(1)
				defer running.Add(-1)
				for {
					select {
					case <-time.After(alone):
					case <-ctx.Done():
						return ctx.Err()
					}
					if beside := running.Load(); beside <= room {
						most.Store(max(most.Load(), beside))
						landed.Add(1)
						return nil
					}
				}
			}}, 60))
			if err != nil || landed.Load() != 60 {
				t.Fatalf("%d have landed: %v", landed.Load(), err)
			}
		}
		send(3*crowdedAfter, 2)
		if send(time.Millisecond, piecesAtOnce); link.atOnce() != piecesAtOnce || most.Load() < 2 {
			t.Errorf("a fast link carries %d at once", most.Load())
		}
	})
}

func TestAPieceThatFailsFailsItsShard(t *testing.T) {
	refused := errors.New("refused")
	uploads := slices.Repeat([]func(context.Context) error{func(context.Context) error { return nil }}, 40)
	uploads[20] = func(context.Context) error { return refused }
	if err := new(uplink).send(t.Context(), uploads); !errors.Is(err, refused) {
		t.Errorf("got %v", err)
	}
}
