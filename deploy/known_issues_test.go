package deploy_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// firing runs the shipped rules over series that have a sample each minute, in promtool's notation. It reports whether
// any alert with the given labels fires at some minute.
func firing(t *testing.T, labels string, minute int, series map[string]string) bool {
	t.Helper()
	type object = map[string]any
	var input []object
	for name, values := range series {
		input = append(input, object{"series": name, "values": values})
	}
	rules, missing := filepath.Abs("prometheus/alerts.yml")
	none := object{"expr": `ALERTS{alertstate="firing",` + labels + "}", "eval_time": fmt.Sprint(minute, "m")}
	text, err := json.Marshal(object{
		"rule_files": []string{rules},
		"tests":      []object{{"interval": "1m", "input_series": input, "promql_expr_test": []object{none}}},
	})
	file := filepath.Join(t.TempDir(), "case.yml")
	if err := errors.Join(missing, err, os.WriteFile(file, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	said, err := program(t, "promtool", "test", "rules", file).CombinedOutput()
	if err != nil && !strings.Contains(string(said), "got: {") {
		t.Fatalf("promtool: %v\n%s", err, said)
	}
	return err != nil
}

const (
	quickCalls = `ferry_peer_call_seconds_bucket{ledger="port",peer="customs",le="5"}`
	allCalls   = `ferry_peer_call_seconds_bucket{ledger="port",peer="customs",le="+Inf"}`
)

func TestQuickCallsAfterARestartPageNobody(t *testing.T) {
	var wrong error
	series := map[string]string{quickCalls: "100x10 0 101x3", allCalls: "102x10 0 101x3"}
	if firing(t, `alertname="FerryCallsLate"`, 13, series) {
		wrong = errors.New("the calls since the restart count as late, though all were quick")
	}
	openbug.Shows(t, "A restart or a missed scrape can page falsely", wrong)
}

func TestAMissedScrapePagesNobodyForOldCalls(t *testing.T) {
	var wrong error
	series := map[string]string{quickCalls: "0x9 stale 0x9", allCalls: "20x9 stale 20x9"}
	if firing(t, `alertname="FerryCallsLate"`, 15, series) {
		wrong = errors.New("calls of a quarter of an hour ago page again")
	}
	openbug.Shows(t, "A restart or a missed scrape can page falsely", wrong)
}

func TestACallWhoseCallbackFailsDoesNotCountAsAwaitingItsReceipt(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port", [2]string{"books", "broken"}), testnet.Ledger("customs"))
	n.Expect("call port/books customs/echo --detach", 0)
	n.Until("the callback fails", func() bool { return n.Metric("port.node0", "ferry_ledger_failing_handlers") == 1 })
	var wrong error
	if n.Metric("port.node0", `ferry_ledger_unsettled_calls\{peer="customs"\}`) != 0 {
		wrong = errors.New("the call is counted, though its receipt has come")
	}
	openbug.Shows(t, "Calls whose callback fails are counted as unanswered", wrong)
}

func TestARelayDoesNotSayThatAHaltedLedgerIsUp(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("customs"))
	n.Expect("call port/echo customs/echo", 0, "executed")
	_, err := n.Control("customs").Halt(n.Ctx, &simv1.HaltRequest{Halted: true})
	n.Must(err)
	n.Expect("call port/echo customs/echo --detach", 0)
	n.Eventually("doctor", "halted ledger: customs")
	// On a busy machine the relay may lose its link for a moment.
	var wrong error
	for end := time.Now().Add(time.Minute); wrong == nil && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if n.Metric("relay-0", `ferry_relay_ledger_up\{ledger="customs"\}`) == 1 {
			wrong = errors.New("the gauge is 1, though no call moves")
		}
	}
	openbug.Shows(t, "A relay says that a halted ledger is up", wrong)
}
