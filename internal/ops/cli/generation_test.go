package cli_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// onMachineOf runs a command on the machine of these nodes of port, and returns the generation that it names.
func onMachineOf(o *testnet.Operator, nodes []string, args ...string) string {
	o.Helper()
	defer hideAllBut(o, nodes)()
	return regexp.MustCompile(`in generation ([-0-9a-f]+)`).FindStringSubmatch(o.OK(args...))[1]
}

// hideAllBut leaves only these nodes of port their keys.
func hideAllBut(o *testnet.Operator, nodes []string) (undo func()) {
	away := o.TempDir()
	others := slices.DeleteFunc(nodesOf(o, "port"), func(node string) bool { return slices.Contains(nodes, node) })
	for _, node := range others {
		o.Must(os.Rename(o.Layout.ProcessKeys(node), filepath.Join(away, node)))
	}
	return func() {
		for _, node := range others {
			o.Must(os.Rename(filepath.Join(away, node), o.Layout.ProcessKeys(node)))
		}
	}
}

func TestDoctorGivesTheCommandThatJoinsMachinesWhichWereVouchedForOneByOne(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	port := nodesOf(o, "port")
	o.Expect("call port/echo customs/echo first", 0, "executed")
	o.Stop(port...)
	var furthest process.Generation
	for _, node := range port {
		var begun process.Generation
		o.Must(begun.UnmarshalText([]byte(onMachineOf(o, []string{node}, "vouch", "port"))))
		if begun.Height >= furthest.Height {
			furthest = begun
		}
	}
	o.Start(port...)
	mend := "vouch port --generation " + furthest.String()
	o.Eventually("doctor", "ferry "+mend)
	o.Stop(port...)
	for _, node := range port {
		onMachineOf(o, []string{node}, strings.Fields(mend)...)
	}
	o.Start()
	o.Eventually("call port/echo customs/echo next --key next", "executed", "index 2")
}

// The peer verifies the ledger through both recoveries, of which it is told nothing.
func TestARecoveryGoesFromMachineToMachine(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	port := nodesOf(o, "port")
	only, _ := loseAllData(t, o)

	restored := onMachineOf(o, port[:1], "restore", "port", only)
	if second := onMachineOf(o, port[1:2], "restore", "port", only); second != restored {
		t.Fatalf("one source gives generations %s and %s", restored, second)
	}
	o.Start()
	o.Eventually("call port/echo customs/echo next --key next", "executed", "index 3")

	o.Expect("vouch port", 1, "stop port.node0")
	// The last node to stop has every block that another has attested.
	o.Stop(port[3], port[2], port[1], port[0])
	for _, node := range port[1:] {
		o.Must(os.RemoveAll(o.Layout.NodeData(node)))
		keepOnlyKeys(o, node)
	}
	undo := hideAllBut(o, port[1:])
	o.Expect("vouch port", 1, "no node on this machine has any block")
	undo()
	vouched := onMachineOf(o, port[:1], "vouch", "port")
	o.Expect("vouch port --generation "+restored, 1, "the data of port.node0", "no part of generation")
	o.Expect("vouch port --generation 2", 2, "not the name of a generation")
	onMachineOf(o, port[1:2], "vouch", "port", "--generation", vouched)
	o.Start()
	o.Eventually("call port/echo customs/echo last --key last", "executed", "index 4")
}
