package released_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/ops/launch"
)

// The fourth release crashes if it copies a state that it cannot read, so it must not miss the upgrade's block.
func leaveOneOut(t *testing.T, released string) {
	t.Parallel()
	n := foundOn(t, released, func(file string) string { return file })
	for _, name := range []string{"port.gateway0", "port.node0", "port.node1", "port.node2"} {
		n.restart(n.Operator, shutDown, name)
		n.awaitReady(name)
	}
	const upgrade = "admin upgrade port --without port.node3"
	n.Eventually("admin upgrade port", "port.node3 lacks rules")
	n.Expect(upgrade+" --at 1000000", 1, "would crash", "nothing was sent")

	spec := n.Group.Process("port.node3").Spec
	n.Stop("port.node3")
	n.Expect(upgrade, 1, "port.node3 does not answer", "--replace port.node3")
	n.Expect("admin show port", 0, fmt.Sprint("in force rules ", broker.OldestRules))

	n.Must(n.Group.StartAll(n.ctx, []launch.Spec{spec}))
	n.awaitReady("port.node3")
	n.Eventually(upgrade, "final at height")
	for start := range 2 {
		node := n.Group.Process("port.node3")
		n.until("port.node3 has ended", func() bool { return node.State() != nil })
		log, err := os.ReadFile(node.Log)
		n.Must(err)
		if node.State().ExitCode() != 1 || strings.Count(string(log), "which this program lacks: install") <= start {
			t.Fatalf("it ended with %v:\n%s", node.State(), log)
		}
		if start == 0 {
			n.Eventually("call port/gate bank/echo", "executed")
			_ = n.Group.StartAll(n.ctx, []launch.Spec{spec}) // It may end before it is ready.
		}
	}
}
