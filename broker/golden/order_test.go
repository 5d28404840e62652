package golden_test

import "tidewater.example/ferry/internal/wire/txn"

func strictAfters(w *world) {
	ops := w.calls("app", 0, "", "", "", "", "")
	ops[1].After, ops[2].After = ops[0].Key, txn.StrictAfter(ops[1].Key, ops[0].Key)
	ops[3].After, ops[4].After = txn.StrictAfter(ops[2].Key, ops[1].Key), "~=no digits, and no key"
	w.do(w.a, ops...)
	w.carry(2)
}
