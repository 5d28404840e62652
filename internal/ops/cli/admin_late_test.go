package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/ops/admin"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// loggedRecord is the record in an entry of port's log, as one person is shown it.
func loggedRecord(o *testnet.Operator, number string) *member.Record {
	var log struct{ Entries []registry.LogEntry }
	o.Decode(o.OK("admin", "log", "port", "--json", "--from", number), &log)
	var change registry.Change
	o.Decode(string(log.Entries[0].Change), &change)
	return change.SetMember
}

func TestG1AnApproverReadsARecordAndAReaderCannotSpreadIt(t *testing.T) {
	port, _ := twoMembers(t)
	reader := colleague(port, "oncall", "reader")
	approver, key := requireApprover(port), anyKey()
	relay := propose(port, "admin relay add port.far --replace port.relay-0 --key "+key)
	retire := propose(port, "member retire port")
	approver.Expect("admin log port --waiting", 0, "record 2, retiring", "removes relay port.relay-0",
		"adds relay port.far with key "+key)
	port.Expect("admin approve port "+retire+" --withdraw", 0)
	for _, number := range []string{relay, retire} {
		if loggedRecord(reader, number).Verify() == nil {
			t.Errorf("any peer would take the record that a reader sees in entry %s", number)
		}
	}
	approver.Expect("admin approve port "+relay, 0, "is approved")
	port.Expect("admin relay add port.far --replace port.relay-0 --key "+key, 0)
	port.Eventually("admin show port", key)
}

func TestG1AnApproverChecksTheNodesAgain(t *testing.T) {
	port := soleMember(t, "--engine", "comet")
	approver, node := requireApprover(port), port.Network().Ledger("port").Nodes[0]
	slip := propose(port, fmt.Sprintf("admin node move port %s %s --key %s", node.Name, node.Address, anyKey()))
	port.Stop("port.node3")
	approver.RunsOut("admin approve port "+slip+" --wait 8s", "would stop ledger port", "port.node3")
	port.Start("port.node3")
	approver.Expect("admin approve port "+slip, 0, "is approved")
}

func TestG1ApprovedRenewalsFinishUnderANewAdminKey(t *testing.T) {
	port := testnet.Running(t)
	port.Stop("relay-0") // The rotation's segment then waits, to be resealed.
	approver := requireApprover(port)
	for _, line := range []string{"admin rotate port", "admin reencrypt port", "admin rekey port"} {
		approver.Expect("admin approve port "+propose(port, line), 0, "made")
	}
	for _, line := range []string{"admin rekey port", "admin reencrypt port", "admin rotate port"} {
		if number := propose(port, line); number != "" {
			t.Errorf("ferry %s proposes change %s", line, number)
		}
	}
	if approvals := seeThrough(port, approver, "admin peer reseal port customs"); approvals != 1 {
		t.Errorf("a reseal took %d approvals", approvals)
	}
}

// The first run was cut short after its change was final, and before it had put the token's file in place.
func TestACorrectedExpiryTakesEffect(t *testing.T) {
	o := soleMember(t)
	path, create := o.Layout.Token("port", "guest"), "admin token create port guest --services echo --expires "
	o.Expect(create+"2400h", 0)
	o.Must(os.Rename(path, path+identity.PendingSuffix))
	o.Expect(create+"24h", 0, "final at height", "token_file")
}

func TestANewRecordKeyIsNeverOneFromABackup(t *testing.T) {
	o := soleMember(t)
	path := o.Layout.RecordKey("port")
	o.Expect("member publish port --new-key", 0)
	leaked := readFile(o, path)
	o.Expect("member publish port --new-key", 0)
	for _, restored := range []string{path, path + identity.PendingSuffix} {
		o.Must(os.WriteFile(restored, []byte(leaked), 0o600))
		if o.Expect("member publish port --new-key", 0, "final at height"); readFile(o, path) == leaked {
			t.Errorf("the key that came back as %s is the record key again", restored)
		}
	}
}

func TestAnOrderThatWasEditedGetsNoSecondSignature(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.OK("init", "--engine", "comet")
	order, key := filepath.Join(t.TempDir(), "order.json"), anyKey()
	o.Expect("admin reseat port "+order+" --validators "+key, 0, "signatures: 1")
	o.Must(os.WriteFile(order, []byte(strings.Replace(readFile(o, order), key, anyKey(), 1)), 0o600))
	o.Expect("admin reseat port "+order, 1, "is not what key")
}

func TestG1OneAdminCannotSpreadARecordThatWaits(t *testing.T) {
	port := soleMember(t)
	approver := requireApprover(port)
	number := propose(port, "member retire port")
	port.Expect("admin approve port "+number+" --withdraw", 0)
	if loggedRecord(approver, number).Verify() == nil {
		t.Error("the log shows an admin a record that any peer would take")
	}

	// Only the command that drafted a record signs it.
	number = propose(port, "member retire port")
	approver.Expect("admin approve port "+number, 0, "is approved")
	propose(port, "member retire port --undo")
	if loggedRecord(approver, number).Verify() == nil {
		t.Error("the command that undoes a retirement has published it")
	}
	port.Expect("admin approve port "+number+" --withdraw", 0)
	approver.Expect("admin approve port "+number+" --withdraw", 0)
	var log struct{ Entries []registry.LogEntry }
	port.Decode(port.OK("admin", "log", "port", "--json"), &log)
	approved(port, "admin relay add port.far", strconv.Itoa(len(log.Entries)+1), " --keys "+approver.Layout.Keys)
}

