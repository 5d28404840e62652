package dial

import (
	"context"
	"errors"
	"time"
)

// headStart is what each try has before the next begins beside it, as in RFC 8305.
const headStart = 250 * time.Millisecond

// Race returns the first success among tries of some choices, of which there must be one. They begin in order, each
// once the one before has failed or had its head start. Any later success goes to discard. If all fail, it returns
// their errors in the choices' order. The context of a try ends when Race returns.
func Race[Choice, Prize any](
	ctx context.Context, choices []Choice, try func(context.Context, Choice) (Prize, error), discard func(Prize),
) (none Prize, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if len(choices) == 1 {
		return try(ctx, choices[0])
	}
	won, failed, over := make(chan Prize), make(chan struct{}, len(choices)), make(chan struct{})
	defer close(over)
	errs := make([]error, len(choices))
	run := func(i int) {
		prize, err := try(ctx, choices[i])
		if errs[i] = err; err != nil {
			failed <- struct{}{}
			return
		}
		select {
		case won <- prize:
		case <-over:
			discard(prize)
		}
	}
	for begun, lost := 0, 0; lost < len(choices); {
		var next <-chan time.Time
		if begun < len(choices) {
			go run(begun)
			begun, next = begun+1, time.After(headStart)
		}
		select {
		case prize := <-won:
			return prize, nil
		case <-failed:
			lost++
		case <-next:
		}
	}
	return none, errors.Join(errs...)
}
