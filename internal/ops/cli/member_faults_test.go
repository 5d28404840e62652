package cli_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/member"
)

func signedByBank(bank *testnet.Operator, number uint64, description []byte) *member.Record {
	key, err := identity.LoadKey(bank.Layout.RecordKey("bank"))
	bank.Must(err)
	record := &member.Record{Network: bank.Network().Name, Name: "bank", Number: number, Description: description}
	record.Sign(key)
	return record
}

// enter puts a record on port's ledger unread, as an earlier release or a faulty proposer can.
func enter(port *testnet.Operator, record *member.Record) {
	network := port.Network()
	client, err := admin.Dial(network, port.Layout, network.Ledger("port"))
	port.Must(err)
	defer client.Close()
	_, err = client.Approve(port.Context(), record)
	port.Must(err)
}

func TestR20AnUnfitRecordIsRefusedAndStopsNoOtherMembersMachine(t *testing.T) {
	port, bank := founded(t, func(*netfile.Network) {})
	port.Start()
	garbled := signedByBank(bank, 1, []byte("nodes = ["))
	answers, err := directory.Exchange(t.Context(), directory.Ledger{Nodes: port.Network().Ledger("port").Nodes}, nil,
		&memberv1.ExchangeRequest{Offers: [][]byte{garbled.Encode()}})
	port.Must(err)
	if !answers.Agree(func(answer *memberv1.ExchangeResponse) bool {
		return strings.HasPrefix(answer.GetRefusal(), "the record of bank: ")
	}) {
		t.Error("the garbled record was admitted")
	}

	clashing, own := bank.Network().Part("bank"), port.Network().Ledger("port").Nodes[0]
	clashing.Ledgers[0].Nodes[0].Address = own.Address
	for _, record := range []*member.Record{garbled, signedByBank(bank, 2, clashing.Describe("bank").Description)} {
		enter(port, record)
		machine := testnet.New(t)
		machine.Expect("member fetch "+rollOf(port), 0, "cannot verify the proofs of bank")
		if l := machine.Network().Written().Ledger("port"); l == nil || !l.Nodes[0].Same(own) {
			t.Errorf("with bank's record %d, the new machine has port as %+v", record.Number, l)
		}
		testnet.New(t).Expect("member join customs "+rollOf(port), 1, "--without")
	}

	port.Expect("member drop port", 1, "keeps its own record")
	port.Expect("member drop bnak", 1, "is not registered")
	port.Expect("member drop bank", 0, "drop the record of bank final")
	port.Expect("member drop bank", 0, "already so")
	testnet.New(t).Expect("member join customs "+rollOf(port), 0, "1 other member")
}

func TestANewcomerIsToldThatAProofIsOlderThanItsValidators(t *testing.T) {
	port, _ := twoMembers(t)
	file := filepath.Join(t.TempDir(), "early.proof")
	port.Expect("call port/echo bank/echo --key early", 0, "executed")
	port.Expect("proof port/echo early --out "+file, 0)
	port.Expect("admin rotate port", 0)
	newcomer := testnet.New(t)
	newcomer.OK(append(strings.Fields("member join customs "+rollOf(port)), testnet.Quick...)...)

	_, advice, code := newcomer.Try("verify", file)
	if code != 1 || !strings.Contains(advice, "older than the validators of port") {
		t.Fatalf("it exits %d: %s", code, advice)
	}
	newcomer.Expect("verify "+file+" "+regexp.MustCompile(`--validators \S+`).FindString(advice), 0, `"early"`)

	altered := regexp.MustCompile(`"salt": ?"....`).ReplaceAllString(readFile(port, file), `"salt":"AAAA`)
	port.Must(os.WriteFile(file, []byte(altered), 0o600))
	newcomer.Expect("verify "+file, 1, "do not act on it")
}

func TestValidateFindsUnknownContractsAndCallers(t *testing.T) {
	port, bank := founded(t, func(part *netfile.Network) {
		if l := part.Ledger("bank"); l != nil {
			l.Services[0].Contract, l.Services[0].Callers = "ehco", []string{"port/echo", "prot/*"}
		}
	})
	bank.Expect("validate", 1, `services[0].contract: this binary has no contract "ehco"`,
		`services[0].callers[1]: the network has no ledger "prot"`)
	port.Expect("validate", 0, "is valid")
	// A member's file names callers in the files of others.
	_, complaint, _ := bank.Try("validate", filepath.Join(bank.Layout.Dir, "bank.member.toml"))
	if !strings.Contains(complaint, "ehco") || strings.Contains(complaint, "callers") {
		t.Errorf("of the member's file it says: %s", complaint)
	}
}
