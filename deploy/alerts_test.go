package deploy_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// firing runs the shipped rules over series that have a sample each minute, in promtool's notation. It reports whether
// any alert with the given labels fires at some minute.
func firing(t *testing.T, labels string, minute int, series map[string]string) bool {
	t.Helper()
	type object = map[string]any
	input := []object{{"series": "up", "values": cmp.Or(series["up"], "1x30")}}
	for name, values := range series {
		if name != "up" {
			input = append(input, object{"series": name, "values": values})
		}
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

func TestLateCallsPageOnlyInTheFiveMinutesAfterThem(t *testing.T) {
	for name, c := range map[string]struct {
		quick, all, up string
		minute         int
		pages          bool
	}{
		"quick calls after a restart":   {"100x10 0 101x3", "102x10 0 101x3", "", 13, false},
		"a restart shows in one bucket": {"100x10 101x3", "102x10 101x3", "", 13, false},
		"a missed scrape":               {"0x9 stale 0x9", "20x9 stale 20x9", "1x9 0 1x9", 15, false},
		"a missed scrape just now":      {"0x9 stale 0x9", "20x9 stale 20x9", "1x9 0 1x9", 12, false},
		"a new Prometheus":              {"0x9", "20x9", "", 2, false},
		"two late calls":                {"0x20", "0x9 2x10", "", 12, false},
		"three late calls":              {"0x20", "0x9 3x10", "", 12, true},
		"the first calls are late":      {"_x9 0x10", "_x9 3x10", "", 12, true},
		"late calls after a restart":    {"100x9 stale 200x9", "100x9 stale 203x9", "", 12, true},
		"late calls in a missed scrape": {"0x9 stale 0x9", "20x9 stale 23x9", "1x9 0 1x9", 12, true},
	} {
		series := map[string]string{quickCalls: c.quick, allCalls: c.all, "up": c.up}
		if firing(t, `alertname="FerryCallsLate"`, c.minute, series) != c.pages {
			t.Errorf("%s: want a page: %t", name, c.pages)
		}
	}
}

func TestAMissedScrapePagesNobodyForOldRollbacks(t *testing.T) {
	series := map[string]string{
		`ferry_peer_calls_total{verdict="rolled_back",reason="refused"}`: "20x9 stale 20x9", "up": "1x9 0 1x9",
	}
	if firing(t, `alertname="FerryCallsRolledBack"`, 15, series) {
		t.Error("calls of a quarter of an hour ago page again")
	}
}

func TestWhatWaitsWithNoReceiptOrTransactionDuePagesToo(t *testing.T) {
	const height, unacked = "ferry_ledger_height", "ferry_ledger_oldest_unacked_seconds"
	for _, c := range []struct {
		alert  string
		series map[string]string
	}{
		{"FerryHandlerStuck", map[string]string{"ferry_ledger_stuck_handler": "1x5"}},
		{"FerryLedgerHalted", map[string]string{height: "7x5", "ferry_ledger_block_overdue": "1x5"}},
		{"FerryRouteUnanswered", map[string]string{"ferry_ledger_past_deadline_seconds": "0+60x5"}},
		{"FerryRouteUnanswered", map[string]string{unacked: "0+60x5", "ferry_ledger_unacked_ending": "1x5"}},
		{"FerryCallsOverdue", map[string]string{"ferry_ledger_overdue_calls": "1x5"}},
		{"FerryDealsInDoubt", map[string]string{"ferry_ledger_legs_in_doubt": "1x5"}},
		{"FerryRouteFilling", map[string]string{"ferry_ledger_window_calls": "300000x5"}},
	} {
		if !firing(t, fmt.Sprintf("alertname=%q", c.alert), 4, c.series) {
			t.Errorf("%s does not fire for %v", c.alert, c.series)
		}
	}
}

func TestALedgerThatMayRestForEverIsNotHalted(t *testing.T) {
	for rests, halted := range map[string]bool{"1x20": false, "0x20": true} {
		series := map[string]string{"ferry_ledger_height": "7x20", "ferry_sim_rests": rests}
		if firing(t, `alertname="FerryLedgerHalted"`, 19, series) != halted {
			t.Errorf("with ferry_sim_rests at %s, want a page: %t", rests, halted)
		}
	}
}

func TestACallWhoseCallbackFailsDoesNotCountAsAwaitingItsReceipt(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port", [2]string{"books", "broken"}), testnet.Ledger("customs"))
	n.Expect("call port/books customs/echo --detach", 0)
	n.Until("the callback fails", func() bool { return n.Metric("port.node0", "ferry_ledger_failing_handlers") == 1 })
	if n.Metric("port.node0", `ferry_ledger_unsettled_calls\{peer="customs"\}`) != 0 {
		t.Error("the call is counted, though its receipt has come")
	}
	if n.Metric("port.node0", `ferry_ledger_window_calls\{peer="customs"\}`) != 1 {
		t.Error("its place in the window is not counted")
	}
}

// The runbook's first step for a partition.
func TestAHaltedPeerThatRelaysReachShowsAsAnUnansweredRoute(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("customs"))
	n.Expect("call port/echo customs/echo", 0, "executed")
	_, err := n.Control("customs").Halt(n.Ctx, &simv1.HaltRequest{Halted: true})
	n.Must(err)
	n.Expect("call port/echo customs/echo --detach", 0)
	n.Eventually("doctor", "halted ledger: customs")
	n.Until("customs says so", func() bool { return n.Metric("customs.node0", "ferry_ledger_block_overdue") == 1 })
	n.Must(os.Remove(n.Layout.AdminKey("customs")))
	n.Eventually("doctor", "unanswered route: port -> customs")
}
