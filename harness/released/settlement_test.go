package released_test

import (
	"path/filepath"
	"testing"
)

// The release could overlook what the newest rules keep.
func signWithIt(t *testing.T, released string) {
	t.Parallel()
	n := foundOn(t, released, func(file string) string { return file })
	nodes := []string{"port.node0", "port.node1", "port.node2", "port.node3"}
	for _, name := range nodes {
		n.restart(n.Operator, shutDown, name)
		n.awaitReady(name)
	}
	n.raiseRules("port")
	n.Eventually("call port/gate bank/echo", "executed")
	n.Stop(nodes...)

	file := filepath.Join(t.TempDir(), "settlement.json")
	n.old.OK("admin", "peer", "suspend", "bank", "port")
	n.old.OK("admin", "settlement", "draft", "bank", "port", file)
	sign := "admin settlement sign port " + file
	for _, name := range nodes {
		sign += " --from " + n.Layout.NodeData(name)
	}
	n.old.Expect(sign, 1, "which this program lacks")
	n.Expect(sign, 0)
	n.old.Expect("admin settlement apply bank "+file, 0, "final at height")

	n.old.Expect("admin settlement sign port "+file+" --no-archive", 0)
	n.Expect("admin settlement apply bank "+file, 0, "already so")
}
