package contracttest_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
	"tidewater.example/ferry/internal/testkit/openbug"
)

func TestOneLedgersCallsDoNotExpireAnothers(t *testing.T) {
	const gate, desk = "port/gate", "customs/desk"
	n := contracttest.New(t, map[string]contract.Contract{gate: {}, desk: {}})
	back := contracttest.Call{From: desk, To: "port/echo", Timeout: time.Minute}
	if reason := n.Call(back).Reason; reason != contract.Executed {
		t.Fatalf("the first call is %v", reason)
	}
	for range 100 {
		if _, err := n.Send(contracttest.Call{From: gate, To: "customs/echo"}); err != nil {
			t.Fatal(err)
		}
	}
	n.Settle()
	var wrong error
	if reason := n.Call(back).Reason; reason != contract.Executed {
		wrong = fmt.Errorf("the call is %v, though the test never waited", reason)
	}
	openbug.Shows(t, "The ledgers' clocks drift apart in contracttest", wrong)
}
