package golden_test

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
	"tidewater.example/ferry/internal/wire/txn"
)

// install restarts a ledger with other handlers.
func install(l *brokertest.Ledger, handlers contract.Contract) {
	l.Broker = broker.New(broker.Config{
		Network: brokertest.Network, Ledger: l.Name, Contracts: servicesOf(handlers), Verifier: brokertest.Verifiers(),
	})
}

// waives reports whether the ledger takes a waiver for a call from a, or for a timer of a.
func (s *stage) waives(l *brokertest.Ledger, index uint64, leg bool) bool {
	s.change(l, registry.Change{Waive: &registry.Waiver{From: "app", Peer: "a", To: "app", Index: index, Leg: leg}})
	return last(l).Results[0].Code == event.Done
}

// orderSkip has the ledger's next blocks skip a handler of the first call from a/app.
func orderSkip(l *brokertest.Ledger, handler string) {
	pair := contract.Pair{From: txn.AddressOf("a/app"), To: txn.AddressOf(l.Name + "/app")}
	order := skip.Order{Height: l.Env.Height, Call: skip.Call{Handler: handler, Pair: pair, Index: 1}}
	target := txn.Target{Network: brokertest.Network, Ledger: l.Name}
	l.Env.Orders = skip.Encode(order.Sign(target, brokertest.Key("admin")))
}

func (s *stage) lastVerdict(l *brokertest.Ledger) (found event.Verdict) {
	for _, block := range l.Blocks {
		for verdict, err := range event.Verdicts(block.Events.Verdicts) {
			s.is(err, nil)
			found = verdict
		}
	}
	return found
}

// A contract that writes as it defers or prepares lacks each of the handlers that could follow.
func effectsWithNoHandler(w *world) {
	for _, leaveOut := range []func(*contract.Contract){
		func(c *contract.Contract) { c.Abandon, c.Abort = nil, nil },
		func(c *contract.Contract) { c.Abandon, c.Commit = nil, nil },
	} {
		handlers := clerk()
		leaveOut(&handlers)
		s := w.stage("abc", handlers).acquainted()
		s.do(s.a, s.long("b/app", 3*time.Second), s.deal("", time.Minute, "b/app", "c/echo"))
		s.rounds(7)
		s.is(len(s.a.Outcomes()), 2)
		s.is([]int{s.ran(s.b, "Execute"), s.ran(s.b, "Prepare")}, []int{0, 0})
		s.is(string(s.a.Outcomes()[0].Result), "missing_handler")
	}
}

func noEffectsAndNoHandler(w *world) {
	s := w.stage("abc", contract.Contract{
		Execute: func(ctx contract.Context, _ contract.Call) ([]byte, error) { return nil, ctx.Defer() },
		Prepare: func(contract.Context, contract.Call) error { return nil },
	}).acquainted()
	s.do(s.a, s.long("b/app", 6*time.Second), s.deal("", time.Minute, "b/app", "c/absent"),
		s.deal("", time.Minute, "b/app", "c/app"))
	s.rounds(10)
	s.is(reasons(s.a), []contract.Reason{contract.UnknownService, contract.Executed, contract.Expired})
	s.is(routeOf(s.b, s.a).Deferred, 0)
}

func contractIsAway(w *world) {
	s := w.stage("abc", clerk()).acquainted()
	s.do(s.a, s.long("b/app", 3*time.Second), s.deal("", time.Minute, "b/app", "c/app"),
		s.deal("", time.Minute, "b/app", "c/absent"))
	s.rounds(1)
	s.do(s.b, s.op(txn.Invoke, ""))
	install(s.b, contract.Contract{})
	s.rounds(6)
	s.is([]any{routeOf(s.b, s.a).Overdue, len(s.b.View().Reports())}, []int{3, 1})
	install(s.b, clerk())
	s.rounds(4)
	for _, handler := range []string{"Commit", "Abort", "Abandon", "Timer"} {
		s.is(s.ran(s.b, handler), 1)
	}
	s.is([]any{routeOf(s.b, s.a).Deferred, len(s.b.View().Reports()), s.b.View().AlarmMs()}, []int{0, 0, 0})
}

