package cli_test

import (
	"os"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestRestoreTakesOldBlocksFromANodeThatRunsElsewhere(t *testing.T) {
	o, young := testnet.Running(t, "--engine", "comet"), t.TempDir()
	defer o.LogOnFailure()
	nodes := []string{"port.node0", "port.node1", "port.node2", "port.node3"}
	o.Expect("call port/echo customs/echo pay --key invoice", 0, "executed")
	elsewhere, _ := stopAttested(o, nodes)
	copyStateAlone(o, o.Layout.NodeData(elsewhere), young)
	here := slices.DeleteFunc(nodes, func(node string) bool { return node == elsewhere })
	for _, node := range here {
		o.Must(os.RemoveAll(o.Layout.NodeData(node)))
	}
	o.Start(elsewhere)
	o.Must(os.Remove(o.Layout.ProcessKey(elsewhere)))
	o.Eventually("restore port "+young, "Restored port")
	o.Expect("calls port/echo --from "+o.Layout.NodeData(here[0]), 0, "invoice")
}
