package released_test

import "testing"

// Only port's nodes have this build. Its gateway, the relays and its peers verify it through both kinds of recovery.
func recoverBesideIt(t *testing.T, released string) {
	t.Parallel()
	n := foundOn(t, released, func(file string) string { return file })
	load, nodes := n.startLoad(), []string{"port.node0", "port.node1", "port.node2", "port.node3"}
	// The last node to stop has every block that another has.
	for _, recovery := range [][]string{{"restore", "port", n.Layout.NodeData(nodes[3])}, {"vouch", "port"}} {
		load.settleSome()
		n.Stop(nodes...)
		n.OK(recovery...)
		n.Start(nodes...)
	}
	load.settleSome()
	load.exportProofs(n.old)
	load.stop()
	load.review()
	load.verifyProofs()
}
