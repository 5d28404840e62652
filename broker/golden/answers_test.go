package golden_test

import (
	"fmt"

	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/wire/abi"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// The compiler gets this module wrong under rules 7.
func comparedMask(w *world) {
	module, upload := moduletest.Upload("app", moduletest.Text(w, moduletest.Misread), 1<<abi.Execute)
	w.change(w.b, upload...)
	w.change(w.b, registry.Change{Module: &registry.ModuleChange{Contract: "app", Activate: &module}})
	w.do(w.a, w.calls("app", 0, "")...)
	w.carry(1)
	w.is(string(w.a.Outcomes()[0].Result), "right")
	w.change(w.b, registry.Change{Module: &registry.ModuleChange{Contract: "app", Drop: true}}) // It is too late.
}

func withdrawnDatedInvocation(w *world) {
	key := fmt.Sprintf("~t%d.k", w.b.Env.Time.Unix())
	op := txn.Op{Kind: txn.Invoke, Service: "app", Key: key, Body: []byte("done")}
	w.do(w.b, op, about(txn.Withdraw, op))
	w.is(w.b.Lookup("app", key).InvokedHeight, w.b.Env.Height)
}
