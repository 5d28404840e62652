package postgres

import (
	"context"
	"errors"
	"fmt"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// A service's fences are numbered keys on its ledger, which are withdrawn in order. A call with a drawn key names one,
// and is saved only while that is open. A line picks the fence before the flush which shows that its database still has
// the row. So a lost row's call names no later fence than was open when the row was lost, and closing that one bars the
// call wherever it is held up. See journal/connector-fence.md.

// fenceRules is the first version of the rules under which a call can name a fence.
const fenceRules = 6

func fenceKey(number uint64) string { return fmt.Sprint("ferry.fence.", number) }

// closeFence returns once each call with a drawn key that was sent before shows in the client's reads, or never will.
func (t *term) closeFence(ctx context.Context) error {
	// A withdrawal tells the client the present block, so that no gateway can show a closed fence as open.
	_, err := t.client.Withdraw(ctx, t.Service, fenceKey(0))
	if err == nil {
		err = t.findFence(ctx, t.client)
	}
	if err == nil {
		_, err = t.client.Withdraw(ctx, t.Service, fenceKey(t.fence.Load()))
	}
	if err == nil {
		err = t.findFence(ctx, t.client)
	}
	return err
}

// findFence moves the term on to the first fence that is open.
func (t *term) findFence(ctx context.Context, ledger *client.Client) error {
	for stride := uint64(1); stride > 0; {
		first := t.fence.Load()
		switch status, err := ledger.Lookup(ctx, t.Service, fenceKey(first+stride-1)); {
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

// pickFence returns the key that drawn keys' calls are to name. It is empty if the ledger is known to have no fences.
func (l *line) pickFence(ctx context.Context) (string, error) {
	if !l.hasFences.Load() {
		info, err := l.client.Info(ctx)
		if err != nil || info.Rules > 0 && info.Rules < fenceRules {
			return "", err
		}
		l.hasFences.CompareAndSwap(false, info.Rules >= fenceRules)
	}
	return fenceKey(l.fence.Load()), nil
}

// passFence takes the failure of a chain that began at some fence. It is none if another copy has closed that since.
func (l *line) passFence(ctx context.Context, began uint64, failure error) error {
	refusal, is := errors.AsType[*client.Refusal](failure)
	if !is || refusal.Cause != ferryv1.Cause_CAUSE_OUT_OF_ORDER {
		return failure
	}
	if err := l.findFence(ctx, l.ledger); err != nil {
		return err
	} else if l.fence.Load() > began {
		return errOutdated
	}
	return fmt.Errorf("%w; under rules 5, a default key's call needs a gateway as new as the connector", failure)
}
