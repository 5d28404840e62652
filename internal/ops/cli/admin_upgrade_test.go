package cli_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestALedgerWithADeadMachineUpgradesOnceThatIsReplaced(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	file := initMember(o, "port", "--engine", "comet", "--relays", "1")
	part, err := netfile.Load(file)
	o.Must(err)
	part.Ledgers[0].Rules = broker.OldestRules
	o.Must(part.Write(file))
	o.OK("member", "assemble", file)
	o.Start()
	awaitNodes(o)

	o.Stop("port.node3")
	o.Expect("admin upgrade port", 1, "nothing was sent", "port.node3 does not answer")
	add := fmt.Sprintf("admin node add port port.node4 %s --consensus %s", spareAddress(o), spareAddress(o))
	o.Expect(add, 0)
	o.Start("port.node4")
	o.Expect(add+" --replace port.node3", 0, "seat port.node4 in place of port.node3 final")
	o.Eventually("admin upgrade port", "final at height")
}
