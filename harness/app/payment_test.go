package app_test

import (
	"bytes"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
	"tidewater.example/ferry/harness/app"
)

var pay = app.Spec{Behaviour: app.Pay, ResultBytes: 8}

func TestAPaymentIsExecutedOnlyIfItIsSound(t *testing.T) {
	network := contracttest.New(t, map[string]contract.Contract{"bank/out": {}, "hub/in": app.Payments()})
	sound := app.AppendPayload(nil, 77, pay)
	changed := func(from, to string) []byte { return bytes.Replace(sound, []byte(from), []byte(to), 1) }
	for name, payload := range map[string][]byte{
		"sound": sound, "cut": sound[:len(sound)-20], "of another call": changed(">77<", ">78<"),
		"with a wrong account": changed("<IBAN>DE", "<IBAN>DK"),
	} {
		outcome := network.Call(contracttest.Call{From: "bank/out", To: "hub/in", Payload: payload})
		if executed := outcome.Reason == contract.Executed; executed != (name == "sound") {
			t.Errorf("a payment that is %s is %v: %s", name, outcome.Reason, outcome.Result)
		}
	}
}

func BenchmarkDecodingAPayment(b *testing.B) {
	payload, decode := app.AppendPayload(nil, 77, pay), app.Payments().Decode
	b.ReportAllocs()
	for b.Loop() {
		if _, err := decode(payload); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(payload)), "bytes")
}
