package cli_test

import (
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func TestARelayOnItsOwnMachineCarriesAfterEveryNodeHasMovedAndItHasRestarted(t *testing.T) {
	port, bank := twoMembers(t)
	machine := testnet.New(t)
	t.Cleanup(machine.LogOnFailure)
	machine.Expect("member fetch "+rollOf(port), 0)
	port.Stop("port.relay-0")
	bank.Stop("bank.relay-0")
	key, err := identity.LoadKey(port.Layout.ProcessKey("port.relay-0"))
	port.Must(err)
	port.Must(identity.WriteKey(machine.Layout.ProcessKey("port.relay-0"), key))
	machine.Start()
	for name, o := range map[string]*testnet.Operator{"port": port, "bank": bank} {
		o.OK("admin", "node", "move", name, name+".node0", spareAddress(o))
		logs(o, name+".node0", "its own address or key has changed")
		port.Eventually("call port/echo bank/echo", "executed")
	}
	machine.Stop("port.relay-0")
	machine.Start()
	port.Eventually("call port/echo bank/echo", "executed")
}
