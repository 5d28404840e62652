package broker_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

var appToApp = contract.Pair{
	From: contract.Address{Ledger: "a", Service: "app"}, To: contract.Address{Ledger: "b", Service: "app"},
}

// deferring has an app that defers every long call. It is invoked with "end INDEX" or "after SECONDS". While stalling
// is set its Abandon and Timer are not ready, and while failing is, the Callback of a completed call fails.
func deferring(t *testing.T, terms registry.Terms) *fixture {
	f := &fixture{T: t}
	unless := func(ctx contract.Context, fails bool, what string, index uint64) error {
		if note(ctx, what, index); fails {
			return contract.ErrNotReady
		}
		return nil
	}
	services := map[string]contract.Contract{"app": {
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if err := ctx.Defer(); call.Long == errors.Is(err, contract.ErrNotLong) {
				panic(err)
			}
			return nil, nil
		},
		Invoke: func(ctx contract.Context, in contract.Invocation) error {
			var verb string
			var number uint64
			if _, err := fmt.Sscan(string(in.Payload), &verb, &number); err != nil {
				return err
			} else if verb == "after" {
				return ctx.After(time.Duration(number)*time.Second, []byte{byte(number)})
			}
			return ctx.Complete(contract.Completion{Pair: appToApp, Index: number, Result: []byte("late")})
		},
		Abandon: func(ctx contract.Context, o contract.Outcome) error {
			return unless(ctx, f.stalling, "undo", o.Index)
		},
		Timer: func(ctx contract.Context, timer contract.Timer) error {
			what := fmt.Sprint("early:", ctx.Now().Before(timer.Due), "@")
			return unless(ctx, f.stalling, what, uint64(timer.Payload[0]))
		},
		Callback: func(ctx contract.Context, o contract.Outcome) error {
			return unless(ctx, f.failing && len(o.Result) > 0, "pay", o.Index)
		},
		Rollback: func(ctx contract.Context, o contract.Outcome) error { return unless(ctx, false, "refund", o.Index) },
		Query:    func(state contract.Reader, _ []byte) ([]byte, error) { return state.Get("runs"), nil },
	}}
	both := brokertest.New(t, terms, brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services})
	f.a, f.b = both[0], both[1]
	f.codes(f.a.Do(f.long(1)...), event.Unsupported)
	f.roundTrip()
	return f
}

func (f *fixture) long(count int) []txn.Op {
	ops := f.calls(0, many("x", count)...)
	for i := range ops {
		ops[i].Long, ops[i].Timeout = true, time.Hour
	}
	return ops
}

func (f *fixture) invocation(payload string) txn.Op {
	f.keys++
	return txn.Op{Kind: txn.Invoke, Service: "app", Key: fmt.Sprint("k", f.keys), Body: []byte(payload)}
}

func (f *fixture) advance(d time.Duration) {
	f.a.Env.Time, f.b.Env.Time = f.a.Env.Time.Add(d), f.b.Env.Time.Add(d)
}

func TestL1APeerThatHasNamedNoFeaturesGetsNoLongCall(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.codes(f.a.Do(f.long(1)...), event.Unsupported)
	f.advance(20 * time.Second)
	refusal := f.a.Do(f.long(1)...)[0]
	f.equal([]any{refusal.Code, refusal.RetryAfter > 0, f.pair(f.a, 0).Outbound},
		[]any{event.Unsupported, true, uint64(0)})
	f.advance(time.Minute)
	f.equal(f.a.Do(f.long(1)...)[0].RetryAfter > 0, true)
	f.roundTrip()
	f.codes(f.a.Do(f.long(1)...), event.Saved)
}