func TestG1AnEndorsementThatWasApprovedLateIsFinishedThoughAMemberHasPublishedSince(t *testing.T) {
	port, bank := twoMembers(t)
	port.Expect("member add "+initMember(testnet.New(t), "mint", "--relays", "0"), 0)
	approver := requireApprover(port)
	const endorse = "member endorse port mint"
	approver.Expect("admin approve port "+propose(port, endorse), 0, "is approved")
	bank.Expect("admin relay add bank.far", 0)
	port.Eventually("admin show port", "bank.far")
	if number := propose(port, endorse); number != "" {
		t.Errorf("the repeat proposes change %s", number)
	}
}

func TestG1AnApproverChecksAnUpgradeAgain(t *testing.T) {
	port := (&stage{rules: registry.OldestRules}).foundAlone(t)
	approver := requireApprover(port)
	number := propose(port, "admin upgrade port")
	port.Stop("port.node3")
	approver.Expect("admin approve port "+number, 1, "port.node3 does not answer", "--without")
	approver.Expect("admin approve port "+number+" --without port.node2,port.node3", 1, "would halt")
	approver.Succeeds("admin approve port "+number+" --without port.node3", "made")
}

// The change is that of a command which saw the plan a moment before it took effect.
func TestG1AnUpgradeThatHasTakenEffectIsNotCalledOff(t *testing.T) {
	port := (&stage{rules: registry.OldestRules}).found(t)
	port.Expect("admin upgrade port", 0)
	approver, network := requireApprover(port), port.Network()
	client, err := admin.Dial(network, port.Layout, network.Ledger("port"))
	port.Must(err)
	defer client.Close()
	_, waiting, err := client.Sign(t.Context(), registry.Change{Upgrade: &registry.Upgrade{}})
	port.Must(err)
	approver.Expect(fmt.Sprint("admin approve port ", waiting.Number), 1, "too late")
}

func TestG1ARepeatReportsNoChangeThatHasSinceLostItsEffect(t *testing.T) {
	port, bank := twoMembers(t)
	approver := requireApprover(port)
	trust := "admin peer trust port bank --validators " + validatorsOf(bank, "bank")
	approver.Expect("admin approve port "+propose(port, trust), 0, "made")
	bank.Expect("admin rotate bank", 0)
	bank.Expect("call bank/echo port/echo", 0, "executed")
	if propose(port, trust) == "" {
		t.Error("the command says that port trusts validators which a rotation has since replaced")
	}

	const create = "admin token create port brief --services echo --expires 3s"
	approver.Expect("admin approve port "+propose(port, create), 0, "made")
	token := port.Layout.Token("port", "brief") + identity.PendingSuffix
	port.Eventually("query port/echo --token-file "+token, "expired")
	if propose(port, create) == "" {
		t.Error("the command says that it has made a token which has expired")
	}
}

func TestG1AReseatNeedsEnoughAdminsAndNoLaterRotation(t *testing.T) {
	port := (&stage{rules: registry.OldestRules}).foundAlone(t, "--validators", "1")
	approver, dir := requireApprover(port), t.TempDir()
	order := func(name string) (file string) {
		file = filepath.Join(dir, name)
		port.Expect("admin reseat port "+file+" --validators "+port.OK("member", "key", "port.node0"), 0)
		port.Expect("admin reseat port "+file, 0, "signatures: 1")
		return file
	}
	restore := "restore port --old-validators-gone " + port.Layout.NodeData("port.node0") + " --order "
	file := readFile(port, port.Layout.File)
	stale := order("stale")
	port.Must(os.WriteFile(port.Layout.File, []byte(file), 0o600))
	seeThrough(port, approver, "admin rotate port")
	approver.Expect("admin reseat port "+stale, 0, "signatures: 2")
	port.Stop("port.gateway0", "port.node0")
	file = readFile(port, port.Layout.File)
	port.Must(os.WriteFile(port.Layout.File, []byte(readFile(port, approver.Layout.File)), 0o600))
	port.Expect(restore+stale, 1, "those of this data are")
	port.Must(os.WriteFile(port.Layout.File, []byte(file), 0o600))

	fresh := order("fresh")
	port.Expect(restore+fresh, 1, "1 of the ledger's admins have signed")
	for range 2 {
		approver.Expect("admin reseat port "+fresh, 0, "signatures: 2")
	}
	port.Expect(restore+fresh, 0, "Restored port")
	port.Start()
	approver.Eventually("admin log port", "admin, approver rotate to")
}
