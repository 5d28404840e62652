package contracttest_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
)

func TestOneLedgersCallsDoNotExpireAnothers(t *testing.T) {
	const gate, desk = "port/gate", "customs/desk"
	n := contracttest.New(t, map[string]contract.Contract{gate: {}, desk: {}})
	back := contracttest.Call{From: desk, To: "port/echo", Timeout: time.Minute}
	if reason := n.Call(back).Reason; reason != contract.Executed {
		t.Fatalf("the first call is %v", reason)
	}
	for range 100 {
		if _, err := n.Send(contracttest.Call{From: gate, To: "customs/echo", Timeout: time.Minute}); err != nil {
			t.Fatal(err)
		}
	}
	n.Settle()
	for _, outcome := range n.Outcomes(gate) {
		if outcome.Reason != contract.Executed {
			t.Fatalf("call %d is %v, though the test never waited", outcome.Index, outcome.Reason)
		}
	}
	if reason := n.Call(back).Reason; reason != contract.Executed {
		t.Errorf("the call is %v, though the test never waited", reason)
	}
}
