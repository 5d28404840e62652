package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// askAgainAfter is the pause for a process that is starting, and lookAgainAfter for a ledger to get somewhere.
	askAgainAfter  = 100 * time.Millisecond
	lookAgainAfter = 500 * time.Millisecond
)

// patiently repeats a request, which must be safe to repeat, while nobody is available and ctx lasts. The
// nodes may be starting.
func patiently[Answer any](ctx context.Context, ask func() (Answer, error)) (Answer, error) {
	for last := error(nil); ; {
		answer, err := ask()
		// The reason for which nothing was sent says more than that a further try ran out of time.
		if err != nil && ctx.Err() != nil && hint.Of(last) != "" {
			return answer, fmt.Errorf("%w; before that: %s (%s)", err, last.Error(), hint.Of(last))
		}
		last = err
		if connect.CodeOf(err) != connect.CodeUnavailable || !wake.Sleep(ctx, askAgainAfter) {
			return answer, err
		}
	}
}

// until tries until there is no error. If ctx ends first, it returns the last that ctx did not cause.
func until(ctx context.Context, try func() error) error {
	var last error
	for {
		err := try()
		if err == nil {
			return nil
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !wake.Sleep(ctx, lookAgainAfter) {
			return errors.New(last.Error()) // The caller has its own next step.
		}
	}
}
