package released_test

import (
	"fmt"
	"regexp"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/ops/launch"
)

// leaveOlderRules takes both ways of docs/operate/upgrades.md, from the programs of a release that ran such rules.
func leaveOlderRules(t *testing.T, released string) {
	t.Parallel()
	n := foundOn(t, released, func(file string) string {
		return regexp.MustCompile(`rules = \d+`).ReplaceAllString(file, fmt.Sprint("rules = ", broker.OldestRules-1))
	})
	load := n.startLoad()
	load.leaveCallsOpen()
	load.exportProofs(n.old)

	t.Log("bank installs this build too early on one node, and again once it has left those rules")
	spec := n.Group.Process("bank.node3").Spec
	n.Stop("bank.node3")
	n.Expect("ledger bank.node3", 1, fmt.Sprint("bank is under rules ", broker.OldestRules-1),
		"the other nodes go on with an earlier release")
	load.settleSome()
	n.Must(n.Group.StartAll(n.ctx, []launch.Spec{spec}))
	n.old.Eventually("admin upgrade bank", "final at height")
	n.restart(n.Operator, crash, "bank.node3")
	n.awaitReady("bank.node3")
	load.replace(n.Operator, wipe, "bank.node2")

	t.Log("carrier is lifted")
	load.replace(n.Operator, shutDown, "carrier.node0", "carrier.gateway0")
	n.raiseFrom(broker.OldestRules, "carrier")

	load.finishOpenCalls()

	t.Log("port, which has been their peer under the older rules, is lifted with a stop")
	n.old.Expect("admin show port", 0, fmt.Sprint("in force rules ", broker.OldestRules-1))
	n.restart(n.Operator, shutDown, "port.gateway0", "port.relay-0", "port.node0", "port.node1", "port.node2",
		"port.node3")
	n.awaitReady("port.node0", "port.node1", "port.node2", "port.node3", "port.gateway0")
	load.settleSome()
	n.raiseFrom(broker.OldestRules, "port")

	load.stop()
	load.review()
	load.checkDestinations()
	load.verifyProofs()
	n.checkLogs()
}
