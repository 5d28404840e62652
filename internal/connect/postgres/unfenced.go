package postgres

import (
	"cmp"
	"context"
	"errors"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
)

// Rules 5 have no fences, so a lost call may be saved after the survey. Each line there looks at its own pair once more
// before its first drawn key, which catches most repeats.

const (
	// fenceRules is the first version of the rules under which a call can name a fence.
	fenceRules = 6
	// Through a gateway that does not name the rules, a fence is tried again after so long.
	retryFenceAfter = 10 * time.Second
)

// askRules learns whether the ledger has fences, if its gateway says.
func (t *term) askRules(ctx context.Context) error {
	if t.hasFences.Load() {
		return nil
	}
	info, err := t.client.Info(ctx)
	if rules := info.GetRules(); rules >= fenceRules {
		t.hasFences.Store(true)
	} else if rules > 0 {
		t.lackedFences.Store(new(time.Now()))
	}
	return err
}

func (t *term) lacksFences() bool {
	at := t.lackedFences.Load()
	return !t.hasFences.Load() && at != nil && time.Since(*at) < retryFenceAfter
}

func (l *line) needsCheck() bool { return !l.hasFences.Load() && !l.checked.Load() }

// check says why the line is in doubt, if it is, after a look at its own pair.
func (l *line) check(ctx context.Context) (why *string, _ error) {
	pairs, err := l.client.Pairs(ctx, l.pair)
	if refusal, is := errors.AsType[*client.Refusal](err); is && refusal.Cause == ferryv1.Cause_CAUSE_INVALID {
		return nil, nil // The ledger has no such peer, and will refuse the row too.
	} else if err = cmp.Or(err, l.askRules(ctx)); err != nil || !l.needsCheck() {
		return nil, err
	}
	keys, err := l.openKeys(ctx, func(open *openCalls) error { return l.askAboutPair(ctx, open, pairs[0], "checked") })
	if err == nil {
		err = l.work.QueryRow(ctx, "SELECT ferry.check_pair($1, $2, $3)", l.id, l.name, keys).Scan(&why)
	}
	return why, err
}
