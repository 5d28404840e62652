package offsite

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// Other ledgers go by a node's word that it has seen nothing later of them, or has not settled with them. A node that a
// recovery has replaced has its successor's key, and would say so from its old state.

// inOfficeFor is how long a look at the gate stands for frequent questions. It covers a few that are slow or fail.
const inOfficeFor = 5 * watchEvery

// office has the last checks that a node is in office.
type office struct {
	// open is when the last look that found the gate open began.
	open atomic.Pointer[time.Time]
	// checking guards the rest, which are of the last CheckWitness.
	checking *semaphore.Weighted
	began    time.Time
	failure  error
}

// IsInOffice reports whether the node has lately found its gate open, or needs none. It does no I/O.
func (k *Keeper) IsInOffice() bool {
	if k.fence.seat.Load() == nil {
		return true
	}
	// The monotonic clock stands still while a machine is suspended.
	open := k.office.open.Load()
	return k.fence.stop.Load() == nil && open != nil && max(time.Since(*open), time.Since(open.Round(0))) < inOfficeFor
}

// CheckWitness is CheckCurrent for many callers at once, who share a check that begins after they have all come.
func (k *Keeper) CheckWitness(ctx context.Context) error {
	o, came := &k.office, time.Now()
	if err := o.checking.Acquire(ctx, 1); err != nil {
		return err
	}
	defer o.checking.Release(1)
	if o.began.After(came) {
		return o.failure
	}
	began := time.Now()
	err := k.CheckCurrent(ctx)
	if ctx.Err() == nil {
		o.began, o.failure = began, err
	}
	return err
}
