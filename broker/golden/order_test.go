package golden_test

import (
	"strings"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/skip"
	"tidewater.example/ferry/internal/wire/txn"
)

func strictAfters(w *world) {
	ops := w.calls("app", 0, "", "", "", "", "")
	ops[1].After, ops[2].After = ops[0].Key, txn.StrictAfter(ops[1].Key, ops[0].Key)
	ops[3].After, ops[4].After = txn.StrictAfter(ops[2].Key, ops[1].Key), "~=no digits, and no key"
	w.do(w.a, ops...)
	w.carry(2)
}

func longKeys(w *world) {
	ops := w.calls("app", 0, "", "", "", "")
	ops[1].Key, ops[1].After = strings.Repeat("x", 128), ops[0].Key
	standIn := txn.FitKey("app", ops[1].Key)
	ops[2].After, ops[3].After = txn.StrictAfter(standIn, ops[0].Key), standIn
	w.do(w.a, ops...)
	w.carry(2)
}

func unusedKeys(w *world) {
	ops := w.calls("app", 0, "", "", "", "")
	fence := ops[3]
	ops[0].After, ops[1].After = txn.Unless("app", fence.Key, ""), txn.Unless("app", fence.Key, ops[0].Key)
	ops[2].After = txn.Unless("app", fence.Key, txn.StrictAfter(ops[1].Key, ops[1].After))
	w.do(w.a, ops[0], ops[1], about(txn.Withdraw, fence), ops[2])
	w.carry(2)
}

func voidOrders(w *world) {
	order := skip.Order{Height: 1, Call: skip.Call{Handler: "Execute", Index: 1, Pair: contract.Pair{
		From: contract.Address{Ledger: "a", Service: "app"}, To: contract.Address{Ledger: "b", Service: "app"},
	}}}
	w.change(w.b, registry.Change{VoidOrder: new(order.ID())})
	w.b.Env.Orders = skip.Encode(
		order.Sign(txn.Target{Network: brokertest.Network, Ledger: "b"}, brokertest.Key("admin")))
	w.do(w.a, w.calls("app", 0, "")...)
	w.carry(2)
}
