package documents

import (
	"context"
	"errors"
	"math/bits"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// Between so many parts and so few go to the store at once, and as many come from it.
	mostParts, fewestParts = 256, 4
	// A part is quick or slow by these.
	quickPart, slowPart = storeWait / 8, storeWait / 2
	// turnWait bounds a part's wait behind others that are slow to fail.
	turnWait = 4 * storeWait
)

// pace keeps parts from crowding a narrow link, on which all other requests to the store would run out of time. Few go
// at once at first, and again after a slow one. Each quick one doubles their number while others wait.
type pace struct {
	// front lets only the next part ask for room, so that it asks for as much as is due by then.
	front, room *semaphore.Weighted
	// halvings is how often mostParts is halved.
	halvings, waiting atomic.Int32
	// silent says that the last part to end was slow, and failed.
	silent atomic.Bool
}

var mostHalvings = int32(bits.Len(mostParts/fewestParts) - 1)

func newPace() *pace {
	p := &pace{front: semaphore.NewWeighted(1), room: semaphore.NewWeighted(mostParts)}
	p.halvings.Store(mostHalvings)
	return p
}

// enter waits for as long as the parts ahead get through.
func (p *pace) enter(ctx context.Context) (halvings int32, _ error) {
	p.waiting.Add(1)
	defer p.waiting.Add(-1)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var watch func()
	watch = func() {
		if p.silent.Load() {
			stop(errSlowStore)
		} else if ctx.Err() == nil {
			time.AfterFunc(turnWait, watch)
		}
	}
	defer time.AfterFunc(turnWait, watch).Stop()
	if p.front.Acquire(ctx, 1) != nil {
		return 0, context.Cause(ctx)
	}
	defer p.front.Release(1)
	if halvings = p.halvings.Load(); p.room.Acquire(ctx, 1<<halvings) != nil {
		return 0, context.Cause(ctx)
	}
	return halvings, nil
}

// move leaves it to the store to end a request that has gone silent. A slow one may take up to bulkWait.
func (p *pace) move(ctx context.Context, request func(context.Context) error) error {
	halvings, err := p.enter(ctx)
	if err != nil {
		return err
	}
	defer p.room.Release(1 << halvings)
	ctx, cancel := context.WithTimeout(ctx, bulkWait)
	defer cancel()
	began := time.Now()
	err = request(ctx)
	took := time.Since(began)
	if !errors.Is(ctx.Err(), context.Canceled) {
		p.silent.Store(err != nil && took > slowPart)
	}
	switch {
	case took > slowPart:
		p.halvings.Store(mostHalvings)
	case err == nil && took < quickPart && halvings > 0 && p.waiting.Load() > 0:
		p.halvings.CompareAndSwap(halvings, halvings-1)
	}
	return err
}
