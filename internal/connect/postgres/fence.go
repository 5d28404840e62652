package postgres

import (
	"context"
	"errors"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// A service's fences are numbered keys on its ledger, which are withdrawn in order. Each call names one, and is saved
// only while that is open. A line picks the fence before the flush which shows that its database still has the row. So
// a lost row's call names no later fence than was open when the row was lost, and closing that one bars the call
// wherever it is held up. So it is with a completion. See journal/connector-fence.md.

// closeFence returns once each call that was sent before shows in the client's reads, or never will.
func (t *term) closeFence(ctx context.Context) error {
	err := t.findFenceNow(ctx)
	if err == nil {
		_, err = t.client.Withdraw(ctx, t.Service, client.FenceKey(t.fence.Load()))
	}
	if err == nil {
		err = t.findFence(ctx)
	}
	return err
}

// findFenceNow is findFence behind a withdrawal. That tells the client the present block, so that no gateway can show a
// closed fence as open.
func (t *term) findFenceNow(ctx context.Context) error {
	if _, err := t.client.Withdraw(ctx, t.Service, client.FenceKey(0)); err != nil {
		return err
	}
	return t.findFence(ctx)
}

// findFence moves the term on to the first fence that is open.
func (t *term) findFence(ctx context.Context) error {
	for stride := uint64(1); stride > 0; {
		first := t.fence.Load()
		switch status, err := t.client.Lookup(ctx, t.Service, client.FenceKey(first+stride-1)); {
		case err != nil:
			return err
		case status.GetStage() == ferryv1.Stage_STAGE_NOT_FOUND:
			stride /= 2
		case t.fence.CompareAndSwap(first, first+stride):
			stride *= 2
		}
	}
	return nil
}

// pickFence returns the key that calls are to name, which is of no later fence than the given one.
func (t *term) pickFence(ctx context.Context, latest uint64) (string, error) {
	if latest == 0 {
		return client.FenceKey(latest), nil
	}
	// A ledger that was restored may have lost its last withdrawals.
	before, err := t.client.Lookup(ctx, t.Service, client.FenceKey(latest-1))
	if before.GetStage() == ferryv1.Stage_STAGE_NOT_FOUND {
		t.fence.Store(0)
		err = t.findFence(ctx)
	}
	return client.FenceKey(min(latest, t.fence.Load())), err
}

// passFence takes the failure of a chain that began at some fence. It is none if another copy has closed that since.
func (l *line) passFence(ctx context.Context, began uint64, failure error) error {
	refusal, is := errors.AsType[*client.Refusal](failure)
	if !is || refusal.Cause != ferryv1.Cause_CAUSE_OUT_OF_ORDER && refusal.Cause != ferryv1.Cause_CAUSE_WITHDRAWN {
		return failure
	}
	switch err := l.findFenceNow(ctx); {
	case err != nil:
		return err
	case l.fence.Load() <= began:
		return failure
	}
	return errOutdated
}
