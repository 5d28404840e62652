package inspect_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/client"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/examples/inspection"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestMain(m *testing.M) {
	testnet.Main(m, map[string]contract.Contract{"inspection": inspection.Customs(time.Hour)})
}

// pending starts a network in which port knows that customs has deferred its long call under the key "long".
func pending(t *testing.T) *testnet.Net {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("customs", [2]string{"desk", "inspection"}))
	n.Expect("call port/echo customs/echo", 0, "executed")
	n.Expect("call port/echo customs/desk X1 --key long --long --timeout 1h --detach", 0)
	n.Eventually("trace long "+as(n, "port"), "after deferring it")
	return n
}

// as returns the flag with which a command has only one ledger's keys.
func as(n *testnet.Net, ledger string) string {
	layout := n.Layout
	layout.Keys = n.TempDir()
	n.Must(os.MkdirAll(filepath.Dir(layout.LedgerKeys(ledger)), 0o700))
	n.Must(os.Symlink(n.Layout.LedgerKeys(ledger), layout.LedgerKeys(ledger)))
	return "--keys=" + layout.Keys
}

// missed is an error unless doctor finds a problem of some kind.
func missed(n *testnet.Net, kind inspect.Kind, flags ...string) error {
	stdout, _, _ := n.Try(append([]string{"doctor", "--json"}, flags...)...)
	var diagnosis inspect.Diagnosis
	n.Decode(stdout, &diagnosis)
	if slices.ContainsFunc(diagnosis.Findings, func(f inspect.Finding) bool { return f.Kind == kind }) {
		return nil
	}
	return fmt.Errorf("doctor finds %v, want %s", diagnosis.Findings, kind)
}

type trace struct {
	Call  struct{ Settled time.Time }
	Steps []inspect.Step
	Next  string
}

func traceOf(n *testnet.Net, key string) trace {
	var found struct{ Traces []trace }
	n.Until("the call is traced", func() bool {
		stdout, _, code := n.Try("trace", key, "--json")
		if code == 0 {
			n.Decode(stdout, &found)
		}
		return code == 0
	})
	return found.Traces[0]
}

func TestDoctorFindsALongCallWhoseCancelGetsNoAnswer(t *testing.T) {
	n := pending(t)
	n.Stop("relay-0")
	n.Expect("cancel port/echo long", 0)
	n.Must(missed(n, inspect.UnansweredRoute, as(n, "port")))
	n.Start()
	n.Succeeds("doctor " + as(n, "port"))
}

func TestALongCallIsAProblemOnlyOnceItIsPendingPastItsDeadline(t *testing.T) {
	n := pending(t)
	n.Expect("call port/echo customs/desk X2 --key short --long --timeout 25s --detach", 0)
	n.Eventually("trace short "+as(n, "port"), "after deferring it")
	n.Stop("relay-0")
	n.Eventually("doctor "+as(n, "port"), "unanswered route: port -> customs", "index 2 of port/echo -> customs/desk")
	n.Expect("trace short "+as(n, "port"), 0, "unknown decided", "its deadline has passed")
	if n.Metric("port.node0", `ferry_ledger_past_deadline_seconds\{peer="customs"\}`) == 0 {
		t.Error("no metric shows the call")
	}
	n.Start()
	n.Succeeds("doctor " + as(n, "port"))
	n.Expect("trace long", 0, "waiting decided", "ferry cancel")
}

func TestTheDestinationsDoctorFindsAnEndingThatNoRelayCarries(t *testing.T) {
	n := pending(t)
	n.Stop("relay-0")
	n.OK("invoke", "customs/desk", "pass X1")
	n.Eventually("doctor "+as(n, "customs"), "unanswered route: customs -> port", "waits for its ack")
	if n.Metric("customs.node0", `ferry_ledger_unacked_ending\{peer="port"\}`) != 1 {
		t.Error("no metric shows the ending")
	}
}

