package golden_test

import (
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// waitsBeforeStalling has b make blocks until a call is decided, and counts them.
func (s *stage) waitsBeforeStalling() (blocks int) {
	for before := routeOf(s.b, s.a).Decided; routeOf(s.b, s.a).Decided == before && blocks < 100; blocks++ {
		s.step(s.b)
	}
	s.is(s.lastVerdict(s.b).Reason, contract.Stalled)
	return blocks
}

// sign says that a call has been in a worker's hands for so long. With no index, it says that the worker is busy.
func sign(index uint64, inHand time.Duration) txn.Op {
	return txn.Op{
		Kind: txn.Sign, Service: "worker", Peer: txn.AddressOf("a/app"), Accept: true, Index: index, Timeout: inHand,
	}
}

func outages(w *world) {
	handlers, waited := clerk(), time.Duration(0)
	handlers.Execute = func(_ contract.Context, call contract.Call) ([]byte, error) {
		waited = call.Waited
		return nil, contract.ErrNotReady
	}
	s := w.stage("ab", handlers)
	for _, service := range []string{"worker", "app"} {
		s.do(s.a, s.call("b/"+service, ""))
		s.rounds(11)
		s.jump(time.Minute)
		s.rounds(1)
		held, _ := s.b.View().Held(service, 1)
		s.is(s.b.Env.Time.UnixMilli()-held[0].HeldSinceUnixMs, 11_000)
		s.is(s.waitsBeforeStalling(), 19)
		s.is(routeOf(s.b, s.a).Undecided, 0)
	}
	s.is(waited, 30*time.Second)
	s.rounds(3)
	s.is(last(s.b).Written, "[]")
}

// A call has queued for a busy worker for over the stall limit, and is handed over just before or after an outage.
func handOverAcrossAnOutage(w *world) {
	for _, inHand := range []time.Duration{time.Minute, 0} {
		s := w.stage("ab", clerk())
		s.do(s.a, s.call("b/worker", ""))
		s.rounds(1)
		for range 40 {
			s.do(s.b, sign(0, 0))
		}
		s.jump(time.Minute)
		s.do(s.b, sign(1, inHand))
		s.is(routeOf(s.b, s.a).Undecided == 1, true)
		s.is(s.waitsBeforeStalling(), 30)
	}
}

func slowFinality(w *world) {
	s := w.stage("ab", clerk())
	s.b.Env.Finality = 32 * time.Second
	s.do(s.a, s.call("b/worker", ""))
	s.rounds(1)
	s.is(s.waitsBeforeStalling(), 62)
	s.do(s.a, s.call("b/worker", ""))
	s.rounds(1)
	handed := sign(2, 0)
	if w.rules >= registry.GuardedRules { // It must name the round that began with the first call's end.
		handed.Round = 1
	}
	s.do(s.b, handed)
	s.is(s.waitsBeforeStalling(), 30)
}

// A copy whose handler hangs goes on giving signs after its call has expired.
func signForADecidedCall(w *world) {
	s := w.stage("ab", clerk())
	s.do(s.a, s.call("b/worker", ""))
	s.rounds(1)
	s.do(s.b, sign(0, 0))
	s.is(len(last(s.b).Events.Offers) > 0, true)
	s.jump(time.Hour)
	s.rounds(2)
	s.do(s.b, sign(0, 0))
	s.is(len(last(s.b).Events.Offers) > 0, false)
}

// A call is given back by a lone copy, left by another, and then recalled from one of a crew.
func renewals(w *world) {
	s, lot := w.stage("ab", clerk()), txn.LotOf("a", "app", 0)
	s.do(s.a, s.call("b/worker", ""))
	s.rounds(1)
	s.do(s.b, sign(1, 0))
	s.rounds(20)
	renew := sign(1, 0)
	renew.Kind, renew.Accept = txn.Renew, false
	s.do(s.b, renew)
	s.rounds(20)
	again := sign(1, 0)
	again.Round = s.b.View().Baton("worker").Begin(7).Round(0)
	s.do(s.b, again)
	s.rounds(20)
	left := txn.Op{Kind: txn.Leave, Service: "worker", Round: again.Round}
	if w.rules >= registry.GuardedRules { // Only a Renew begins the limit again.
		left, left.Round = renew, again.Round
	}
	s.do(s.b, left)
	s.rounds(20)
	for name := range uint64(2) {
		s.do(s.b, txn.Op{Kind: txn.Join, Service: "worker", Round: (name + 1) << 32})
	}
	renew.Round, renew.Accept = uint64(s.b.View().Baton("worker").Crew[lot]), true
	s.do(s.b, renew)
	s.is(s.waitsBeforeStalling(), 30)
}
