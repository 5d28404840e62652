package cli_test

import (
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// port's admin has a second member of its own under bank's name. bank's machine knows the true record key.
func TestASettlementThatTheGoneMemberNeverSignedDoesNotVerify(t *testing.T) {
	port, bank := twoMembers(t)
	port.Succeeds("call port/echo bank/echo", "executed")
	bank.Must(bank.Group.Stop())
	port.Expect("call port/echo bank/echo --detach --key payment", 0, "saved")

	second := testnet.New(t)
	second.OK("member", "assemble", initMember(second, "bank", "--relays", "1"))
	second.Start("bank.node0")
	second.Eventually("admin show bank", "bank.node0 rules")
	var roll struct {
		Address string
		Members []struct{ Fingerprint string }
	}
	second.Decode(second.OK("member", "list", "--json"), &roll)
	port.OK("member", "approve", roll.Address, roll.Members[0].Fingerprint, "--replace-key")
	second.Stop("bank.node0")

	file, proof := filepath.Join(t.TempDir(), "settlement.json"), filepath.Join(t.TempDir(), "proof")
	port.OK("admin", "peer", "suspend", "port", "bank")
	port.OK("admin", "settlement", "draft", "port", "bank", file)
	second.OK("admin", "settlement", "sign", "bank", file, "--no-archive", "--roll-back-rest")
	port.OK("admin", "settlement", "apply", "port", file)
	port.Succeeds("proof port/echo payment --out " + proof)
	bank.Expect("verify "+proof, 1, "NOT proven", "--settlement")
	bank.Expect("verify "+proof+" --settlement "+file, 1, "NOT proven", "is not signed with the key")
	bank.Expect("verify "+proof+" --trust-survivor", 0, "proves neither")
}
