package cli_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestALedgerWithADeadMachineLeavesRules4OnceThatIsReplaced(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	file := initMember(o, "port", "--engine", "comet", "--relays", "1")
	part, err := netfile.Load(file)
	o.Must(err)
	part.Ledgers[0].Rules = 4
	o.Must(part.Write(file))
	o.OK("member", "assemble", file)
	o.Start()
	awaitNodes(o)

	o.Stop("port.node3")
	o.Expect("admin upgrade port --without port.node3", 1, "nothing was sent", "--replace port.node3")
	add := fmt.Sprintf("admin node add port port.node4 %s --consensus %s", spareAddress(o), spareAddress(o))
	o.Expect(add, 0)
	o.Start("port.node4")
	o.Expect(add+" --replace port.node3", 0, "seat port.node4 in place of port.node3 final")
	o.Eventually("admin upgrade port", "final at height")
}
