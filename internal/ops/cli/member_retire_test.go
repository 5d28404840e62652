package cli_test

import (
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// bank's deal is prepared at port and never reaches customs. bank is then lost, so no peer knows of port's leg.
func TestAMemberCannotRetireWhileItsOwnLegIsOpen(t *testing.T) {
	t.Parallel()
	port, customs, bank := testnet.New(t), testnet.New(t), testnet.New(t)
	assemble := []string{
		"member", "assemble", initMember(port, "port", "--relays", "0"),
		initMember(customs, "customs", "--relays", "0"), initMember(bank, "bank", "--relays", "1"),
	}
	for _, o := range []*testnet.Operator{port, customs, bank} {
		o.OK(assemble...)
		t.Cleanup(o.LogOnFailure)
		o.Start()
	}
	bank.Succeeds("call bank/echo port/echo", "executed")
	bank.Succeeds("call bank/echo customs/echo", "executed")
	customs.Stop("customs.node0")
	bank.Expect("deal bank/echo port/echo a customs/echo b --timeout 1h --detach", 0)
	port.Eventually("pending port/echo", "bank/echo")
	bank.Must(bank.Group.Stop())
	customs.Start("customs.node0")

	file := filepath.Join(t.TempDir(), "settlement.json")
	port.OK("admin", "peer", "suspend", "port", "bank")
	port.OK("admin", "settlement", "draft", "port", "bank", file)
	bank.Expect(signingOf(file), 0)
	port.Expect("admin settlement apply port "+file, 0, "final at height")

	port.RunsOut("member retire port --wait 3s", "port/echo has an open leg")
	port.RunsOut("member retire port --wait 3s --without bank", "port/echo has an open leg")
	port.Expect("member retire port --without customs", 0, "close the routes")
}
