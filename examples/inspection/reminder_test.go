package inspection_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
	"tidewater.example/ferry/examples/inspection"
)

func TestASecondInspectionIsNotOverdueByTheFirstOnesTimer(t *testing.T) {
	const gate, customs = "port/gate", "customs/inspection"
	n := contracttest.New(t, map[string]contract.Contract{gate: {}, customs: inspection.Customs(time.Hour)})
	for range 2 {
		call := contracttest.Call{From: gate, To: customs, Payload: []byte("X1"), Long: true, Timeout: 48 * time.Hour}
		if _, err := n.Send(call); err != nil {
			t.Fatal(err)
		}
		n.Settle()
		n.Wait(40 * time.Minute)
		n.Settle()
		if err := n.Invoke(customs, "", []byte("pass X1")); err != nil {
			t.Fatal(err)
		}
	}
	if logs := fmt.Sprintf("%s", n.Logs(customs)); strings.Contains(logs, "overdue") {
		t.Errorf("neither was open for an hour, but customs logged %s", logs)
	}
}
