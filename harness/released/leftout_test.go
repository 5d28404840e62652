package released_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/openbug"
)

// withOneOldNode returns a network under rules 2 in which only port.node3 of port's nodes has the second release.
func withOneOldNode(t *testing.T) *upgrading {
	t.Parallel()
	n := foundOn(t, secondRelease)
	for _, name := range []string{"port.node0", "port.node1", "port.node2"} {
		n.restart(n.Operator, shutDown, name)
	}
	return n
}

// The second release crashes if it copies a state that it cannot run, so it must not miss the upgrade's block.
func TestANodeOfTheSecondReleaseThatIsLeftOutSaysWhatToInstall(t *testing.T) {
	n := withOneOldNode(t)
	const upgrade = "admin upgrade port --without port.node3"
	n.Eventually("admin upgrade port", "port.node3 lacks rules")
	n.Expect(upgrade+" --at 1000000", 1, "would crash", "nothing was sent")

	spec := n.Group.Process("port.node3").Spec
	n.Stop("port.node3")
	n.Expect(upgrade, 1, "port.node3 does not answer", "--replace port.node3")
	n.Expect("admin show port", 0, "in force rules 2")

	n.Must(n.Group.StartAll(n.ctx, []launch.Spec{spec}))
	n.Eventually("admin upgrade port", "port.node3 lacks rules")
	n.Expect(upgrade, 0, "final at height")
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

func TestANodeOfTheSecondReleaseThatLacksTheUpgradesBlockSaysWhatToInstall(t *testing.T) {
	n := withOneOldNode(t)
	n.Eventually("admin upgrade port", "port.node3 lacks rules")
	n.Expect("admin upgrade port --without port.node3", 0, "final at height")
	node, spans := n.Group.Process("port.node3"), n.spans("port")
	n.until("port.node3 has ended", func() bool { return node.State() != nil })
	n.Must(os.RemoveAll(n.Layout.NodeData(node.Name)))
	n.Must(os.Truncate(node.Log, 0))
	n.until("the upgrade's block is old", func() bool { return n.spans("port") >= spans+3 })

	_ = n.Group.StartAll(n.ctx, []launch.Spec{node.Spec}) // It may end before it is ready.
	node = n.Group.Process(node.Name)
	var log []byte
	var err error
	n.until("port.node3 has ended, or blames its peers", func() bool {
		ended := node.State() != nil
		log, err = os.ReadFile(node.Log)
		n.Must(err)
		return ended || strings.Contains(string(log), "are not those of its state statement")
	})
	if !strings.Contains(string(log), "which this program lacks: install") {
		err = fmt.Errorf("it does not say what to install:\n%.1000s", log)
	}
	openbug.Shows(t, "A node of the second release that misses its ledger's upgrade does not say what to install", err)
}
