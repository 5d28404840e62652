package inspection_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
	"tidewater.example/ferry/examples/inspection"
)

func TestAnInspectionHoldsUpNoOtherContainer(t *testing.T) {
	const gate, customs = "port/gate", "customs/inspection"
	n := contracttest.New(t, map[string]contract.Contract{gate: {}, customs: inspection.Customs(time.Hour)})
	heard := 0
	hear := func(want string) {
		t.Helper()
		n.Settle()
		got := ""
		for _, o := range n.Outcomes(gate)[heard:] {
			got, heard = got+fmt.Sprintf("%s %v %s;", o.Key, o.Reason, o.Result), heard+1
		}
		if got != want {
			t.Fatalf("the gate heard %q, want %q", got, want)
		}
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, container := range []string{"X1", "X2", "X3", "C4"} {
		_, err := n.Send(contracttest.Call{
			From: gate, To: customs, Key: container, Payload: []byte(container), Long: true, Timeout: 48 * time.Hour,
		})
		must(err)
	}
	hear("C4 executed cleared;")
	must(n.Cancel(gate, "X3"))
	hear("X3 cancelled ;")

	// The officer passes X2 in time, though the port hears of it only after the deadline.
	heal := n.Cut("customs")
	must(n.Invoke(customs, "", []byte("pass X2")))
	n.Wait(72 * time.Hour)
	hear("")
	heal()
	hear("X2 executed passed by ;X1 expired ;")

	want := "[inspect X1 inspect X2 inspect X3 cancelled X3 passed X2 overdue X1 expired X1]"
	if got := fmt.Sprintf("%s", n.Logs(customs)); got != want {
		t.Errorf("customs logged %s, want %s", got, want)
	}
}
