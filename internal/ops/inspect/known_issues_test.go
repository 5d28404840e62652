package inspect_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/examples/inspection"
	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/testkit/openbug"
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
	n.Eventually("trace long", "after deferring it")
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
	wrong := missed(n, inspect.UnansweredRoute, as(n, "port"))

	n.Expect("call port/echo customs/echo --detach", 0)
	n.Eventually("doctor "+as(n, "port"), "unanswered route")
	openbug.Shows(t, "Doctor misses a stuck long call", wrong)
}

func TestDoctorFindsThatEveryDealIsRolledBack(t *testing.T) {
	t.Parallel()
	n := testnet.Start(t, testnet.Ledger("bank"), testnet.Ledger("port"), testnet.Ledger("customs"))
	n.Expect("call bank/echo customs/echo", 0, "executed")
	for i := range 10 {
		n.Eventually(fmt.Sprint("deal bank/echo port/echo a customs/missing b --key sale-", i), "rolled back")
	}
	n.Eventually("doctor "+as(n, "customs"), "rolled-back calls: bank -> customs/missing")
	openbug.Shows(t, "Doctor misses rolled-back deals at their source",
		errors.Join(missed(n, inspect.RolledBackCalls, as(n, "bank")), missed(n, inspect.RolledBackCalls)))
}

func TestTraceDatesALongCallsDecisionByItsEnd(t *testing.T) {
	n := pending(t)
	n.Expect("call customs/echo port/echo --key meanwhile", 0, "executed")
	stillPending := traceOf(n, "meanwhile").Call.Settled
	n.OK("invoke", "customs/desk", "pass X1")
	n.Eventually("trace long", "executed", "done settled")

	// A trace that runs out of time at the destination keeps the source's date, which is right.
	var wrong error
	for end := time.Now().Add(time.Minute); wrong == nil && time.Now().Before(end); {
		for _, step := range traceOf(n, "long").Steps {
			if step.Name == "decided" && !step.Time.IsZero() && step.Time.Before(stillPending) {
				wrong = fmt.Errorf("it is decided at %v, though it was pending at %v", step.Time, stillPending)
			}
		}
	}
	openbug.Shows(t, "A trace misses the end of a long call", wrong)
}

func TestTraceDoesNotAdviseCancellingALongCallThatHasExecuted(t *testing.T) {
	n := pending(t)
	n.Stop("relay-0")
	n.OK("invoke", "customs/desk", "pass X1")
	n.Eventually("calls customs/desk --incoming", "executed")
	var wrong error
	if next := traceOf(n, "long").Next; strings.Contains(next, "ferry cancel") {
		wrong = fmt.Errorf("its advice is to %s", next)
	}
	openbug.Shows(t, "A trace misses the end of a long call", wrong)
}
