package golden_test

import (
	"fmt"
	"slices"
	"strings"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// The source's terms are in the last segment of its block, so the leg comes before b knows what the source reads.
func firstDeal(w *world) {
	s := w.stage("abc", clerk())
	c := s.all[2]
	s.do(c, s.long("a/app", time.Minute), s.long("b/app", time.Minute))
	s.rounds(3)
	s.do(s.b, s.long("a/app", time.Minute))
	large := times(3, func() txn.Op { return s.call("b/app", strings.Repeat(".", 200<<10)) })
	ops := append([]txn.Op{s.deal("", time.Minute, "b/app", "c/app")}, large...)
	s.step(s.a, append(s.b.Pending(s.a), s.a.Sign("gateway", ops...))...)
	s.step(s.b, s.a.Pending(s.b)[0])
	s.rounds(6)
	s.is([]int{s.ran(s.b, "Prepare"), s.ran(s.b, "Commit")}, []int{1, 1})
}

// The deadline has passed, by the clock of a leg or of the source, and its appointment has yet to be kept.
func preparedTooLate(w *world) {
	for late := range 2 {
		s := w.stage("abc", completing()).acquainted()
		s.do(s.a, s.deal("defer", time.Minute, "b/app", "c/echo"))
		s.rounds(2)
		s.all[late].Env.Time = s.all[late].Env.Time.Add(time.Minute)
		s.do(s.b, s.op(txn.Invoke, "1"))
		s.rounds(5)
		s.is(reasons(s.a), "[expired]")
	}
}

func largestDeals(w *world) {
	handlers, half := clerk(), strings.Repeat(".", 128<<10)
	handlers.Invoke = func(ctx contract.Context, in contract.Invocation) error {
		return sendMany(ctx, 1, contract.Request{Legs: []contract.Leg{
			{To: txn.AddressOf("b/app"), Payload: []byte(half)},
			{To: txn.AddressOf("c/app"), Payload: append([]byte(half), in.Payload...)},
		}})
	}
	s := w.stage("abc", handlers).acquainted()
	s.is(s.try(s.a, s.op(txn.Invoke, ""), s.op(txn.Invoke, "1")), 1)
	s.is(last(s.a).Results[1].Detail, "payload_too_large")
	lopsided := s.long("", time.Minute)
	lopsided.SetLegs([]contract.Leg{
		{To: txn.AddressOf("b/app"), Payload: []byte(half + half)}, {To: txn.AddressOf("c/app")},
	})
	s.step(s.a, s.a.Sign("gateway", s.deal(half, time.Minute, "b/app", "c/app"), lopsided))
	s.step(s.a, s.a.Sign("gateway", s.deal(half+"1", time.Minute, "b/app", "c/app")))
	s.rounds(5)
	s.is(reasons(s.a), "[executed executed executed]")
	s.is(routeOf(s.b, s.a).Frozen, "")
}

func countersOfPendingCalls(w *world) {
	s := w.stage("abc", clerk()).acquainted()
	rollbacks := func(callee *brokertest.Ledger) (counters []uint64) {
		for _, l := range []*brokertest.Ledger{s.a, callee} {
			status, err := l.View().Pair(&ferryv1.Pair{From: "a/app", To: callee.Name + "/app"})
			s.is(err, nil)
			counters = append(counters, status.GetRollback())
		}
		return counters
	}
	s.do(s.a, s.deal("defer", 8*time.Second, "b/app", "c/app"), s.long("b/app", 3*time.Second))
	s.rounds(12)
	s.is([]any{rollbacks(s.b), rollbacks(s.all[2])}, "[[2 2] [1 1]]")
}

func silentStranger(w *world) {
	s := w.stage("ab", clerk())
	s.do(s.a, s.long("b/app", time.Minute))
	s.jump(20 * time.Second)
	s.do(s.a, s.long("b/app", time.Minute))
	s.is(last(s.a).Results[0].RetryAfter > 0, true)
}

// The first attempt comes while a leg's ledger is suspended, so that one is not greeted.
func strangerThatWasSuspended(w *world) {
	s := w.stage("abc", clerk())
	peer := *s.a.View().Registry().Peer("b")
	for _, peer.Suspended = range []bool{true, false} {
		s.change(s.a, registry.Change{SetPeer: &peer})
		s.is(s.try(s.a, s.deal("", time.Minute, "b/app", "c/app")), 0)
		s.rounds(2)
	}
	s.is(s.try(s.a, s.deal("", time.Minute, "b/app", "c/app")), 1)
}

// strayLegs has d give b 300 legs that name c, and fall silent until b asks c about them.
func strayLegs(w *world) (s *stage, c *brokertest.Ledger) {
	s = w.stage("abcd", clerk()).acquainted()
	c, d := s.all[2], s.all[3]
	for _, ends := range [][2]*brokertest.Ledger{{s.b, d}, {d, s.b}, {d, c}} {
		peer := *ends[0].View().Registry().Peer(ends[1].Name)
		peer.Send, peer.Accept = brokertest.Terms(), brokertest.Terms()
		s.change(ends[0], registry.Change{SetPeer: &peer})
	}
	s.is(s.try(d, times(300, func() txn.Op { return s.deal("", time.Minute, "b/echo", "c/echo") })...), 300)
	s.rounds(1, s.b, d)
	s.jump(2 * time.Minute)
	s.rounds(1, s.b)
	return s, c
}

func questionsBeforeAVote(w *world) {
	s, c := strayLegs(w)
	s.do(c, s.deal("", time.Minute, "a/app", "b/app"))
	s.rounds(10, s.a, s.b, c)
	s.is(s.ran(c, "Callback"), 1)
}

func questionsBeforeAReceipt(w *world) {
	s, c := strayLegs(w)
	s.do(c, s.call("b/app", ""))
	s.step(s.b, c.Pending(s.b)...)
	s.is(s.ran(s.b, "Execute"), 1)
}

// A peer's deliveries have nothing but rotations.
func floodOfRotations(w *world) {
	s := w.stage("ab", clerk())
	for i := range 30 {
		keys, root := brokertest.Validators(fmt.Sprint(i))
		s.a.Keys = append(s.a.Keys, keys...)
		s.change(s.a, registry.Change{Rotate: &root})
	}
	s.step(s.b, s.a.Pending(s.b)...)
	s.is(routeOf(s.b, s.a).Cursor, 11)
	s.rounds(10)
	s.is([]any{routeOf(s.b, s.a).Cursor, routeOf(s.b, s.a).Frozen}, []any{30, ""})
}

func roomOnALowDisk(w *world) {
	s := w.stage("ab", clerk()).acquainted()
	s.b.Env.Proposal.DiskLow = true
	for range 4 {
		s.do(s.a, times(3, func() txn.Op { return s.call("b/worker", strings.Repeat(".", 100<<10)) })...)
		s.rounds(2)
	}
	s.is(routeOf(s.b, s.a).Undecided, 3)
}

// The ledger c commits its leg, tells only the source, and is lost. The source settles with it before or after b has
// done so, and has aborted.
func goneLegDisagrees(w *world) {
	for _, sourceFirst := range []bool{true, false} {
		s := w.stage("abc", clerk()).acquainted()
		s.do(s.a, s.deal("", time.Minute, "b/app", "c/app"))
		s.rounds(2)
		s.step(s.a, s.all[2].Pending(s.a)...)
		committed := registry.Agreed{From: "app", To: "app", First: 1, Count: 1, Attested: true}
		if s.settleWithC(s.b); sourceFirst {
			s.settleWithC(s.a, committed)
		}
		s.jump(2 * time.Minute)
		if s.rounds(3, s.a, s.b); !sourceFirst {
			s.settleWithC(s.a, committed)
		}
		s.is([]int{s.ran(s.b, "Abort"), s.ran(s.all[2], "Commit")}, []int{1, 1})
		s.is(reasons(s.a), "[failed]")
	}
}

func (s *stage) settleWithC(l *brokertest.Ledger, calls ...registry.Agreed) {
	s.settleWith(l, "c", calls...)
}

func (s *stage) settleWith(l *brokertest.Ledger, gone string, calls ...registry.Agreed) {
	peer := *l.View().Registry().Peer(gone)
	peer.Suspended = true
	heard, _, _ := l.View().Receiver(gone)
	settlement := registry.Settlement{Peer: gone, Heard: heard.Cursor.Link, Calls: calls}
	settlement.Sign(brokertest.Network, l.Name, brokertest.Key("the admin of "+gone))
	s.change(l, registry.Change{SetPeer: &peer}, registry.Change{Settle: &settlement})
}

func twoLegsOutliveAThird(w *world) {
	s := w.stage("abcd", clerk()).acquainted()
	d := s.all[3]
	s.do(s.a, s.deal("", time.Minute, "b/app", "c/app", "d/app"))
	s.rounds(1)
	s.step(s.a, slices.Concat(s.b.Pending(s.a), s.all[2].Pending(s.a), d.Pending(s.a))...)
	for _, l := range []*brokertest.Ledger{s.b, d} {
		s.is(s.ran(s.b, "Abort"), 0)
		s.settleWithC(l)
		s.jump(10 * time.Minute)
		s.rounds(4, s.a, s.b, d)
	}
	s.is([]any{s.ran(s.b, "Abort"), s.ran(d, "Abort"), reasons(s.a)}, "[1 1 [failed]]")
}

// The leg that is left aborts only once its source has settled too.
func legOutlivesTwo(w *world) {
	s := w.stage("abcd", clerk()).acquainted()
	s.do(s.a, s.deal("", time.Minute, "b/app", "c/app", "d/app"))
	s.rounds(1)
	s.step(s.a, slices.Concat(s.b.Pending(s.a), s.all[2].Pending(s.a), s.all[3].Pending(s.a))...)
	s.rounds(1, s.a, s.b)
	for l, calls := range [][]registry.Agreed{nil, {{From: "app", To: "app", First: 1, Count: 1}}} {
		s.is(s.ran(s.b, "Abort"), 0)
		s.settleWith(s.all[1-l], "c", calls...)
		s.settleWith(s.all[1-l], "d", calls...)
		s.jump(10 * time.Minute)
		s.rounds(5, s.a, s.b)
	}
	s.is([]any{s.ran(s.b, "Abort"), reasons(s.a)}, "[1 [failed]]")
}
