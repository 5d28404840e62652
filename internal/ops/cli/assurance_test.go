package cli_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// Promise 3: the call waits in the mempool of a machine that is suspended, and its source refunds it meanwhile.
func TestALedgerThatWasSettledWithDoesNotRunItsMempool(t *testing.T) {
	t.Parallel()
	o := testnet.Start(t, testnet.Ledger("port"), testnet.Ledger("customs"), testnet.Ledger("bank"))
	halt := func(halted bool) {
		_, err := o.Control("port").Halt(t.Context(), &simv1.HaltRequest{Halted: halted})
		o.Must(err)
	}
	o.Expect("call bank/echo port/echo first", 0, "executed")
	halt(true)
	const payload, waiting = 20_000, `ferry_ledger_mempool_bytes\S*`
	o.OK("call", "bank/echo", "port/echo", strings.Repeat("x", payload), "--detach", "--timeout", "1h")
	o.Until("port has the call", func() bool { return o.Metric("port.node0", waiting) > payload })
	o.Pause(o.Process("port.node0"))
	settle(o.Operator)
	o.Stop("bank.node0")

	o.Must(o.Process("port.node0").Signal(syscall.SIGCONT))
	halt(false)
	o.Eventually("call port/echo customs/echo --key other --wait 5s", "executed")
	if calls := o.OK("calls", "port/echo", "--incoming", "--json"); strings.Count(calls, "\n") != 1 {
		t.Errorf("port has ended these calls: %.2000s", calls)
	}
	o.Start("bank.node0")
	waitForLog(o.Operator, []string{"port.node0"}, signedAway)
	<-o.Process("port.node0").Done()
}

// A route needs only a relay, even for a call that was sealed before its destination started.
func TestARelayBringsTheWordOfASourceThatTheNodesDoNotReach(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator, _ string) {
		port, bank := nodesOf(o, "port"), o.Network().Ledger("bank").Nodes
		o.Expect("call bank/echo port/echo first", 0, "executed")
		o.Stop(port...)
		o.OK("call", "bank/echo", "port/echo", "--key", "old", "--detach", "--timeout", "1h")
		if len(bank) > 1 {
			o.Stop(bank[0].Name)
		}

		file, err := os.ReadFile(o.Layout.File)
		o.Must(err)
		text, blind := string(file), o.Layout
		for _, node := range bank {
			text = regexp.MustCompile(regexp.QuoteMeta(node.Address)+`\b`).ReplaceAllString(text, ports.Reserve(o.TB))
		}
		blind.File = filepath.Join(o.TempDir(), "network.toml")
		o.Must(os.WriteFile(blind.File, []byte(text), 0o600))
		o.Must(o.Group.StartAll(o.Context(), launch.Specs(blind, slices.DeleteFunc(o.Network().Processes(),
			func(p netfile.Process) bool { return !slices.Contains(port, p.Name) }))))
		o.Eventually("trace old --from bank", "executed")
	})
}

// The route cannot hear of the rotation before the old call, and its root would take two of the three nodes.
func TestASourceThatHasShrunkNeedsOnlyItsPresentQuorum(t *testing.T) {
	port := soleMember(t, "--engine", "comet", "--validators", "2")
	port.Eventually("admin node add port port.node2 "+spareAddress(port)+" --consensus "+spareAddress(port),
		"record: 1")
	bank, approve := joined(t, "bank", rollOf(port), "--engine", "sim")
	bank.Succeeds("admin show bank")
	port.Expect(approve, 0)
	port.Eventually("call port/echo bank/echo", "executed")

	// The pause outlasts the rotation, so the node then counts no earlier word.
	bank.Pause(bank.Group.Process("bank.node0"))
	port.OK("call", "port/echo", "bank/echo", "--key", "old", "--detach", "--timeout", "1h")
	port.OK("admin", "rotate", "port", "--validators", port.Network().Ledger("port").Validators[0].String())
	port.Stop("port.node1")
	bank.Must(bank.Group.Process("bank.node0").Signal(syscall.SIGCONT))
	port.Eventually("trace old --from port", "executed")
}
