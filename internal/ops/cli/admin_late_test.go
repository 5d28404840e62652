package cli_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/openbug"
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
	port := soleMember(t)
	reader := colleague(port, "oncall", "reader")
	approver, key := requireApprover(port), anyKey()
	relay := propose(port, "admin relay add port.far --replace port.relay-0 --key "+key)
	retire := propose(port, "member retire port")
	approver.Expect("admin log port --waiting", 0, "record 1, retiring", "removes relay port.relay-0",
		"adds relay port.far with key "+key)
	port.Expect("admin approve port "+retire+" --withdraw", 0)
	for _, number := range []string{relay, retire} {
		if loggedRecord(reader, number).Verify() == nil {
			t.Errorf("any peer would take the record that a reader sees in entry %s", number)
		}
	}
	approver.Expect("admin approve port "+relay, 0, "made")
	port.Must(loggedRecord(reader, relay).Verify())
}

func TestG1AnApproverChecksTheNodesAgain(t *testing.T) {
	port := soleMember(t, "--engine", "comet")
	approver, node := requireApprover(port), port.Network().Ledger("port").Nodes[0]
	slip := propose(port, fmt.Sprintf("admin node move port %s %s --key %s", node.Name, node.Address, anyKey()))
	port.Stop("port.node3")
	approver.RunsOut("admin approve port "+slip+" --wait 8s", "would stop ledger port", "port.node3")
	port.Start("port.node3")
	approver.Expect("admin approve port "+slip, 0, "made")
}

func TestG1UnderRules5AnApproverRefusesWhatTheBrokerWouldMake(t *testing.T) {
	port, bank := membersUnder(t, 5)
	port.Expect("admin relay remove bank.relay-0", 0)
	third := colleague(port, "third", "admin")
	approver, next := requireApprover(port), anyKey()
	relay, window := propose(port, "admin relay add bank.relay-0"), propose(third, "admin key-window port 2h")

	bank.Expect("admin relay add bank.relay-0 --replace bank.relay-0 --key "+next, 0)
	port.Eventually("admin show port", next)
	approver.Expect("admin approve port "+relay, 1, "has no relay bank.relay-0 with that key")

	mislaid, err := identity.LoadKey(third.Layout.AdminKey("port"))
	port.Must(err)
	seeThrough(port, approver, "admin key add port third "+anyKey())
	seeThrough(port, approver, "admin key add port third "+identity.Public(mislaid).String())
	approver.Expect("admin approve port "+window, 1, "was made to key third")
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
	record := loggedRecord(approver, propose(port, "member retire port"))
	var wrong error
	if record.Verify() == nil {
		wrong = errors.New("the log shows an admin a record that any peer would take")
	}
	openbug.Shows(t, "One admin can give peers a record that was never approved", wrong)
}
