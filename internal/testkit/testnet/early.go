package testnet

import (
	"os"
	"os/exec"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
)

// Disown has a source attest the calls that send makes, and then forget them. Their delivery is verified by the
// destination, and reaches no block there. send must return once it has seen them offered early. Both ledgers are
// simulated. The relay is left stopped, and the source is back at data from before those calls.
func (n *Net) Disown(source, destination string, send func()) {
	n.Helper()
	node := source + ".node0"
	processes := []string{node}
	for _, gateway := range n.Network.Ledger(source).Gateways {
		processes = append(processes, gateway.Name)
	}
	state := []string{n.Layout.NodeData(node), n.Layout.ProcessKeys(node)}
	n.Stop(processes...)
	for _, dir := range state {
		n.Must(exec.CommandContext(n.Ctx, "cp", "-Rp", dir, dir+".backup").Run())
	}
	n.Start(processes...)

	n.LoseDelivery(destination, send)

	n.Stop(processes...)
	for _, dir := range state {
		n.Must(os.RemoveAll(dir))
		n.Must(os.Rename(dir+".backup", dir))
	}
	n.OK("vouch", source)
	n.Start(processes...)
}

// LoseDelivery has a simulated ledger verify the calls that send makes, and then lose them. The relay is left stopped.
func (n *Net) LoseDelivery(destination string, send func()) {
	n.Helper()
	control := n.Control(destination)
	halt := func(halted bool) {
		_, err := control.Halt(n.Ctx, &simv1.HaltRequest{Halted: halted})
		n.Must(err)
	}
	drop := func(share float64) {
		_, err := control.DropTransactions(n.Ctx, &simv1.DropTransactionsRequest{Share: share})
		n.Must(err)
	}
	halt(true)
	send()
	n.Stop("relay-0")
	drop(1)
	halt(false)
	n.Until("the delivery is lost", func() bool {
		return n.Metric(destination+".node0", "ferry_ledger_mempool_transactions") == 0
	})
	drop(0)
}
