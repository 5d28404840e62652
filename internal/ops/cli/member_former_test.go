package cli_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// forgetRecords leaves an admin's machine as one that has followed no record.
func forgetRecords(o *testnet.Operator) string {
	machine := testnet.New(o.TB)
	o.Must(os.WriteFile(machine.Layout.File, []byte(readFile(o, o.Layout.File)), 0o600))
	return " --network " + machine.Layout.File
}

// O5, O14: the member's file, and the admin's machine, know only the keys that have been replaced.
func TestNoRepeatedCommandBringsBackAReplacedKey(t *testing.T) {
	port, bank := twoMembers(t)
	add := "member add " + filepath.Join(bank.Layout.Dir, "bank.member.toml")
	former, next := bank.Network().Relay("bank.relay-0").Key, identity.Public(identity.NewKey())
	bank.Expect("admin relay add bank.relay-0 --replace bank.relay-0 --key "+next.String(), 0)
	port.Eventually("admin show port", next.String())

	port.Expect(add+forgetRecords(port), 0)
	port.Expect("admin relay add bank.relay-0"+forgetRecords(port), 0, "already so", "key: "+next.String())

	approveIn(bank.OK("member", "publish", "bank", "--new-key"))
	port.Expect(approveIn(bank.OK("member", "publish", "bank", "--new-key"))+" --replace-key", 0)
	port.Expect(add+forgetRecords(port), 1, "has approved another record key for bank")
	if shown := port.OK("admin", "show", "port"); strings.Contains(shown, former.String()) {
		t.Errorf("the replaced key is registered:\n%s", shown)
	}
}

func TestAddingAFileAgainLeavesARemovedRelayOut(t *testing.T) {
	o, fleet := testnet.Running(t), testnet.New(t)
	file := filepath.Join(fleet.Layout.Dir, "fleet.toml")
	o.Must((&netfile.Network{
		Name: o.Network().Name, Relays: []netfile.Relay{{Name: "hired", Key: identity.Public(identity.NewKey())}},
	}).Write(file))
	o.Expect("member add "+file, 0, "add relay hired final")
	o.Expect("admin relay remove hired", 0)
	o.Expect("member add "+file, 0)
	if shown := o.OK("admin", "show", "port"); strings.Contains(shown, "hired") {
		t.Errorf("the relay is back:\n%s", shown)
	}
}

// O13: the first approval fails, and leaves the newcomer's first validators in the file.
func TestAnApprovalRegistersTheValidatorsOfItsFingerprint(t *testing.T) {
	port, bank := soleMember(t), testnet.New(t)
	first := approveIn(bank.OK(append(strings.Fields("member join bank "+rollOf(port)), testnet.Quick...)...))
	bank.Start()
	port.Stop("port.node0", "port.relay-0")
	port.Expect(first+" --wait 1s", 1)
	bank.Stop("bank.relay-0", "bank.relay-1")
	port.Start("port.node0")
	bank.Expect("admin rotate bank", 0)

	var roll struct {
		Address string
		Members []struct{ Name, Fingerprint string }
	}
	bank.Decode(bank.OK("member", "list", "--json"), &roll)
	port.Expect("member approve "+roll.Address+" "+roll.Members[0].Fingerprint, 0, "add peer bank final")
	port.Expect("member list --json", 0, roll.Members[0].Fingerprint)
	got, want := port.Network().Ledger("bank").LatestValidators(), bank.Network().Ledger("bank").LatestValidators()
	if !slices.Contains(got, want[0]) {
		t.Errorf("port's file has the validators %v, want %v", got, want)
	}
}

// O18, R21: the ledger is down meanwhile, and no relay brings it the record that says so.
func TestNoCallIsSavedToAPeerThatRetiredWhileSuspended(t *testing.T) {
	port, bank := founded(t, func(part *netfile.Network) { part.Relays = nil })
	port.Start()
	bank.Start()
	port.Expect("admin peer suspend port bank", 0)
	port.Stop("port.gateway0", "port.node0")
	bank.Expect("member retire bank --without port", 0, "close the routes")
	port.Start()
	port.Expect("admin peer resume port bank", 0, "note that bank is retired")
	port.Expect("call port/echo bank/echo --detach", 1, "bank is retired")
}

// O2.
func TestUpLeavesOutAProcessWhoseKeyWasReplaced(t *testing.T) {
	o := soleMember(t)
	elsewhere := identity.Public(identity.NewKey())
	o.Expect("admin relay add port.relay-0 --replace port.relay-0 --key "+elsewhere.String(), 0)
	o.Stop("port.relay-0", "port.gateway0", "port.node0")
	processes, stop := up(o)
	defer stop()
	if len(processes) != 2 || strings.Contains(processes[0].Name+processes[1].Name, "relay") {
		t.Errorf("it runs %v", processes)
	}
}