func TestEachLegAndLongCallCountsOnceAsUnsettled(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("bank"), testnet.Ledger("port"),
		testnet.Ledger("customs", [2]string{"desk", "inspection"}))
	n.Eventually("deal bank/echo port/echo a customs/echo b --key first", "executed")
	n.Expect("call bank/echo customs/desk X1 --key long --long --timeout 1h --detach", 0)
	n.Eventually("trace long "+as(n, "bank"), "after deferring it")
	n.Stop("relay-0")
	n.Expect("deal bank/echo port/echo a customs/echo b --timeout 1h --detach", 0)
	n.Expect("call bank/echo customs/desk X2 --long --timeout 1h --detach", 0)
	n.Until("two legs and two calls are unsettled", func() bool {
		var status struct{ Ledgers []struct{ Unsettled int } }
		n.Decode(n.OK("status", "--json"), &status)
		return status.Ledgers[0].Unsettled == 4
	})
}

func TestTraceDoesNotTakeADeferralForADecision(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("customs", [2]string{"desk", "worker"}))
	n.Expect("call port/echo customs/echo", 0, "executed")
	n.Expect("admin service set customs/desk --stall-limit 1h", 0)
	n.Expect("call port/echo customs/desk --key long --long --timeout 1h --detach", 0)
	n.Eventually("trace long", "done delivered")
	n.Stop("relay-0")
	ctx, stop := context.WithCancel(n.Ctx)
	var working sync.WaitGroup
	defer working.Wait()
	defer stop()
	customs := n.Client("customs")
	working.Go(func() {
		_ = customs.Work(ctx, client.Worker{ // The listing shows whether it works.
			Service: "desk",
			Vote: func(context.Context, *ferryv1.Run) ([]client.Vote, error) {
				return []client.Vote{{Defer: true}}, nil
			},
			Commit: func(context.Context, []*ferryv1.Decision, *ferryv1.Cursor) error { return nil },
		})
	})
	n.Eventually("pending customs/desk", "port/echo")
	n.Eventually("trace long", "waiting decided", "after deferring it")
}

func TestDoctorFindsThatEveryDealIsRolledBack(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("bank"), testnet.Ledger("port"), testnet.Ledger("customs"))
	n.Expect("call bank/echo customs/echo", 0, "executed")
	for i := range 10 {
		n.Eventually(fmt.Sprint("deal bank/echo port/echo a customs/missing b --key sale-", i), "rolled back")
	}
	n.Eventually("doctor "+as(n, "customs"), "rolled-back calls: bank -> customs/missing")
	n.Must(missed(n, inspect.RolledBackCalls, as(n, "bank")))
	n.Expect("doctor", 1, "rolled-back calls: bank -> customs/missing", "Found 1 problem")
}

func TestTraceDatesALongCallsDecisionByItsEnd(t *testing.T) {
	n := pending(t)
	n.Expect("call customs/echo port/echo --key meanwhile", 0, "executed")
	stillPending := traceOf(n, "meanwhile").Call.Settled
	n.OK("invoke", "customs/desk", "pass X1")
	n.Eventually("trace long", "executed", "done settled")

	// Only the destination can date the delivery, so a trace that has that date has not run out of time there.
	n.Until("the destination is read", func() bool {
		steps := traceOf(n, "long").Steps
		if decided := steps[3].Time; !decided.IsZero() && decided.Before(stillPending) {
			t.Fatalf("it is decided at %v, though it was pending at %v", decided, stillPending)
		}
		return !steps[2].Time.IsZero() && !steps[3].Time.IsZero()
	})
}

func TestTraceDoesNotAdviseCancellingALongCallThatHasExecuted(t *testing.T) {
	n := pending(t)
	n.Stop("relay-0")
	n.OK("invoke", "customs/desk", "pass X1")
	n.Eventually("calls customs/desk --incoming", "executed")
	if next := traceOf(n, "long").Next; strings.Contains(next, "ferry cancel") {
		t.Errorf("its advice is to %s", next)
	}
	n.Eventually("trace long", "done decided", "a relay to carry its ending")
}
