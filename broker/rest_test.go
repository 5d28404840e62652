package broker_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/skip"
)

// everyKindOfRun gives each ledger of a history the rests, and returns the runs that it made with them and after them.
func everyKindOfRun(t *testing.T, history string, rests []broker.Rest) (during, after []skip.Call) {
	var ledgers []*brokertest.Ledger
	var act, goOn func()
	switch history {
	case "deals":
		f := newDealing(t, brokertest.Terms(), 2)
		ledgers, goOn = f.all, func() { f.rounds(12, f.all...) }
		act = func() { f.source.Do(f.deal("ok", "ok"), f.deal("ok", "refuse")) }
	case "long calls":
		f := deferring(t, brokertest.Terms())
		ledgers, goOn = []*brokertest.Ledger{f.a, f.b}, func() {
			for range 3 {
				f.roundTrip()
				f.advance(time.Hour)
			}
		}
		act = func() { f.a.Do(f.long(1)...); f.b.Do(f.invocation("after 1")) }
	default:
		f := newFixture(t, brokertest.Terms())
		ledgers, goOn = []*brokertest.Ledger{f.a, f.b}, func() { f.roundTrip(); f.roundTrip() }
		act = func() { f.a.Do(slices.Concat(f.calls(0, "ok", "refuse"), f.calls(1, "ok"))...) }
	}
	seen := new(seenRuns)
	play := func(rests []broker.Rest, steps ...func()) (calls []skip.Call) {
		for _, l := range ledgers {
			l.Broker.Watch(seen)
			isAnothers := func(r broker.Rest) bool { return r.Ledger() != l.Name }
			l.Env.Rests = slices.DeleteFunc(slices.Clone(rests), isAnothers)
		}
		for _, step := range steps {
			step()
		}
		for _, run := range *seen {
			calls = append(calls, run.Call())
		}
		*seen = nil
		return calls
	}
	return play(rests, act, goOn), play(nil, goOn)
}

func TestR23NoBlockReachesARunThatRestsAndTheRunComesAfterwards(t *testing.T) {
	met := map[string]bool{}
	for _, history := range []string{"calls", "long calls", "deals"} {
		all, _ := everyKindOfRun(t, history, nil)
		for _, call := range all {
			for _, ofPeer := range []bool{false, true} {
				met[call.Handler] = true
				rest := broker.Rest{Call: call, OfPeer: ofPeer}
				during, after := everyKindOfRun(t, history, []broker.Rest{rest})
				if at := slices.IndexFunc(during, func(run skip.Call) bool {
					return run.Ledger() == call.Ledger() && rest.Covers(run)
				}); at >= 0 || !rest.Covers(call) {
					t.Errorf("while %v rested, these ran: %v", call, during)
				}
				// An app's call is refused, and a wait may outlast a deadline.
				if history == "calls" && !call.ByKey() && !slices.Contains(after, call) {
					t.Errorf("%v did not run after its rest, but only %v", call, after)
				}
			}
		}
	}
	if len(met) != 11 {
		t.Errorf("the histories have only %v", met)
	}
}

func TestR23ARestLeavesTheServicesOtherPairsAlone(t *testing.T) {
	for handler, want := range map[string][2]string{
		"Send":     {"lock1 pay1", "run1"},
		"Execute":  {"lock1 lock1 pay1", "run1"},
		"Callback": {"lock1 lock1 pay1", "run1 run1"},
	} {
		t.Run(handler, func(t *testing.T) {
			f := newFixture(t, brokertest.Terms())
			rest := broker.Rest{Call: skip.Call{Handler: handler, Pair: appToApp}}
			own := map[string]*brokertest.Ledger{"a": f.a, "b": f.b}[rest.Ledger()]
			own.Env.Rests = []broker.Rest{rest}
			results := f.a.Do(append(f.calls(0, "ok"), f.calls(1, "ok")...)...)
			f.equal(results[0].Code == event.Full, handler == "Send")
			f.roundTrip()
			f.runs(f.a, want[0])
			f.runs(f.b, want[1])
		})
	}
}

func TestR23AnAbandonThatRestsHoldsUpNoTimerOrCall(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.b.Env.Rests = []broker.Rest{{Call: skip.Call{Handler: "Abandon", Pair: appToApp, Index: 1}}}
	f.a.Do(f.long(1)...)
	f.roundTrip()
	f.b.Do(f.invocation("after 7200"))
	f.advance(3 * time.Hour)
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	f.runs(f.b, "early:false@32")
	f.reasons(contract.Executed)
	f.b.Env.Rests = nil
	f.b.Step()
	f.runs(f.b, "early:false@32 undo1")
}

func TestR17ARestChangesNothingUnderRules7(t *testing.T) {
	f := newFixtureUnder(t, brokertest.Terms(), broker.RestRules-1)
	f.b.Env.Rests = []broker.Rest{{Call: skip.Call{Handler: "Execute", Pair: appToApp}}}
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	f.runs(f.b, "run1")
}

func TestR8APairThatRestsIsNoBacklogOfItsCallee(t *testing.T) {
	f := acquainted(t, brokertest.Terms())
	f.b.Env.Rests = []broker.Rest{{Call: skip.Call{Handler: "Execute", Pair: appToApp}}}
	f.a.Do(append(f.calls(0, many("ok", 100)...), f.calls(1, many("ok", 30)...)...)...)
	f.equal(f.backlogs(), []event.Queue{{Passed: 30}})
}
