package released_test

import (
	"os"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/ops/launch"
)

// The node that is left out misses the upgrade's block, and then cannot copy what follows it.
func leaveOneOut(t *testing.T, released string) {
	t.Parallel()
	n := foundOn(t, released, func(file string) string { return file })
	for _, name := range []string{"port.gateway0", "port.node0", "port.node1", "port.node2"} {
		n.restart(n.Operator, shutDown, name)
		n.awaitReady(name)
	}
	n.Eventually("admin upgrade port", "port.node3 lacks rules")
	spec := n.Group.Process("port.node3").Spec
	n.Stop("port.node3")
	n.Expect("admin upgrade port --without port.node3", 0, "final at height")
	for start := range 2 {
		n.Eventually("call port/gate bank/echo", "executed")
		_ = n.Group.StartAll(n.ctx, []launch.Spec{spec}) // It may end before it is ready.
		node := n.Group.Process("port.node3")
		n.until("port.node3 has ended", func() bool { return node.State() != nil })
		log, err := os.ReadFile(node.Log)
		n.Must(err)
		if node.State().ExitCode() != 1 || strings.Count(string(log), "which this program lacks: install") <= start {
			t.Fatalf("it ended with %v:\n%s", node.State(), log)
		}
	}
	n.Start("port.node3")
	n.awaitReady("port.node3")
}
