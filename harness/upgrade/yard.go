// Package upgrade takes a network of the last release to this build, with deals, long calls, timers, approvals,
// connectors and off-site blocks in use. It holds the contract, which is compiled with both.
package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"tidewater.example/ferry/contract"
)

// The payloads of a call or a leg to a yard. Any other is accepted at once.
const (
	// Later is deferred until a timer runs.
	Later = "later"
	// Held is deferred, and sets one timer after another until the yard is invoked.
	Held = "held"
	// Refuse is refused.
	Refuse = "refuse"
)

// Books is the format of a yard's answer to a query.
const Books = "executed %d, committed %d, reserved %d, answered %d, refunded %d"

const timerDelay = 300 * time.Millisecond

// Contracts has the yard, which counts what its handlers have done.
func Contracts() map[string]contract.Contract {
	return map[string]contract.Contract{"yard": {
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			return nil, begin(ctx, call, "executed")
		},
		Prepare: func(ctx contract.Context, call contract.Call) error { return begin(ctx, call, "reserved") },
		Commit: func(ctx contract.Context, _ contract.Call) error {
			return errors.Join(add(ctx, "reserved", -1), add(ctx, "committed", 1))
		},
		Abort:    func(ctx contract.Context, _ contract.Call) error { return add(ctx, "reserved", -1) },
		Abandon:  func(ctx contract.Context, _ contract.Outcome) error { return add(ctx, "executed", -1) },
		Callback: func(ctx contract.Context, _ contract.Outcome) error { return add(ctx, "answered", 1) },
		Rollback: func(ctx contract.Context, _ contract.Outcome) error { return add(ctx, "refunded", 1) },
		Invoke:   func(ctx contract.Context, _ contract.Invocation) error { return add(ctx, "invoked", 1) },
		Timer:    finish,
		Query: func(state contract.Reader, _ []byte) ([]byte, error) {
			return fmt.Appendf(nil, Books, count(state, "executed"), count(state, "committed"),
				count(state, "reserved"), count(state, "answered"), count(state, "refunded")), nil
		},
	}}
}

func count(state contract.Reader, name string) int {
	number, _ := strconv.Atoi(string(state.Get(name))) // zero before the first
	return number
}

func add(ctx contract.Context, name string, change int) error {
	ctx.Set(name, fmt.Append(nil, count(ctx, name)+change))
	return nil
}

func begin(ctx contract.Context, call contract.Call, counter string) error {
	switch string(call.Payload) {
	case Refuse:
		return errors.New("as asked")
	case Later, Held:
		ending, err := json.Marshal(contract.Completion{Pair: call.Pair, Index: call.Index, Result: call.Payload})
		return errors.Join(err, add(ctx, counter, 1), ctx.Defer(), ctx.After(timerDelay, ending))
	}
	return add(ctx, counter, 1)
}

func finish(ctx contract.Context, timer contract.Timer) error {
	var ending contract.Completion
	if err := json.Unmarshal(timer.Payload, &ending); err != nil {
		return err
	}
	if string(ending.Result) == Held && count(ctx, "invoked") == 0 {
		return ctx.After(timerDelay, timer.Payload)
	}
	return ctx.Complete(ending)
}