func TestL1PendingCallsFillOnlyTheirOwnWindow(t *testing.T) {
	f := deferring(t, smallWindows())
	for range 3 {
		f.codes(f.a.Do(f.long(2)...), event.Saved, event.Saved)
		f.roundTrip()
	}
	f.codes(f.a.Do(append(f.long(1), f.calls(0, "ok")...)...), event.Full, event.Saved)
	f.b.Do(f.invocation("end 4"))
	f.equal(f.b.View().Owed("a").Calls, uint64(1))
	f.roundTrip()
	f.b.Receive(f.a)
	f.equal(f.b.View().Owed("a").Calls+f.a.View().Owed("b").Calls, uint64(0))
	f.runs(f.a, "pay4 pay7")
	listed, next := f.b.View().Pending("app", 2)
	f.equal([]any{len(listed), listed[0].Index, listed[1].Index, next}, []any{3, uint64(3), uint64(5), uint64(0)})
	f.equal([]any{f.a.View().Routes()[0].Pending, f.b.View().Routes()[0].Deferred, f.a.View().Due(), f.b.View().Due()},
		[]any{uint64(5), uint64(5), false, false})
	f.codes(f.a.Do(f.long(1)...), event.Saved)
}

func TestL2AWorkerIsBehindUntilItHasAppliedAnEnding(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	call := f.long(1)[0]
	call.Peer.Service = broker.Worker
	f.a.Do(call)
	f.roundTrip()
	op := txn.Op{Kind: txn.Vote, Long: true, Service: broker.Worker, Peer: appToApp.From, Index: 1, Accept: true}
	op.Round = f.b.View().Baton(broker.Worker).Begin(2).Round(0)
	f.b.Do(op)
	f.b.Do(txn.Op{Kind: txn.Applied, Service: broker.Worker, Index: f.b.Env.Height + 1, Accept: true})
	f.equal(len(f.b.View().Unapplied()), 0)
	op.Kind, op.Long = txn.Complete, false
	f.codes(f.b.Do(op, op), event.Done, event.TooLate)
	f.equal(len(f.b.View().Unapplied()), 1)
}

func TestL3ACallStaysPendingIfItsAbandonFails(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	calls := f.long(2)
	calls[1].Timeout *= 3
	f.a.Do(calls...)
	f.roundTrip()
	f.stalling = true
	f.codes(f.a.Do(txn.Op{Kind: txn.Cancel, Service: "app", Key: calls[1].Key}), event.Done)
	f.advance(2 * time.Hour)
	f.roundTrip()
	f.reasons()
	f.equal(f.b.View().Routes()[0].Overdue, uint64(1))

	f.stalling = false
	f.advance(2 * time.Hour)
	f.codes(f.b.Do(f.invocation("end 1"), f.invocation("end 1")), event.Done, event.Declined)
	f.roundTrip()
	f.reasons(contract.Executed, contract.Expired)
	f.runs(f.b, "undo2")
	f.equal(f.b.View().Routes()[0].Overdue, uint64(0))
}

func TestL1AnEndingPassesASuspension(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.a.Do(f.long(1)...)
	f.roundTrip()
	for l, name := range map[*brokertest.Ledger]string{f.a: "b", f.b: "a"} {
		peer := *l.View().Registry().Peer(name)
		peer.Suspended = true
		f.admin(l, registry.Change{SetPeer: &peer})
	}
	f.b.Do(f.invocation("end 1"))
	f.roundTrip()
	f.runs(f.a, "pay1")
}

func TestL4AFailingCallbackOfALongCallHoldsNoOrdinaryOne(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	call := f.long(1)[0]
	f.a.Do(call)
	f.b.Receive(f.a)
	f.b.Do(f.invocation("end 1"))
	f.failing = true
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	f.runs(f.a, "pay2")
	held, _ := f.a.View().Held("app", 10)
	f.equal([]any{len(held), held[0].HeldIndex, f.a.View().LookupKey("app", call.Key).Stage},
		[]any{1, uint64(1), ferryv1.Stage_STAGE_DECIDED})

	f.admin(f.a, registry.Change{Waive: &registry.Waiver{From: "app", Peer: "b", To: "app", Index: 1}})
	f.equal([]any{f.a.Outcomes()[1].Waived, f.a.View().LookupKey("app", call.Key).SettledHeight},
		[]any{true, f.a.Env.Height})
	for key := range f.a.State {
		f.equal(key[0] == 'U', false)
	}
}

