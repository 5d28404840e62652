package cli_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// saveUpTo saves calls whose keys start with a prefix, until one is in a block past a height. It returns that block.
func saveUpTo(o *testnet.Operator, prefix string, height uint64) uint64 {
	for number := 0; ; number++ {
		key := fmt.Sprint(prefix, "-", number)
		o.Succeeds("call port/echo customs/echo --detach --key "+key, "saved")
		var saved struct {
			Height uint64 `json:"saved_height"`
		}
		o.Decode(o.OK("call", "port/echo", "customs/echo", "--detach", "--key", key, "--json"), &saved)
		if saved.Height == 0 {
			o.Fatal("a saved call has no height")
		} else if saved.Height > height {
			return saved.Height
		}
	}
}

// R15: port ran on a backup for longer than it truly had. One machine is off during the mending, and comes back with
// that false history before the nodes that have lost their data.
func TestEmptyNodesFollowTheTrueHistoryBesideAFalseNode(t *testing.T) {
	t.Parallel()
	for _, empties := range []int{1, 2} {
		t.Run(fmt.Sprint(empties), func(t *testing.T) {
			t.Parallel()
			o := testnet.New(t)
			defer o.LogOnFailure()
			o.OK(slices.Concat([]string{"init"}, testnet.Quick, []string{"--engine", "comet"})...)
			network := o.Network()
			network.Ledger("port").EmptyBlocks = new(false)
			o.Must(network.Write(o.Layout.File))
			// The peer stays off, so that it sees neither history.
			port := nodesOf(o, "port")
			own := append(slices.Clone(port), "port.gateway0")
			misled, empty, sound := port[0], port[1:1+empties], port[1+empties:]
			o.Start(own...)
			early := saveUpTo(o, "early", 0)
			o.Stop(own...)
			backup := snapshot(o, port...)
			o.Start(own...)
			o.Eventually("proceed port --without customs", "Told port.node0, port.node1, port.node2, port.node3")
			top := saveUpTo(o, "true", early+24)
			o.Stop(own...)
			trueData := snapshot(o, sound...)

			backup()
			loseGateway(o)
			reboot(o, "port")
			o.Start(port...)
			o.Eventually("proceed port --without customs", "Told port.node0, port.node1, port.node2, port.node3")
			o.Start(own...)
			saveUpTo(o, "false", top+3)
			o.Stop("port.gateway0", port[3], port[2], port[1], misled)

			trueData()
			for _, node := range empty {
				o.Must(os.RemoveAll(o.Layout.NodeData(node)))
				keepOnlyKeys(o, node)
			}
			reboot(o, "port")
			onMachineOf(o, port[1:], "vouch", "port", "--old-validators-gone")
			o.Start(append([]string{misled}, sound...)...)
			o.Start(own...)
			o.Succeeds("call port/echo customs/echo --detach --key afterwards", "saved")
			o.Expect("trace true-0 --from port", 0, "saved")
			o.Expect("trace false-0 --from port", 1, "no call")
			for _, node := range port[1:] {
				if ended := o.Group.Process(node).State(); ended != nil {
					t.Errorf("%s ended: %v", node, ended)
				}
			}
		})
	}
}
