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
	// turnWait bounds a part's wait behind the others.
	turnWait = 4 * storeWait
)

// pace keeps parts that share a narrow link from all running out of time together. Once one has, few go at once, and
// each that is quick doubles their number.
type pace struct {
	// front lets only the next part ask for room, so that it asks for as much as is due by then.
	front, room *semaphore.Weighted
	// halvings is how often mostParts is halved.
	halvings atomic.Int32
}

func newPace() *pace {
	return &pace{front: semaphore.NewWeighted(1), room: semaphore.NewWeighted(mostParts)}
}

func (p *pace) move(ctx context.Context, request func() error) error {
	waiting, cancel := context.WithTimeoutCause(ctx, turnWait, errSlowStore)
	defer cancel()
	if p.front.Acquire(waiting, 1) != nil {
		return context.Cause(waiting)
	}
	halvings := p.halvings.Load()
	err := p.room.Acquire(waiting, 1<<halvings)
	if p.front.Release(1); err != nil {
		return context.Cause(waiting)
	}
	defer p.room.Release(1 << halvings)
	began := time.Now()
	switch err = request(); {
	case errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil:
		p.halvings.Store(int32(bits.Len(mostParts/fewestParts) - 1))
	case err == nil && halvings > 0 && time.Since(began) < storeWait/8:
		p.halvings.CompareAndSwap(halvings, halvings-1)
	}
	return err
}