func TestL4ALyingDestinationEndsACallOnlyOnce(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.a.Do(append(f.long(1), f.calls(0, "ok")...)...)
	said := func(kind route.Kind, index uint64, reason contract.Reason) route.Message {
		return route.Message{Kind: kind, Pair: route.Pair{From: "app", To: "app"}, Index: index, Reason: reason}
	}
	f.a.Step(f.b.Forge(f.a,
		said(route.Ending, 1, contract.Refused), said(route.Receipt, 1, contract.Pending),
		said(route.Receipt, 2, contract.Pending), said(route.Ending, 2, contract.Executed),
		said(route.Ending, 1, contract.Executed), said(route.Ending, 1, contract.Refused)))
	f.runs(f.a, "pay1 refund2")
}

func TestL5AKeyInvokesOnceUntilItIsForgotten(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	op := f.invocation("after 1")
	op.Key = txn.NewDatedKey(f.a.Env.Time)
	other, call := op, f.calls(0, "ok")[0]
	other.Body, call.Key = []byte("after 2"), op.Key
	f.codes(f.a.Do(op, op, other, call), event.Done, event.Known, event.Conflict, event.Saved)
	f.roundTrip()
	f.advance(2 * time.Hour)
	f.a.Do(f.calls(0, "ok")...)
	f.codes(f.a.Do(op), event.Forgotten)
	f.runs(f.a, "early:false@1 pay1")
}

func TestL5AWithdrawalBarsAnInvocationOrReportsItsSuccess(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	early, late := f.invocation("after 1"), f.invocation("after 2")
	withdrawal := func(of txn.Op) txn.Op { return txn.Op{Kind: txn.Withdraw, Service: of.Service, Key: of.Key} }
	f.codes(f.a.Do(early, withdrawal(early), withdrawal(late), early, late),
		event.Done, event.Done, event.Done, event.Known, event.Barred)
	f.equal(f.a.Lookup(early.Service, early.Key).InvokedHeight, f.a.Do(early)[0].SavedHeight)
	f.equal(f.a.Lookup(late.Service, late.Key).InvokedHeight, uint64(0))
}

func TestL6TimersFireOnceAndInOrder(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	var ops []txn.Op
	var want []string
	for i := range 200 {
		ops = append(ops, f.invocation(fmt.Sprint("after ", 1+i*77%200)))
		want = append(want, fmt.Sprint("early:false@", 1+i))
	}
	f.a.Do(ops...)
	f.equal([]any{f.a.View().Due(), f.a.View().AlarmMs()}, []any{false, f.a.Env.Time.UnixMilli() + 1000})
	f.a.Env.Steps = 40
	for f.a.View().AlarmMs() != 0 {
		f.advance(6 * time.Second)
		f.equal(f.a.Step().Stats.Steps <= 10, true)
	}
	f.runs(f.a, strings.Join(want, " "))
}

func TestL6ATimerThatIsNotReadyWaitsUnlessItIsSkipped(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.stalling = true
	seen := watch(f.a)
	f.a.Do(f.invocation("after 0"), f.invocation("after 1"))
	f.a.Step()
	f.runs(f.a, "")
	f.a.Env.Orders = signed(seen.order("Timer", 1), "a", "admin")
	f.stalling = false
	f.a.Step()
	f.a.Step()
	f.runs(f.a, "early:false@1")
	f.equal(f.a.View().AlarmMs(), int64(0))
}

func TestL4APairIsOpenUntilItsLongCallsHaveTheirOutcomes(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	firstOpen := func() (indices []uint64) {
		open, _ := f.a.View().Unsettled("app", 0)
		for _, pair := range open {
			indices = append(indices, pair.FirstPending)
		}
		return indices
	}
	f.a.Do(f.long(3)...)
	f.roundTrip()
	f.failing = true
	f.b.Do(f.invocation("end 3"), f.invocation("end 1"), f.invocation("end 2"))
	f.roundTrip()
	f.equal(firstOpen(), []uint64{1})
	f.failing = false
	f.pass(time.Minute)
	f.equal(firstOpen(), []uint64(nil))
}
