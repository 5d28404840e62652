package golden_test

import (
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/txn"
)

func crowdedWindows(w *world) {
	for lane := range uint8(4) {
		w.do(w.a, w.calls("worker", lane, many("", 70)...)...)
	}
	w.pass(time.Minute)
	w.do(w.a, slices.Concat(w.calls("worker", 5, many("", 30)...), w.calls("echo", 0, many("", 30)...))...)
	w.carry(2)
	w.pass(time.Hour)
	w.carry(2)
	for lane := range uint8(6) {
		w.do(w.a, w.calls("app", lane, many("callback wait", 40)...)...)
		w.carry(1)
	}
	w.do(w.a, slices.Concat(w.calls("app", 0, ""), w.calls("app", 9, many("execute spam", 4)...))...)
	w.carry(3)
}

func largeCalls(w *world) {
	w.do(w.a, w.calls("echo", 0, many(strings.Repeat("x", 2500), 4)...)...)
	w.do(w.a, w.calls("echo", 1, "")...)
	w.carry(14)
}

func pooledLimits(w *world) {
	w.do(w.a, slices.Concat(w.calls("app", 0, "execute wait"), w.calls("app", 1, "execute wait"),
		w.calls("app", 2, many("", 12)...), w.calls("echo", 0, many("", 12)...))...)
	w.b.Env.Limits = slices.Repeat([]broker.Limit{broker.Pooled(2, broker.SlowQueued, 3)}, 2)
	w.carry(12)
}

func oversizedVotes(w *world) {
	w.do(w.a, w.calls("worker", 0, many("", 3)...)...)
	w.carry(1)
	vote := func(index uint64, oversized bool) txn.Op {
		return txn.Op{
			Kind: txn.Vote, Service: "worker", Peer: contract.Address{Ledger: "a", Service: "app"}, Index: index,
			Round: 1 << 32, Accept: true, Oversized: oversized,
		}
	}
	w.do(w.b, vote(2, false), vote(2, true), vote(3, true), vote(3, false))
	w.do(w.b, vote(1, false))
	w.carry(1)
}

func clockFalls(w *world) {
	for _, by := range []time.Duration{8 * time.Hour, 0} {
		w.b.Env.Clock = w.a.Env.Time.Add(by)
		w.do(w.a, slices.Concat(w.calls("app", 0, "execute call"), w.calls("app", 1, "execute wait"))...)
		w.carry(3)
	}
}
