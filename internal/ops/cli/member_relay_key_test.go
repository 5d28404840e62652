package cli_test

import "testing"

// R20: a relay that is shown its own deliveries under another name steps back for them.
func TestAMemberCannotRenameAnothersRelayByListingItsKey(t *testing.T) {
	port, bank := twoMembers(t)
	port.Stop("port.relay-0")
	port.Expect("admin relay add port.twin --key "+bank.Network().Relay("bank.relay-0").Key.String(), 0)
	bank.Eventually("admin show bank", "port.twin")
	port.Expect("call port/echo bank/echo", 0, "executed")
	bank.Eventually("status --json", `"carrier": "bank.relay-0"`)
}
