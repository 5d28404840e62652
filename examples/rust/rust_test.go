package rust_test

import (
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
	"tidewater.example/ferry/internal/testkit/moduletest"
)

func TestOnlyItsHolderPassesABillOn(t *testing.T) {
	titles := contracttest.Module(t, moduletest.File(t, moduletest.Rust(t)), contracttest.Limits{})
	network := contracttest.New(t,
		map[string]contract.Contract{"carrier/titles": titles, "bank/app": {}, "port/app": {}})
	if err := network.Invoke("carrier/titles", "first", []byte("BL-7 bank")); err != nil {
		t.Fatal(err)
	}
	if err := network.Invoke("carrier/titles", "second", []byte("BL-7 port")); err == nil {
		t.Error("the bill was issued twice")
	}
	for _, step := range []struct{ from, order, result, holder string }{
		{"port/app", "BL-7 port", "the caller does not hold the bill", "bank"},
		{"bank/app", "BL-7", "an order is a bill and its next holder", "bank"},
		{"bank/app", "BL-7 port", "port holds BL-7", "port"},
		{"bank/app", "BL-7 bank", "the caller does not hold the bill", "port"},
	} {
		outcome := network.Call(contracttest.Call{From: step.from, To: "carrier/titles", Payload: []byte(step.order)})
		holder := network.Query("carrier/titles", []byte("BL-7"))
		if string(outcome.Result) != step.result || string(holder) != step.holder {
			t.Errorf("%+v gave %q, and the holder is %q", step, outcome.Result, holder)
		}
	}
}
