package client

import (
	"context"
	"errors"
	"fmt"
	"net"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// A doubt follows the attempts at an operation that cannot be withdrawn.
type doubt struct {
	// unanswered says that one of them may have taken effect, or may yet.
	unanswered bool
}

// act is ask for such an operation.
func act[Request, Response any](ctx context.Context, c *Client, req Request,
	method func(service, context.Context, Request) (Response, error),
) (Response, error) {
	var attempts doubt
	res, err := ask(ctx, c, req, func(gateway service, ctx context.Context, req Request) (Response, error) {
		res, err := method(gateway, ctx, req)
		return res, attempts.note(err)
	})
	return res, attempts.qualify(err)
}

// note takes the error of an attempt, and returns it.
func (d *doubt) note(err error) error {
	if failure := failureOf(err); failure != nil {
		d.unanswered = d.unanswered || failure.Cause == ferryv1.Cause_CAUSE_UNANSWERED
	} else if err != nil && !neverConnected(err) {
		d.unanswered = true
	}
	return err
}

func neverConnected(err error) bool {
	failed, ok := errors.AsType[*net.OpError](err)
	return ok && failed.Op == "dial" || errors.Is(err, errNoToken) || unsendable(err)
}

// qualify keeps an error from passing for a no while an attempt is unanswered.
func (d *doubt) qualify(err error) error {
	if err == nil || !d.unanswered {
		return err
	}
	return fmt.Errorf("an attempt had no answer, so %w: %w", ErrUnknown, err)
}
