package runaway_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/moduletest"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// emptyOnStock takes a node's data away, and starts it on a build with no contracts.
func emptyOnStock(o *testnet.Operator, node *launch.Process) *launch.Process {
	node.Kill()
	o.Must(os.RemoveAll(o.Layout.NodeData(node.Name)))
	spec := node.Spec
	spec.Env = append(spec.Env, stock+"=1")
	started, err := o.Group.Start(spec)
	o.Must(err)
	return started
}

func TestM1AnEmptyNodeNeedsNoNativeContractThatAModuleHasReplaced(t *testing.T) {
	o := running(t, "comet")
	o.Expect("call port/echo customs/desk behave", 0, "executed")
	o.Expect("admin contract upload customs unruly "+moduletest.File(o, moduletest.Probe(o))+" --wait 3m", 0, "final")
	o.Expect("admin contract activate customs unruly --wait 3m", 0, "final")
	o.Expect("call port/echo customs/desk count --wait 3m --timeout 10m", 0, "executed")

	o.Must(emptyOnStock(o, nodes(o)[3]).WaitReady(o.Context()))
	nodes(o)[0].Kill()
	o.Expect("call port/echo customs/desk count --wait 3m --timeout 10m", 0, "executed")
}

func TestAnEmptyNodeThatLacksAContractInForceExitsAndSaysSo(t *testing.T) {
	o := running(t, "comet")
	o.Expect("call port/echo customs/desk behave", 0, "executed")
	node := emptyOnStock(o, nodes(o)[3])
	until(o, "the node", func() string { return ending(node) }, "ended")
	until(o, "its log", func() string { return logOf(o, node) }, "needs contract unruly 1, which this program lacks")
}

func TestANewLedgerWhoseNodesAllLackItsContractSaysSo(t *testing.T) {
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	o.OK("init", "--engine", "comet", "--service", "customs/desk=unruly")
	up := o.Command(o.Context(), "up")
	up.Env = append(up.Environ(), stock+"=1")
	said, err := os.Create(filepath.Join(t.TempDir(), "said"))
	o.Must(err)
	defer said.Close()
	up.Stdout, up.Stderr = said, said
	o.Must(up.Start())
	defer func() { _, _ = up.Process.Signal(syscall.SIGTERM), up.Wait() }() // It may have given up by itself.
	until(o, "its output", func() string {
		text, err := os.ReadFile(said.Name())
		o.Must(err)
		return string(text)
	}, "needs contract unruly 1, which this program lacks")
}
