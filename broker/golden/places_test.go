package golden_test

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/txn"
)

// completing is a clerk whose invocations each complete the call from a/app with the index in their payload.
func completing() contract.Contract {
	handlers := clerk()
	handlers.Invoke = func(ctx contract.Context, in contract.Invocation) error {
		index, _ := strconv.ParseUint(string(in.Payload), 10, 64)
		pair := contract.Pair{From: txn.AddressOf("a/app"), To: txn.AddressOf("b/app")}
		return ctx.Complete(contract.Completion{Pair: pair, Index: index})
	}
	return handlers
}

// fill has a make operations until it refuses one, and returns how many it took.
func (s *stage) fill(most int, op func() txn.Op) (saved int) {
	for ; saved < most && s.try(s.a, op()) == 1; saved++ {
		s.rounds(2)
	}
	return saved
}

func callbacksMakeLongCalls(w *world) {
	handlers := completing()
	handlers.Callback = func(ctx contract.Context, o contract.Outcome) error {
		return sendMany(ctx, 1, contract.Request{To: o.To, Long: true})
	}
	s := w.stage("ab", handlers).acquainted()
	saved := s.fill(40, func() txn.Op { return s.long("b/app", time.Hour) })
	s.is(saved, 30)
	for index := range saved {
		s.do(s.b, s.op(txn.Invoke, fmt.Sprint(index+1)))
	}
	s.rounds(4)
	s.is([]any{len(s.a.Outcomes()), routeOf(s.b, s.a).Deferred}, []int{30, 30})
}

// besideAStuckCallee has a make deals with b/other until it refuses one, and then a deal with b/app.
func (s *stage) besideAStuckCallee(most int, stuck func() txn.Op) {
	s.is(s.fill(most, stuck) < most, true)
	s.is(s.try(s.a, s.deal("", time.Minute, "b/app", "c/echo")), 1)
	s.rounds(5)
	s.is(s.ran(s.b, "Commit"), 1)
}

func largeLegsThatWait(w *world) {
	s, payload := w.stage("abcd", clerk()).acquainted(), "defer"+strings.Repeat(".", 100<<10)
	large := func() txn.Op { return s.deal(payload, time.Hour, "b/other", "d/echo") }
	s.besideAStuckCallee(48, large)
	s.jump(time.Hour)
	s.rounds(4)
	s.is(s.try(s.a, large()), 1)
}

// With nothing open, one Callback makes more than a callee's half of the route holds, or more than all of it.
func runsThatOutgrowLongWindows(w *world) {
	long := contract.Request{To: txn.AddressOf("b/app"), Long: true}
	deal := contract.Request{Legs: []contract.Leg{
		{To: long.To, Payload: make([]byte, 100_000)}, {To: txn.AddressOf("c/app")},
	}}
	play := func(count int, request contract.Request) (s *stage, err error) {
		handlers := clerk()
		handlers.Callback = func(ctx contract.Context, o contract.Outcome) error {
			if o.To.Service == "echo" {
				err = sendMany(ctx, count, request)
			}
			return nil
		}
		s = w.stage("abc", clerk()).acquainted()
		install(s.a, handlers)
		s.do(s.a, s.call("c/echo", ""))
		s.rounds(16)
		return s, err
	}
	s, err := play(6, deal)
	s.is([]any{err, s.ran(s.b, "Commit")}, "[<nil> 6]")
	s, err = play(11, deal)
	s.is(err, "too_many_sends")
	s.is(s.ran(s.b, "Commit"), 10)
	s, err = play(32, long)
	s.is([]any{err, routeOf(s.b, s.a).Deferred}, "[<nil> 32]")
	s, err = play(33, long)
	s.is(err, "too_many_sends")
}

func legsThatOutliveTheirDeals(w *world) {
	handlers := clerk()
	handlers.Abort = func(contract.Context, contract.Call) error { return errors.New("jammed") }
	s := w.stage("abc", handlers).acquainted()
	refused := func() txn.Op { return s.deal("", time.Hour, "b/other", "c/absent") }
	s.besideAStuckCallee(70, refused)
	install(s.b, clerk())
	s.rounds(3)
	s.is(s.try(s.a, refused()), 1)
}

// Of 400 calls with one deadline, all but three are completed before it, in a scattered order.
func gapsInACalendar(w *world) {
	s := w.stage("ab", completing()).acquainted()
	s.do(s.a, times(400, func() txn.Op { return s.long("b/app", time.Minute) })...)
	s.rounds(1)
	var completions []txn.Op
	for i := range 397 {
		completions = append(completions, s.op(txn.Invoke, fmt.Sprint(1+i*133%400)))
	}
	s.is(s.try(s.b, completions...), 397)
	s.b.Env.Steps = 40
	s.jump(time.Minute)
	s.rounds(1)
	s.is([]any{s.ran(s.b, "Abandon") == 3, s.b.View().AlarmMs() == 0}, "[true true]")
	for key := range s.b.State {
		if isOfCalendar := strings.ContainsAny(key[:1], "3BGz"); isOfCalendar {
			s.Errorf("the record %q is left", key)
		}
	}
}

// Behind an earlier deadline, one second is emptied and used again by one call after another.
func aSecondThatIsOftenEmptied(w *world) {
	s := w.stage("ab", completing()).acquainted()
	s.do(s.a, s.long("b/app", time.Hour/2), s.long("b/app", 2*time.Hour))
	closing := s.a.Env.Time.Add(time.Hour)
	for index := range 30 {
		s.do(s.a, s.long("b/app", closing.Sub(s.a.Env.Time)))
		s.rounds(1)
		s.is(s.try(s.b, s.op(txn.Invoke, fmt.Sprint(3+index))), 1)
	}
	s.b.Env.Steps = 40
	s.jump(2 * time.Hour)
	s.rounds(1)
	s.is(s.ran(s.b, "Abandon"), 2)
}

// The source's clock gives a long call and a deal their deadlines in a hundred years.
func farDeadlines(w *world) {
	s := w.stage("abc", clerk()).acquainted()
	s.a.Env.Time = s.a.Env.Time.AddDate(100, 0, 0)
	s.do(s.a, s.long("b/app", time.Minute), s.deal("", time.Minute, "b/app", "c/app"))
	s.rounds(2)
	s.jump(8 * 24 * time.Hour)
	s.rounds(1, s.b)
	s.is([]int{s.ran(s.b, "Prepare"), s.ran(s.b, "Abandon")}, []int{0, 1})

	s = w.stage("abc", clerk()).acquainted()
	s.a.Env.Time = s.a.Env.Time.Add(14 * time.Hour)
	s.do(s.a, s.deal("", 7*24*time.Hour, "b/app", "c/app"))
	s.rounds(5)
	s.is(reasons(s.a), "[executed]")
}

// An Execute finds no long place, in a block whose receipt has had the callee's share read.
func fullLongWindowIsNotBusy(w *world) {
	s, forwarding := w.stage("ab", clerk()).acquainted(), clerk()
	forwarding.Execute = func(ctx contract.Context, call contract.Call) ([]byte, error) {
		return nil, sendMany(ctx, 16, contract.Request{To: call.From, Long: true})
	}
	install(s.b, forwarding)
	for range 3 {
		s.step(s.a, append(s.b.Pending(s.a), s.a.Sign("gateway", s.call("b/app", "")))...)
		s.step(s.b, s.a.Pending(s.b)...)
	}
	s.rounds(2)
	s.is(reasons(s.a), "[executed executed]")
}
