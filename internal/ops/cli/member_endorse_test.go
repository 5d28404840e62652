package cli_test

import (
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// joined starts a newcomer, and returns the command that approves it.
func joined(t *testing.T, name, roll string, flags ...string) (*testnet.Operator, string) {
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	approve := approveIn(o.OK(slices.Concat(strings.Fields("member join "+name+" "+roll+" --relays 1"), flags)...))
	o.Start()
	return o, approve
}

// R20.
func TestANewcomerIsAdmittedOnItsEndorsersWord(t *testing.T) {
	port, bank := twoMembers(t)
	ship, approve := joined(t, "ship", rollOf(port), testnet.Quick...)
	port.Expect(approve, 0)
	bank.Expect(approve, 0)
	ship.Expect("member accept ship --endorsers port,bank", 2, "--need")
	ship.Expect("member accept ship --endorsers port,bnak --need 2", 1, `"bnak" is not a peer`)
	ship.Expect("member accept ship --endorsers port,bank --need 2", 0, "final at height")
	ship.Expect("member accept ship --endorsers port,bank --need 2", 0, "already so")
	ship.Expect("admin show ship", 0, "endorsers 2 of port, bank")

	customs, approve := joined(t, "customs", rollOf(port), testnet.Quick...)
	customs.Expect("call customs/echo ship/echo --key early --detach", 0)
	port.Expect("member endorse port customs", 1, "member approve")
	port.Expect(approve, 0)
	port.Expect("member endorse port customs", 0, "endorse customs final")
	port.Expect("admin relay add port.relay-1", 0)
	customs.Eventually("member approvals customs", "Approved by: port", "Yet to approve: bank, ship",
		"port "+strings.Fields(approve)[3])

	port.Expect("member endorse port customs --withdraw", 0, "final at height")
	ship.Eventually("member list", "port active 3")
	bank.Expect(approve, 0)
	bank.Expect("member endorse bank customs", 0)
	ship.Eventually("member list", "bank active 1")
	var approvals struct {
		NotYet       []string `json:"not_yet"`
		Endorsements []struct{ By string }
	}
	customs.Decode(customs.OK("member", "approvals", "customs", "--json"), &approvals)
	if !slices.Equal(approvals.NotYet, []string{"ship"}) || len(approvals.Endorsements) != 1 {
		t.Fatalf("with one endorsement withdrawn: %+v", approvals)
	}

	// Relays bring the last endorsement to a ledger that was down.
	ship.Stop("ship.node0")
	port.Expect("member endorse port customs", 0, "not_yet_at: [ship]")
	port.Expect("member approvals customs", 0, "No answer from: ship")
	ship.Start("ship.node0")
	customs.Eventually("trace early", "executed")
	ship.Eventually("call ship/echo customs/echo", "executed")
	customs.Expect("member approvals customs", 0, "Yet to approve: none")

	ship.Expect("admin peer suspend ship customs", 0)
	ship.Expect("member drop bank", 0)
	ship.Eventually("doctor", "few endorsers", "bank is dropped")
	ship.Expect("member accept ship --off", 0, "final at height")
}

func TestFingerprintsOutlastRecordsAndANewcomersRotation(t *testing.T) {
	port := soleMember(t)
	var roll struct {
		Address string
		Stable  string `json:"stable_fingerprint"`
	}
	port.Decode(port.OK("member", "list", "--json"), &roll)
	port.Expect("admin relay add port.relay-1", 0)
	port.Eventually("member list", "port active 1", roll.Stable)
	testnet.New(t).Expect("member fetch "+roll.Address+" "+roll.Stable, 1, "do not have that fingerprint")

	bank, approve := joined(t, "bank", roll.Address+" "+roll.Stable, "--engine", "comet", "--validators", "1",
		"--block-ms", "100")
	bank.Expect("admin relay add bank.relay-1", 0)
	bank.Eventually("member list", "bank active 1 2 "+strings.Fields(approve)[3])
	bank.Expect("admin rotate bank", 0)
	port.Expect(approve, 0, "add relay bank.relay-1", "admin peer reseal bank port")
	bank.Expect("admin peer reseal bank port", 0)
	port.Expect("call port/echo bank/echo", 0, "executed")
}
