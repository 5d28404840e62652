package golden_test

import (
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/txn"
)

// Three full pairs call back on one, which has room for a third of that.
func waitlistedCalls(w *world) {
	for lane := range uint8(3) {
		w.do(w.a, w.calls("app", lane, many("execute call", 64)...)...)
	}
	w.step(w.b, w.a.Pending(w.b)...)
	w.do(w.b, txn.Op{
		Kind: txn.Send, Service: "app", Key: "k", Lane: 7, Peer: contract.Address{Ledger: "a", Service: "app"},
	})
	w.carry(6)
}

// Two pairs are late once. One calls again at once, and the other after its hold has grown old.
func oldHolds(w *world) {
	for range 3 {
		w.do(w.a, w.calls("echo", 0, many("", 70)...)...)
		w.carry(1)
	}
	w.do(w.a, slices.Concat(w.calls("echo", 1, ""), w.calls("echo", 2, ""))...)
	w.pass(20 * time.Second)
	w.carry(1)
	w.do(w.a, w.calls("echo", 1, "")...)
	w.pass(time.Minute)
	w.do(w.a, slices.Concat(w.calls("echo", 1, ""), w.calls("echo", 2, "", ""))...)
	w.carry(1)
}

// The holder and a rival give signs, on a pair with a call in hand and on one with none.
func signsOfLife(w *world) {
	w.do(w.a, w.calls("worker", 0, "", "")...)
	w.carry(1)
	status, err := w.b.View().Pair(&ferryv1.Pair{From: "a/app", To: "b/worker"})
	if err != nil {
		w.Fatal(err)
	}
	// A sign is an oversized vote on no call.
	vote := func(shift txn.Shift, index uint64) txn.Op {
		return txn.Op{
			Kind: txn.Vote, Service: "worker", Peer: contract.Address{Ledger: "a", Service: "app"},
			Index: index, Round: shift.Round(status.Round), Accept: true, Oversized: index == 0,
		}
	}
	holder, rival := w.b.View().Baton("worker").Begin(2), w.b.View().Baton("worker").Begin(4)
	for index := range uint64(2) {
		w.do(w.b, vote(holder, 0), vote(rival, 0))
		w.do(w.b, vote(holder, index+1))
	}
	w.do(w.b, vote(holder, 0))
	w.carry(1)
}
