package cli_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// isRefused offers the other ledger a retirement of port's, made with its record key and some admins' key files.
func isRefused(port *testnet.Operator, admins ...string) bool {
	port.Helper()
	network := port.Network()
	record := network.Record("port").Draft()
	record.Number, record.Standing = record.Number+1, member.Retiring
	var consents []member.Consent
	for _, file := range admins {
		key, err := identity.LoadKey(file)
		port.Must(err)
		consent, err := member.ConsentTo(record.Statement(), key)
		port.Must(err)
		consents = append(consents, *consent)
	}
	key, err := identity.LoadKey(port.Layout.RecordKey("port"))
	port.Must(err)
	record = record.WithConsents(consents)
	record.Sign(key)
	return slices.Equal(directory.Push(port.Context(), network, record, key), []string{"bank"})
}

// withApproval runs a command to its end, with a colleague's approval.
func withApproval(o, colleague *testnet.Operator, line string, said ...string) {
	o.Helper()
	colleague.Expect(approval(colleague, propose(o, line)), 0)
	o.Expect(line, 0, said...)
}

func TestG1ARecordKeyAloneRetiresNoMemberThatRequiresApprovals(t *testing.T) {
	port, bank := twoMembers(t)
	approver := requireApprover(port)
	bank.Eventually("member list", "port active 1")
	if own := port.Layout.AdminKey("port"); !isRefused(port) || !isRefused(port, own, own) {
		t.Fatal("bank takes port for retiring, which too few of port's admins have approved")
	}
	withApproval(port, approver, "admin relay add port.relay-1")
	bank.Eventually("admin show bank", "port.relay-1")
	if isRefused(port, port.Layout.AdminKey("port"), approver.Layout.AdminKey("port")) {
		t.Fatal("bank refuses what two admins have approved")
	}
	bank.Eventually("member list", "retiring")
}

func TestG1APeerThatWasDownFollowsAChangeOfEveryAdmin(t *testing.T) {
	port, bank := twoMembers(t)
	approver := requireApprover(port)
	bank.Eventually("member list", "port active 1")
	bank.Stop("bank.node0")
	var former []string
	for _, o := range []*testnet.Operator{port, approver} {
		former = append(former, filepath.Join(t.TempDir(), "admin.key"))
		o.Must(identity.WriteSecret(former[len(former)-1], []byte(readFile(o, o.Layout.AdminKey("port")))))
	}
	withApproval(port, approver, "admin rekey port", "name the admins in the record final")
	withApproval(approver, port, "admin rekey port", "with the record key runs `ferry member publish port`")
	port.Eventually("doctor", "unnamed admins")
	port.Expect("member publish port", 0, "record: 3")
	bank.Start("bank.node0")
	bank.Eventually("member list", "port active 3")
	if !isRefused(port, former...) {
		t.Error("bank takes the word of keys that were replaced")
	}
	withApproval(port, approver, "admin key require port 1", "record: 4")
	port.Expect("admin relay add port.relay-1", 0)
	bank.Eventually("admin show bank", "port.relay-1")
}

func TestG1AMemberWithApprovalsReplacesALostRecordKey(t *testing.T) {
	port, bank := twoMembers(t)
	approver := requireApprover(port)
	const renew = "member publish port --new-key"
	approver.Expect(approval(approver, propose(port, renew)), 0)
	bank.Expect(approveIn(port.OK(strings.Fields(renew)...))+" --replace-key", 0)
	if !isRefused(port) {
		t.Error("the new record key needs no approvals")
	}
	withApproval(port, approver, "admin relay add port.relay-1")
	bank.Eventually("admin show bank", "port.relay-1")
}

func upgraded(o *testnet.Operator, ledger string) {
	o.Expect("admin upgrade "+ledger, 0)
	o.Eventually("admin upgrade "+ledger, "already so")
}

func TestG1ALedgerThatRequiredApprovalsBeforeItsUpgradeNamesItsAdmins(t *testing.T) {
	port, bank := membersUnder(t, registry.GuardedRules-1)
	upgraded(bank, "bank")
	approver := requireApprover(port)
	withApproval(port, approver, "admin relay add port.relay-1")
	withApproval(port, approver, "admin upgrade port")
	port.Eventually("doctor", "unnamed admins")
	withApproval(port, approver, "member publish port")
	if bank.Eventually("member list", "port active 2"); !isRefused(port) {
		t.Error("the record key still needs no approvals")
	}
}

func TestG1APeerUnderEarlierRulesTakesRecordsThatNameAdmins(t *testing.T) {
	port, bank := membersUnder(t, registry.GuardedRules-1)
	upgraded(port, "port")
	withApproval(port, requireApprover(port), "admin relay add port.relay-1")
	bank.Eventually("admin show bank", "port.relay-1")
	if upgraded(bank, "bank"); !isRefused(port) {
		t.Error("after its upgrade bank asks for no approvals")
	}
}

// goneWithApprovals returns a settlement that has only the signature of bank's record key.
func goneWithApprovals(t *testing.T) (port, bank, approver *testnet.Operator, file string) {
	port, bank = twoMembers(t)
	approver = requireApproverAt(bank, "bank")
	port.Eventually("member list", "bank active 1")
	port.Succeeds("call port/echo bank/echo", "executed")
	bank.Must(bank.Group.Stop())
	port.Expect("call port/echo bank/echo --detach --key payment", 0, "saved")
	file = filepath.Join(t.TempDir(), "settlement.json")
	port.OK("admin", "peer", "suspend", "port", "bank")
	draftUndated(port, "port", "bank", file)
	approver.Expect("admin settlement approve bank "+file, 1, "settlement sign")
	bank.Expect(signingOf(file), 0, "settlement approve")
	return port, bank, approver, file
}

func TestG1ARecordKeyAloneSettlesForNoMemberThatRequiresApprovals(t *testing.T) {
	port, bank, approver, file := goneWithApprovals(t)
	apply, approve := "admin settlement apply port "+file, "admin settlement approve bank "+file
	port.Expect(apply, 1, "needs 2 of the admins", "has 0")
	bank.Expect(approve, 0)
	bank.Expect(approve, 0, "has 1")
	port.Expect(apply, 1, "has 1")
	approver.Expect(approve, 0)
	port.Expect(apply, 0, "final at height")
	proof := filepath.Join(t.TempDir(), "proof")
	port.Succeeds("proof port/echo payment --out " + proof)
	bank.Expect("verify "+proof+" --settlement "+file, 0)
}

func TestG1ASurvivorSettlesWithAMemberWhoseAdminsKeysAreLost(t *testing.T) {
	port, bank, _, file := goneWithApprovals(t)
	port.Expect("member drop bank", 0)
	port.Expect("admin settlement apply port "+file, 0, "final at height")
	proof := filepath.Join(t.TempDir(), "proof")
	port.Succeeds("proof port/echo payment --out " + proof)
	bank.Expect("verify "+proof+" --settlement "+file, 1, "NOT proven", "has 0")
}
