package broker_test

import (
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// deferredBehindAHold has call 2 pending, on a pair that the Callback of call 1 holds. end executes call 2.
func deferredBehindAHold(t *testing.T) (f *fixture, key string, end func()) {
	f = deferring(t, brokertest.Terms())
	calls := append(f.calls(0, "ok"), f.long(1)...)
	f.a.Do(calls...)
	f.failing = true
	pair := route.Pair{From: "app", To: "app"}
	f.a.Step(f.b.Forge(f.a,
		route.Message{Kind: route.Receipt, Pair: pair, Index: 1, Reason: contract.Executed, Body: []byte("held")},
		route.Message{Kind: route.Receipt, Pair: pair, Index: 2, Reason: contract.Pending}))
	return f, calls[1].Key, func() {
		f.a.Step(f.b.Forge(f.a, route.Message{Kind: route.Ending, Pair: pair, Index: 2, Reason: contract.Executed}))
		f.runs(f.a, "pay2")
	}
}

func TestL4ACallThatEndsBeforeItsPairsTurnIsShownSettled(t *testing.T) {
	f, key, end := deferredBehindAHold(t)
	end()
	settledAt := f.a.Env.Height
	status := f.a.View().LookupKey("app", key)
	f.equal([]any{status.Stage, status.SettledHeight, status.Verdict == ferryv1.Verdict_VERDICT_ROLLED_BACK},
		[]any{ferryv1.Stage_STAGE_SETTLED, settledAt, false})
}

func TestR6ADeferredCallCannotBeWaivedByItsPlaceOnAHeldPair(t *testing.T) {
	f, _, end := deferredBehindAHold(t)
	waiver := registry.Change{Waive: &registry.Waiver{From: "app", Peer: "b", To: "app", Index: 2}}
	f.equal(f.a.Admin(waiver).Code, event.Rejected)
	end()
	f.equal(f.a.Admin(waiver).Code, event.Rejected)
}
