package golden_test

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"tidewater.example/ferry/contract"
)

// app obeys a payload such as "execute panic" in the handler that it names, and notes all that it is told.
// It spells the limits out, so that a change to one shows.
var app = contract.Contract{
	Send: func(ctx contract.Context, call contract.Call) error {
		return obey(ctx, "send", ofCall(call), call.Payload, call.To)
	},
	Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
		if string(call.Payload) == "execute huge" {
			return make([]byte, 256<<10+1), nil
		}
		_ = ctx.Defer() // Only a long call is deferred.
		return call.Payload, obey(ctx, "execute", ofCall(call), call.Payload, call.From)
	},
	Callback: func(ctx contract.Context, o contract.Outcome) error {
		return obey(ctx, "callback", ofOutcome(o), o.Result, o.To)
	},
	Rollback: func(ctx contract.Context, o contract.Outcome) error {
		return obey(ctx, "rollback", ofOutcome(o), o.Result, o.To)
	},
	Abandon: func(ctx contract.Context, o contract.Outcome) error {
		return obey(ctx, "abandon", ofOutcome(o), nil, o.From)
	},
	Invoke: func(ctx contract.Context, in contract.Invocation) error { return ctx.After(time.Second, in.Payload) },
	Timer: func(ctx contract.Context, timer contract.Timer) error {
		from, to := contract.Address{Ledger: "a", Service: "app"}, contract.Address{Ledger: "b", Service: "app"}
		pair := contract.Pair{From: from, To: to}
		return ctx.Complete(contract.Completion{Pair: pair, Index: 2, Result: timer.Payload})
	},
}

func ofCall(c contract.Call) string {
	return fmt.Sprintln(c.From, c.To, c.Lane, c.Index, c.Key, len(c.Payload), c.Deadline.UnixMilli(),
		c.Waited.Milliseconds())
}

func ofOutcome(o contract.Outcome) string {
	return fmt.Sprintln(o.From, o.To, o.Lane, o.Index, o.Key, uint8(o.Reason), len(o.Result))
}

func obey(ctx contract.Context, handler, told string, payload []byte, other contract.Address) (err error) {
	ctx.Log(fmt.Appendf(nil, "%s %d %d %s", handler, ctx.Now().UnixMilli(), ctx.Height(), told))
	ctx.Set("runs", append(ctx.Get("runs"), handler[0]))
	order, addressed := strings.CutPrefix(string(payload), handler+" ")
	if !addressed {
		return nil
	}
	request := contract.Request{To: other, Lane: 7}
	switch order {
	case "refuse":
		return errors.New(strings.Repeat("né", 200))
	case "wait":
		return contract.ErrNotReady
	case "panic":
		panic(&request)
	case "overrun":
		_ = payload[len(payload)]
	case "flood":
		ctx.Set("flood", make([]byte, 4<<20))
	case "forget":
		ctx.Delete("runs")
	case "spam":
		for range 64 {
			_, _ = ctx.Send(request) // the last one's error is the answer
		}
	case "stray":
		request.To.Ledger = "nowhere"
	case "misname":
		request.To.Service = "Not A Name"
	}
	_, err = ctx.Send(request)
	return err
}
