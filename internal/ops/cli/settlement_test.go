package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"tidewater.example/ferry/internal/ops/admin"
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
	draftUndated(port, "port", "bank", file)
	second.OK("admin", "settlement", "sign", "bank", file, "--no-archive", "--roll-back-rest", "--without", "port")
	port.OK("admin", "settlement", "apply", "port", file)
	port.Succeeds("proof port/echo payment --out " + proof)
	bank.Expect("verify "+proof, 1, "NOT proven", "--settlement")
	bank.Expect("verify "+proof+" --settlement "+file, 1, "NOT proven", "is not signed with the key")
	bank.Expect("verify "+proof+" --trust-survivor", 0, "proves neither")
}

func editSettlement(o *testnet.Operator, file string, edit func(*admin.Settlement)) {
	var s admin.Settlement
	content, err := os.ReadFile(file)
	o.Must(err)
	o.Decode(string(content), &s)
	edit(&s)
	content, err = json.Marshal(s)
	o.Must(err)
	o.Must(os.WriteFile(file, content, 0o600))
}

func TestASettlementVouchesOnlyForTheKeysThatWereSigned(t *testing.T) {
	port, bank, file := drafted(t)
	amend(port, file, "payment", "trifle")
	bank.Expect(signingOf(file), 0)
	amend(port, file, "trifle", "payment")
	apply := "admin settlement apply port " + file
	port.Expect(apply, 1, "keys are not as they were signed")

	// With its first signature alone, the file is as the last release signs it.
	var signatures [][]byte
	editSettlement(port, file, func(s *admin.Settlement) { signatures, s.Signatures = s.Signatures, s.Signatures[:1] })
	port.Expect(apply, 1, "no signature covers the calls' keys")
	port.Expect(apply+" --unsigned-keys", 0, "final at height")
	proof := filepath.Join(t.TempDir(), "proof")
	port.Succeeds("proof port/echo payment --out " + proof)
	verify := "verify " + proof + " --settlement " + file
	bank.Expect(verify, 1, "NOT proven", "must sign the settlement again")
	editSettlement(port, file, func(s *admin.Settlement) { s.Signatures = signatures })
	bank.Expect(verify, 1, "NOT proven", "keys are not as they were signed")
	amend(port, file, "payment", "trifle")
	bank.Expect(verify, 1, "NOT proven", `signed for as "trifle"`)

	amend(bank, file, "trifle", "payment")
	bank.Expect(signingOf(file), 0)
	bank.Expect(verify, 0, "the admin of bank signed")
}

func TestTraceDoesNotSayThatAGoneLedgerDecidedACall(t *testing.T) {
	port, bank := twoMembers(t)
	port.Succeeds("call port/echo bank/echo", "executed")
	bank.Must(bank.Group.Stop())
	port.Expect("call port/echo bank/echo --detach --key late", 0, "saved")
	file := filepath.Join(t.TempDir(), "settlement.json")
	port.OK("admin", "peer", "suspend", "port", "bank")
	draftUndated(port, "port", "bank", file)
	bank.OK("admin", "settlement", "sign", "bank", file, "--no-archive", "--roll-back-rest")
	port.OK("admin", "settlement", "apply", "port", file)
	port.Eventually("trace late", "by agreement")
	if trace := port.OK("trace", "late"); len(regexp.MustCompile(`unknown +\w+ +on`).FindAllString(trace, -1)) != 4 {
		t.Errorf("only the saving and the settling are known, but the trace is:\n%s", trace)
	}
}

func TestVerifyReadsASettlementThatAnOutcomeDoesNotNeed(t *testing.T) {
	o, proof := testnet.Running(t), filepath.Join(t.TempDir(), "proof")
	o.Succeeds("call port/echo customs/echo --key payment", "executed")
	o.Succeeds("proof port/echo payment --out " + proof)
	o.Expect("verify "+proof, 0)
	o.Expect("verify "+proof+" --settlement "+proof+".missing", 1, "proof.missing")
}
