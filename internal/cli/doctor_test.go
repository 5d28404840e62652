package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidewater.example/ferry/internal/inspect"
)

// diagnoses checks that doctor fails with exactly these findings, each written "kind: subject".
func (o *operator) diagnoses(want string, flags ...string) {
	o.Helper()
	stdout, _, code := o.try(append([]string{"doctor", "--json"}, flags...)...)
	var diagnosis inspect.Diagnosis
	o.decode(stdout, &diagnosis)
	var got []string
	for _, f := range diagnosis.Findings {
		got = append(got, string(f.Kind)+": "+f.Subject)
	}
	if strings.Join(got, "; ") != want || code != min(1, len(want)) {
		o.Fatalf("doctor exited with %d, want the findings %q:\n%s", code, want, stdout)
	}
}

// keysOf makes a keys directory with one ledger's admin key alone, as that member would have.
func (o *operator) keysOf(ledger string) string {
	o.Helper()
	dir := o.TempDir()
	o.must(os.Mkdir(filepath.Join(dir, "ledgers"), 0o700))
	o.must(os.Symlink(o.layout.LedgerKeys(ledger), filepath.Join(dir, "ledgers", ledger)))
	return dir
}

// R5
func TestStalledPair(t *testing.T) {
	o := running(t, "--service", "customs/desk=stuck", "--service", "customs/clerk=worker")
	o.ok("admin", "service", "set", "customs/desk", "--stall-limit", "1h")
	o.diagnoses("")
	o.expect("call port/echo customs/desk --lane 7 --key first --detach", 0, "stage saved")
	o.expect("call port/echo customs/desk --lane 7 --key second --detach", 0, "index 2")
	o.eventually("trace second", "done delivered", "waiting decided", `"not ready" to index 1`, "papers")
	o.diagnoses("stalled pair: port/echo -> customs/desk lane 7")
	o.expect("doctor", 1, "waiting behind it: 1", "next: ")
	o.expect("status port/echo customs/desk --lane 7", 0, "outbound 2", "callback 0", "inbound 0", "received 2")
	o.expect("status", 0, "port/echo -> customs/desk lane 7 1")

	port := o.keysOf("port")
	o.diagnoses("unanswered route: port -> customs", "--keys", port)
	o.expect("trace first --keys "+port, 0, "unknown decided", "ask the admin of customs")
	o.expect("call port/echo customs/echo", 0, "executed")

	o.expect("cancel port/echo first", 0)
	o.expect("cancel port/echo second", 0)
	o.eventually("trace second", "rolled back: cancelled", "done settled")
	o.diagnoses("")
	o.expect("call port/echo customs/clerk --key third --detach", 0)
	o.eventually("trace third", "start the worker of customs/clerk")
	o.expect("trace unheard-of", 1, "no call is saved")
}

// R6
func TestFailingHandlerIsWaived(t *testing.T) {
	o := running(t, "--service", "port/books=broken")
	o.expect("call port/books customs/echo --key k --detach", 0)
	o.eventually("trace k", "verdict executed", "waiting settled", "the books are closed")
	o.diagnoses("failing handler: port/books -> customs/echo")
	o.expect("doctor", 1, "`ferry admin waive port/books customs/echo 1`")
	o.expect("admin waive port/books customs/echo 2", 1, "refused")
	o.expect("admin waive port/books customs/echo 1", 0, "final at height")
	o.eventually("trace k", "done settled", "handler waived")
	o.diagnoses("")
}

// R4 and R16
func TestPartition(t *testing.T) {
	o := running(t)
	o.expect("call port/echo customs/echo", 0)
	relay := o.group.Process("relay-0")
	o.must(relay.Signal(syscall.SIGSTOP))
	o.expect("call port/echo customs/echo --key k --detach", 0)
	o.diagnoses("neglected route: port -> customs")
	o.expect("trace k", 0, "waiting delivered", "a relay to carry it", "the last to carry it was relay-0")

	customs := o.group.Process("customs.node0")
	o.must(customs.Signal(syscall.SIGSTOP))
	o.diagnoses("unreachable ledger: customs")
	o.must(customs.Signal(syscall.SIGCONT))
	o.stop("customs.node0", "port.gateway0")
	o.diagnoses("unreachable ledger: customs; process down: port.gateway0", "--keys", o.keysOf("port"))
	o.expect("trace k --from port", 0, "unreachable ledger customs")
	o.expect("status", 0, "unreachable", "up, but not port.gateway0")

	o.start()
	o.must(relay.Signal(syscall.SIGCONT))
	o.eventually("trace k", "verdict executed", "done settled")
	o.eventually("doctor", "Found 0 problems")
}

// R15: a ledger that is restored together with its watermark signs a fork.
func TestFrozenRoute(t *testing.T) {
	o := running(t)
	state := []string{o.layout.NodeData("port.node0"), o.layout.ProcessKeys("port.node0")}
	o.stop("port.gateway0", "port.node0")
	for _, dir := range state {
		o.must(exec.Command("cp", "-Rp", dir, dir+".backup").Run())
	}
	o.start()
	o.expect("call port/echo customs/echo before", 0, "index 1")

	o.stop("relay-0", "port.gateway0", "port.node0")
	for _, dir := range state {
		o.must(os.RemoveAll(dir))
		o.must(os.Rename(dir+".backup", dir))
	}
	o.must(os.Rename(o.layout.ProcessKeys("relay-0"), o.layout.ProcessKeys("later")))
	o.start()
	o.expect("call port/echo customs/echo after --key k --detach", 0, "index 1")
	o.must(os.Rename(o.layout.ProcessKeys("later"), o.layout.ProcessKeys("relay-0")))
	o.start()

	o.eventually("status port customs", "FROZEN")
	o.eventually("doctor", "frozen route: port -> customs", "`ferry admin thaw customs port`")
	o.expect("trace k", 0, "stage saved", "frozen route")
	o.stop("relay-0")
	o.expect("admin thaw customs port", 0, "final at height")
	o.expect("admin thaw customs port", 1, "not a frozen peer")
}
