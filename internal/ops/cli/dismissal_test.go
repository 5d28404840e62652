package cli_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// Promise 3: a supervisor starts each node again, and by then the survivor is out of reach.
func TestADismissalOutlastsARestart(t *testing.T) {
	o := settledAfter(t, "comet", func(o *testnet.Operator) {
		for _, node := range nodesOf(o, "port") {
			o.Pause(o.Group.Process(node))
		}
	})
	port := nodesOf(o, "port")
	for _, node := range port {
		o.Must(o.Group.Process(node).Signal(syscall.SIGCONT))
	}
	hasEnded := func(node string) bool { return o.Group.Process(node).State() != nil }
	waitUntil(o, "a node has stood down", func() bool {
		o.Try("call", "port/echo", "customs/echo", "--detach", "--wait", "2s")
		return slices.ContainsFunc(port, hasEnded)
	})
	o.Stop(nodesOf(o, "bank")...)
	for _, node := range port {
		o.Group.Process(node).Kill()
	}
	o.Start(port...)
	waitForLog(o, port, "its own disk: these validators must not run again", "only to run them all the same")
	o.Expect("call port/echo customs/echo --detach --wait 2s", 1)
}

// U1: over a third of the nodes have had the operator's word, and each then restarts by itself.
func TestADismissalThatWasOverruledEndsNoNode(t *testing.T) {
	o := settledAfter(t, "comet", func(o *testnet.Operator) { o.Stop(nodesOf(o, "port")...) })
	port := nodesOf(o, "port")
	o.Start(port...)
	waitForLog(o, port, signedAway)
	o.Stop(port[2:]...)
	o.Eventually("proceed port --without bank", "Told port.node0, port.node1")
	o.Start(port[2:]...)
	for i, node := range port {
		o.Stop(node)
		o.Start(node)
		o.Eventually(fmt.Sprint("call port/echo customs/echo --wait 5s --key after-", i), "executed")
	}
	for _, node := range port {
		if state := o.Group.Process(node).State(); state != nil {
			t.Errorf("%s has ended: %v", node, state)
		}
	}
}
