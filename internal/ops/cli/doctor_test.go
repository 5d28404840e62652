package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/ferry/internal/ops/inspect"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// diagnoses checks that doctor fails with exactly these findings, each written "kind: subject".
func diagnoses(o *testnet.Operator, want string, flags ...string) {
	o.Helper()
	stdout, _, code := o.Try(append([]string{"doctor", "--json"}, flags...)...)
	var diagnosis inspect.Diagnosis
	o.Decode(stdout, &diagnosis)
	var got []string
	for _, f := range diagnosis.Findings {
		got = append(got, string(f.Kind)+": "+f.Subject)
	}
	if strings.Join(got, "; ") != want || code != min(1, len(want)) {
		o.Fatalf("doctor exited with %d, want the findings %q:\n%s", code, want, stdout)
	}
}

// keysOf makes a keys directory with one ledger's admin key alone, as that member would have.
func keysOf(o *testnet.Operator, ledger string) string {
	o.Helper()
	dir := o.TempDir()
	o.Must(os.Mkdir(filepath.Join(dir, "ledgers"), 0o700))
	o.Must(os.Symlink(o.Layout.LedgerKeys(ledger), filepath.Join(dir, "ledgers", ledger)))
	return dir
}

// R5
func TestStalledPair(t *testing.T) {
	o := testnet.Running(t, "--service", "customs/clerk=worker")
	diagnoses(o, "")
	o.Stall("first")
	o.Expect("call port/echo customs/desk --lane 7 --key second --detach", 0, "index 2")
	o.Eventually("trace second", "done delivered", "waiting decided", `"not ready" to index 1`, "papers")
	diagnoses(o, "stalled pair: port/echo -> customs/desk lane 7")
	o.Expect("doctor", 1, "waiting behind it: 1", "next: ")
	o.Expect("status port/echo customs/desk --lane 7", 0, "outbound 2", "callback 0", "inbound 0", "received 2")
	o.Expect("status", 0, "port/echo -> customs/desk lane 7 1")

	port := keysOf(o, "port")
	diagnoses(o, "unanswered route: port -> customs", "--keys", port)
	o.Expect("trace first --keys "+port, 0, "unknown decided", "ask the admin of customs")
	o.Expect("call port/echo customs/echo", 0, "executed")

	o.Expect("cancel port/echo first", 0)
	o.Expect("cancel port/echo second", 0)
	o.Eventually("trace second", "rolled back: cancelled", "done settled")
	diagnoses(o, "")
	o.Expect("call port/echo customs/clerk --key third --detach", 0)
	o.Eventually("trace third", "start the worker of customs/clerk")
	o.Expect("trace unheard-of", 1, "no call is saved")
}

// R6
func TestFailingHandlerIsWaived(t *testing.T) {
	o := testnet.Running(t, "--service", "port/books=broken")
	o.Expect("call port/books customs/echo --key k --detach", 0)
	o.Eventually("trace k", "verdict executed", "waiting settled", "the books are closed")
	diagnoses(o, "failing handler: port/books -> customs/echo")
	o.Expect("doctor", 1, "`ferry admin waive port/books customs/echo 1`")
	o.Expect("admin waive port/books customs/echo 2", 1, "refused")
	o.Expect("admin waive port/books customs/echo 1", 0, "final at height")
	o.Eventually("trace k", "done settled", "handler waived")
	o.Expect("admin waive port/books customs/echo 1", 0, "already so")
	diagnoses(o, "")
}

// R4 and R16
func TestPartition(t *testing.T) {
	o := testnet.Running(t)
	o.Expect("call port/echo customs/echo", 0)
	heal := o.Partition("k")
	diagnoses(o, "neglected route: port -> customs")
	o.Expect("trace k", 0, "waiting delivered", "a relay to carry it", "the last to carry it was relay-0")

	customs := o.Group.Process("customs.node0")
	o.Pause(customs)
	diagnoses(o, "unreachable ledger: customs")
	o.Must(customs.Signal(syscall.SIGCONT))
	o.Stop("customs.node0", "port.gateway0")
	diagnoses(o, "unreachable ledger: customs; process down: port.gateway0", "--keys", keysOf(o, "port"))
	o.Expect("trace k --from port", 0, "unreachable ledger customs")
	o.Expect("status", 0, "unreachable", "up, but not port.gateway0")

	o.Start()
	heal()
	o.Eventually("trace k", "verdict executed", "done settled")
	o.Eventually("doctor", "Found 0 problems")
}

// R15: a ledger that is restored together with its watermark signs a fork.
func TestFrozenRoute(t *testing.T) {
	o := testnet.Running(t)
	o.Freeze("k")
	o.Expect("status port customs", 0, "FROZEN")
	o.Expect("doctor", 1, "`ferry admin thaw customs port`")
	o.Expect("trace k", 0, "stage saved", "frozen route")
	o.Stop("relay-0")
	o.Expect("admin thaw customs port", 0, "final at height")
	o.Expect("admin thaw customs port", 0, "already so")
	o.Expect("admin thaw customs customs", 1, "not a frozen peer")
}