// Of four timers that fail, one is waived and one finds that its call has ended.
func failingTimers(w *world) {
	handlers := clerk()
	handlers.Timer = func(_ contract.Context, timer contract.Timer) error {
		switch string(timer.Payload) {
		case "panic":
			panic("broken")
		case "late":
			return fmt.Errorf("too late: %w", contract.ErrNotPending)
		}
		return errors.New("closed")
	}
	s := w.stage("ab", handlers)
	s.do(s.a, s.op(txn.Invoke, ""), s.op(txn.Invoke, "panic"), s.op(txn.Invoke, ""), s.op(txn.Invoke, "late"))
	s.rounds(3)
	report := fmt.Sprint(s.a.View().Reports())
	s.is(strings.Contains(report, "closed; `ferry admin waive a/app a/app 3`"), true)
	s.is(s.waives(s.a, 3, false), true)
	s.is(s.waives(s.a, 3, false), false)
	s.jump(time.Hour)
	s.rounds(1)
	s.is(s.a.View().AlarmMs(), s.a.Env.Time.Add(time.Minute).UnixMilli())
	install(s.a, clerk())
	s.jump(time.Minute)
	s.rounds(1)
	s.is(s.ran(s.a, "Timer"), 2)
	s.is([]any{len(s.a.View().Reports()), s.a.View().AlarmMs()}, []int{0, 0})
}

// abandoning has one pending call, and an Abandon that returns an error.
func abandoning(w *world, timeout time.Duration, answer error) (s *stage, cancel txn.Op) {
	handlers := clerk()
	handlers.Abandon = func(contract.Context, contract.Outcome) error { return answer }
	s = w.stage("ab", handlers).acquainted()
	call := s.long("b/app", timeout)
	s.is(s.try(s.a, call), 1)
	s.rounds(1)
	return s, about(txn.Cancel, call)
}

func abandonIsNotReady(w *world) {
	s, _ := abandoning(w, time.Second, contract.ErrNotReady)
	s.rounds(4)
	s.is(routeOf(s.b, s.a).Overdue, 1)
	install(s.b, clerk())
	s.rounds(2)
	s.is(reasons(s.a), "[expired]")

	s, cancel := abandoning(w, time.Hour, contract.ErrNotReady)
	s.do(s.a, cancel)
	s.rounds(3)
	install(s.b, clerk())
	s.rounds(2)
	s.is(reasons(s.a), "[cancelled]")
}

func cancelOfAnOverdueCall(w *world) {
	for _, skipped := range []bool{false, true} {
		s, cancel := abandoning(w, 2*time.Second, errors.New("shipped"))
		s.is(s.waives(s.b, 1, true), false)
		if skipped {
			orderSkip(s.b, "Abandon")
		}
		s.rounds(4)
		s.b.Env.Orders = nil
		install(s.b, clerk())
		s.do(s.a, cancel)
		s.rounds(3)
		s.is(s.ran(s.b, "Abandon"), 0)
		s.is(s.waives(s.b, 1, true), true)
		s.rounds(1)
		s.is(reasons(s.a), "[expired]")
		s.is(string(s.lastVerdict(s.b).Result), "waived")
	}
}

func cancelThatIsRefused(w *world) {
	s, cancel := abandoning(w, time.Minute, errors.New("shipped"))
	s.do(s.a, cancel)
	s.rounds(3)
	s.is(routeOf(s.b, s.a).Deferred, 1)
	s.is(s.a.View().Owed("b").Pressing > 0, false)
}

func abandonSkippedAtACancel(w *world) {
	s, cancel := abandoning(w, time.Minute, nil)
	orderSkip(s.b, "Abandon")
	s.do(s.a, cancel)
	s.rounds(2)
	s.b.Env.Orders = nil
	s.jump(time.Minute)
	s.rounds(2)
	s.is(reasons(s.a), "[]")

	s, _ = abandoning(w, time.Second, errors.New("shipped"))
	s.rounds(3)
	s.is(s.waives(s.b, 1, true), true)
	s.is(s.waives(s.a, 1, false), false)
	s.is(last(s.a).Results[0].Detail, `"app" has no timer 1 that has failed`)
}

// The Commit of b is waived, that of c is skipped, and that of d succeeds.
func commitsGivenUp(w *world) {
	s, jammed := w.stage("abcd", clerk()).acquainted(), clerk()
	jammed.Commit = func(contract.Context, contract.Call) error { return errors.New("jammed") }
	install(s.b, jammed)
	orderSkip(s.all[2], "Commit")
	s.do(s.a, s.deal("", time.Minute, "b/app", "c/app", "d/app"))
	s.rounds(4)
	s.is(s.waives(s.b, 1, true), true)
	s.rounds(2)
	for i, mark := range []string{"waived", "waived", ""} {
		verdict := s.lastVerdict(s.all[1+i])
		s.is(verdict.Reason, contract.Executed)
		s.is(string(verdict.Result), mark)
	}
}

func orderWithNoMark(w *world) {
	s := w.stage("ab", clerk())
	orderSkip(s.a, "Timer")
	s.do(s.a, s.op(txn.Invoke, ""))
	s.rounds(6)
	s.is(s.ran(s.a, "Timer"), 1)
}
