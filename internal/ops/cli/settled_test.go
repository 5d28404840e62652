package cli_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// drafted stops bank for good, and returns port's draft of a settlement, which has one call.
func drafted(t *testing.T) (port, bank *testnet.Operator, file string) {
	port, bank = twoMembers(t)
	port.Succeeds("call port/echo bank/echo", "executed")
	bank.Must(bank.Group.Stop())
	port.Expect("call port/echo bank/echo --detach --key payment", 0, "saved")
	file = filepath.Join(t.TempDir(), "settlement.json")
	port.OK("admin", "peer", "suspend", "port", "bank")
	draftUndated(port, "port", "bank", file)
	return port, bank, file
}

// draftUndated writes a draft as release 0.6.0 does, so that its signer need not wait for the calls' deadlines.
func draftUndated(o *testnet.Operator, survivor, gone, file string) {
	o.Helper()
	o.OK("admin", "settlement", "draft", survivor, gone, file)
	content, err := os.ReadFile(file)
	o.Must(err)
	o.Must(os.WriteFile(file, regexp.MustCompile(`,\s*"deadline": "[^"]*"`).ReplaceAll(content, nil), 0o600))
}

func signingOf(file string) string {
	return "admin settlement sign bank " + file + " --no-archive --roll-back-rest"
}

func amend(o *testnet.Operator, file, old, amended string) {
	content, err := os.ReadFile(file)
	o.Must(err)
	o.Must(os.WriteFile(file, []byte(strings.Replace(string(content), old, amended, 1)), 0o600))
}

func TestACorrectedSettlementIsNotSaidToBeApplied(t *testing.T) {
	port, bank, file := drafted(t)
	apply, deal := "admin settlement apply port "+file, strings.Repeat("ab", 32)
	amend(bank, file, `"calls"`, `"locked_deals": ["`+deal+`"], "calls"`)
	bank.Expect(signingOf(file), 0)
	port.Expect(apply, 0, "final at height")
	port.Expect(apply, 0, "already so")

	amend(bank, file, "rolled-back", "executed")
	bank.Expect(signingOf(file)+" --written 1", 0)
	port.Expect(apply, 1, "index 2", "executed", "cancelled", "cannot be undone")

	amend(bank, file, "executed", "rolled-back")
	bank.Expect(signingOf(file)+" --committed "+deal, 0)
	port.Expect(apply, 1, deal, "cannot be undone")
}

func TestSigningAgainDropsNoCommittedDeal(t *testing.T) {
	_, bank, file := drafted(t)
	deal := strings.Repeat("ab", 32)
	amend(bank, file, `"calls"`, `"locked_deals": ["`+deal+`"], "calls"`)
	bank.Expect(signingOf(file)+" --committed "+deal, 0)
	bank.Expect(signingOf(file), 1, deal, "--committed")
	bank.Expect(signingOf(file)+" --committed "+deal, 0)
}

func settledWithBank(t *testing.T) *testnet.Operator {
	port, bank, file := drafted(t)
	bank.Expect(signingOf(file), 0)
	port.Expect("admin settlement apply port "+file, 0, "final at height")
	return port
}

func TestASettledMemberIsNotEndorsed(t *testing.T) {
	settledWithBank(t).Expect("member endorse port bank", 1, "gone for good")
}

func TestNeitherANewcomerNorItsApprovalWaitsForASettledMember(t *testing.T) {
	port := settledWithBank(t)
	mint := testnet.New(t)
	t.Cleanup(mint.LogOnFailure)
	joined := mint.OK(append(strings.Fields("member join mint "+rollOf(port)+" --relays 1"), testnet.Quick...)...)
	if mint.Network().Ledger("bank") != nil || !strings.Contains(joined, "gone for good: bank") {
		t.Errorf("it takes bank for a peer:\n%s", joined)
	}
	mint.Start()
	mint.Eventually("admin show mint", "mint.node0 rules")
	port.Expect(approveIn(joined), 0)
	mint.Eventually("call mint/echo port/echo", "executed")
	mint.Expect("call mint/echo bank/echo --detach", 1)
	port.Expect("member list", 0, "bank gone")

	mint.Stop("mint.node0")
	reboot(mint, "mint")
	mint.Start("mint.node0")
	mint.Eventually("call mint/echo port/echo", "executed")
}

func TestASettlementContradictsNoReceipt(t *testing.T) {
	port, bank := twoMembers(t)
	port.Succeeds("call port/echo bank/echo --key paid", "executed")
	bank.Must(bank.Group.Stop())
	file := filepath.Join(t.TempDir(), "settlement.json")
	port.OK("admin", "peer", "suspend", "port", "bank")
	port.OK("admin", "settlement", "draft", "port", "bank", file)
	applying := func(index uint64, key, outcome, result string) string {
		editSettlement(bank, file, func(s *admin.Settlement) {
			s.Calls = []admin.SettledCall{
				{From: "echo", To: "echo", Index: index, Key: key, Outcome: outcome, Result: []byte(result)},
			}
		})
		bank.Expect(signingOf(file)+" --written 1", 0)
		return "admin settlement apply port " + file
	}
	for _, done := range []string{"final at height", "already so"} {
		port.Expect(applying(1, "paid", "rolled-back", ""), 1, "index 1 as cancelled", "ended as executed")
		port.Expect(applying(1, "paid", "executed", "more"), 1, `"more"`, "ended as executed")
		port.Expect(applying(1, "other", "executed", ""), 1, `"other" in the file`)
		port.Expect(applying(2, "other", "executed", ""), 1, "index 2", "never sent")
		port.Expect(applying(1, "paid", "executed", ""), 0, done)
	}
}
