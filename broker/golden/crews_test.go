package golden_test

import (
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/txn"
)

// Three copies share three lanes. One is answered, one hangs, and one waits until the worker falls silent.
func crews(w *world) {
	for lane := range uint8(3) {
		w.do(w.a, w.calls("worker", lane, many("", 4)...)...)
	}
	w.carry(1)
	for name := range uint64(3) {
		w.do(w.b, txn.Op{Kind: txn.Join, Service: "worker", Round: (name + 1) << 32})
	}
	on := func(kind txn.Kind, lane uint8) txn.Op {
		return txn.Op{
			Kind: kind, Service: "worker", Peer: contract.Address{Ledger: "a", Service: "app"}, Lane: lane,
			Round: uint64(w.b.View().Baton("worker").Crew[txn.LotOf("a", "app", lane)]),
		}
	}
	ballot, sign := on(txn.Ballot, 0), on(txn.Sign, 1)
	ballot.Votes = []txn.Cast{
		{Index: 1, Answer: txn.Accepts, Result: []byte("yes")}, {Index: 2, Answer: txn.Passes}, {Index: 4},
	}
	sign.Accept, sign.Index, sign.Timeout = true, 1, 15*time.Second
	w.do(w.b, ballot, txn.Op{Kind: txn.Applied, Service: "worker", Index: 2, Accept: true})
	w.pass(20 * time.Second)
	w.do(w.b, sign, txn.Op{Kind: txn.Leave, Service: "worker", Round: ballot.Round}, ballot)
	for range 5 {
		w.pass(7 * time.Second)
		w.carry(1)
	}
}

// A copy keeps a pair and gives away its lots. The pair goes back to its lot after the first of its two calls.
func keptPairs(w *world) {
	s := w.stage("ab", clerk())
	s.do(s.a, s.call("b/worker", "slow"), s.call("b/worker", "quick"))
	s.rounds(1)
	for name := range uint64(2) {
		s.do(s.b, txn.Op{Kind: txn.Join, Service: "worker", Round: (name + 1) << 32})
	}
	keep := txn.Op{Kind: txn.Keep, Service: "worker", Peer: txn.AddressOf("a/app"), Index: 1, Accept: true}
	keep.Round = s.b.View().Baton("worker").HolderOf(keep.Peer, 0).Round(0)
	s.do(s.b, keep)
	s.is(len(s.b.View().Baton("worker").Copies()), 1)
	s.do(s.b, txn.Op{
		Kind: txn.Ballot, Service: "worker", Peer: keep.Peer, Round: keep.Round,
		Votes: []txn.Cast{{Index: 1, Answer: txn.Accepts}, {Index: 2, Answer: txn.Accepts}},
	})
	s.is(routeOf(s.b, s.a).Decided, 1)
}
