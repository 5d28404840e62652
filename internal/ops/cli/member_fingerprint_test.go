package cli_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// compareWithANewcomer has one join through port, and wants both to show one fingerprint.
func compareWithANewcomer(port *testnet.Operator) {
	customs := testnet.New(port.TB)
	approve := approveIn(customs.OK(append(strings.Fields("member join customs "+rollOf(port)), testnet.Quick...)...))
	customs.Start()
	port.Expect(approve, 0, "approve customs final")
	if ours, theirs := strings.Fields(rollOf(port))[1], strings.Fields(rollOf(customs))[1]; ours != theirs {
		port.Errorf("the network's fingerprint is %s at port, and %s at the newcomer", ours, theirs)
	}
}

// R20: a founder's first record lists its validators in its own order, which its trust root does not keep.
func TestANewcomerHasTheFoundersFingerprint(t *testing.T) {
	port, bank := founded(t, func(part *netfile.Network) {
		slices.SortFunc(part.Ledgers[0].Validators, func(a, b identity.PublicKey) int {
			return bytes.Compare(b[:], a[:])
		})
	})
	port.Start()
	bank.Start()
	compareWithANewcomer(port)
}

func TestANewcomerHasTheFingerprintOfAFounderThatRotated(t *testing.T) {
	port, _ := twoMembers(t)
	port.Expect("admin rotate port", 0)
	compareWithANewcomer(port)

	exported := filepath.Join(t.TempDir(), "port.member.toml")
	port.OK("member", "export", exported)
	share, err := netfile.Load(exported)
	if port.Must(err); share.Record("port").ID() != port.Network().Record("port").ID() {
		t.Errorf("the file for a newcomer stands for another record:\n%s", share.Record("port").Description)
	}
}

// R20: the edition at which a founder's file gains the newcomer is no part of the newcomer's record.
func TestANewcomerByFilesHasTheFoundersFingerprint(t *testing.T) {
	port, bank := twoMembers(t)
	customs := testnet.New(t)
	own := initMember(customs, "customs", "--relays", "1")
	assemble := []string{"member", "assemble", own}
	port.Expect("admin rotate port", 0)
	for _, founder := range []*testnet.Operator{port, bank} {
		exported := filepath.Join(t.TempDir(), "founder.member.toml")
		founder.OK("member", "add", own)
		founder.OK("member", "export", exported)
		assemble = append(assemble, exported)
	}
	customs.OK(assemble...)
	customs.Start()
	fingerprintAt := func(o *testnet.Operator) string { return strings.Fields(rollOf(o))[1] }
	port.Eventually("member list", fingerprintAt(customs))
	bank.Eventually("member list", fingerprintAt(customs))
}

func TestANewcomerIsTheSameByItsFileAndByItsNode(t *testing.T) {
	port, bank := twoMembers(t)
	ship, approve := joined(t, "ship", rollOf(port), testnet.Quick...)
	port.Expect(approve, 0)
	bank.Expect("member add "+filepath.Join(ship.Layout.Dir, "ship.member.toml"), 0)
	bank.Expect("member list", 0, strings.Fields(rollOf(port))[1])
}

func TestAFirstRecordKeepsTheFingerprintAfterAnEdit(t *testing.T) {
	port := soleMember(t)
	second := colleague(port, "second", "admin")
	before := regexp.MustCompile(`join.: .*`).FindString(port.OK("member", "list"))
	shareRecordKey(port, second)
	edited := strings.Replace(readFile(port, port.Layout.File), "block_ms =", "site = 'quay'\nblock_ms =", 1)
	port.Must(os.WriteFile(second.Layout.File, []byte(edited), 0o600))
	second.Expect("member publish port", 0, "record: 1")
	port.Expect("member list", 0, strings.Fields(before)[2])
}

func TestNobodyJoinsAtARetiredMembersAddress(t *testing.T) {
	port, bank := twoMembers(t)
	bank.Expect("member retire bank", 0)
	_, first, _ := strings.Cut(bank.Network().Ledger("bank").Nodes[0].Address, ":")
	port.Eventually("member list", "retired")
	testnet.New(t).Expect("member join mint "+rollOf(port)+" --hosts 127.0.0.1 --engine sim --base-port "+first, 1,
		"clashes with bank, which is retired")
}

// An earlier release gave a newcomer a file with a founder's validators in another order.
func TestPublishingEndsADifferenceInFirstRecords(t *testing.T) {
	port, bank := founded(t, func(*netfile.Network) {})
	network := bank.Network()
	slices.Reverse(network.Ledger("port").Validators)
	bank.Must(network.Write(bank.Layout.File))
	port.Start()
	bank.Start()
	agree := func() bool { return strings.Fields(rollOf(port))[1] == strings.Fields(rollOf(bank))[1] }
	var wrong error
	if !agree() {
		wrong = errors.New("members that know the same members show two fingerprints")
	}
	openbug.Shows(t, "A member that joined before 0.4.0 may show other fingerprints", wrong)
	port.Expect("member publish port", 0)
	waitUntil(port, "the fingerprints agree", agree)
	var listed [2]struct {
		Stable string `json:"stable_fingerprint"`
	}
	port.Decode(port.OK("member", "list", "--json"), &listed[0])
	if bank.Decode(bank.OK("member", "list", "--json"), &listed[1]); listed[0] != listed[1] {
		t.Errorf("the stable fingerprints are %v", listed)
	}
}
