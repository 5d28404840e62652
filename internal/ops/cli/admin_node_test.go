package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// soleMember runs the ledger port, whose every node answers.
func soleMember(t *testing.T, flags ...string) *testnet.Operator {
	t.Parallel()
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	o.OK("member", "assemble", initMember(o, "port", append(flags, "--relays", "1")...))
	o.Start()
	awaitNodes(o)
	return o
}

func awaitNodes(o *testnet.Operator) {
	var answers []string
	for _, node := range o.Network().Ledger("port").Nodes {
		answers = append(answers, node.Name+" rules")
	}
	o.Eventually("admin show port", answers...)
}

func mistyped(key identity.PublicKey) identity.PublicKey {
	key[7] ^= 1
	return key
}

// R14: the node that is replaced says that it has no validator key.
func TestAValidatorThatHidesItsKeyLosesItsSeat(t *testing.T) {
	o := soleMember(t, "--engine", "comet")
	l := o.Network().Ledger("port")
	add := fmt.Sprintf("admin node add port port.node4 %s --consensus %s", spareAddress(o), spareAddress(o))
	o.Expect(add, 0)
	o.Start("port.node4")
	awaitNodes(o)
	o.Expect(add+" --replace port.node33", 1, `no node "port.node33"`)

	o.Must(os.RemoveAll(o.Layout.SigningKeys(l, 3)))
	o.Must(os.Mkdir(o.Layout.SigningKeys(l, 3), 0o700))
	o.Expect("admin node remove port port.node3", 1, "is a validator")
	o.Expect(add+" --replace port.node3", 0, "seat port.node4 in place of port.node3 final")
	o.Expect(add+" --replace port.node3", 0)
	awaitNodes(o)
	shown := o.OK("admin", "show", "port")
	for node, key := range l.Validators {
		if seated := strings.Contains(shown, key.String()); seated != (node != 3) {
			t.Errorf("the key of node %d is a validator: %t", node, seated)
		}
	}
}

func TestASpareIsRemovedWhileAValidatorIsDown(t *testing.T) {
	o := soleMember(t, "--engine", "comet")
	o.Expect(fmt.Sprintf("admin node add port port.node4 %s --consensus %s", spareAddress(o), spareAddress(o)), 0)
	o.Start("port.node4")
	awaitNodes(o)
	o.Stop("port.node3")
	// Its keys are on its own machine, so only what it once proved to the others tells it from a spare.
	l := o.Network().Ledger("port")
	o.Must(os.RemoveAll(o.Layout.SigningKeys(l, 3)))
	running := []string{"port.node0", "port.node1", "port.node2", "port.node4"}
	o.Stop(running...)
	o.Start(running...)
	o.Expect("admin node remove port port.node3", 1, "is a validator")
	o.Expect("admin node remove port port.node4", 0, "record: 2")
}

func TestAValidatorThatHidesItsKeyDoesNotPassForASpareThatIsDown(t *testing.T) {
	o := soleMember(t, "--engine", "comet")
	o.Expect(fmt.Sprintf("admin node add port port.node4 %s --consensus %s", spareAddress(o), spareAddress(o)), 0)
	l := o.Network().Ledger("port")
	keys, spare := o.Layout.SigningKeys(l, 3), l.Node("port.node4").Key
	key, err := identity.LoadKey(filepath.Join(keys, l.Validators[3].String()+".key"))
	o.Must(err)
	o.Must(os.RemoveAll(keys))
	o.Must(os.Mkdir(keys, 0o700))
	o.Stop("port.node3") // Until then it proves the key that it has in memory.
	o.Start("port.node3")
	o.Eventually("admin node remove port port.node3 --wait 3s", "nothing shows which validator key is whose")

	// It takes only the key to make a proof that the spare has it.
	o.Must(os.WriteFile(filepath.Join(o.Layout.NodeState("port.node3"), "proven-"+spare.String()),
		identity.ProvePossession(key, spare), 0o600))
	o.Eventually("admin node remove port port.node3 --wait 3s", "nothing shows which validator key is whose")
}

func TestNoSlipStopsAReplicatedLedger(t *testing.T) {
	o := soleMember(t, "--engine", "comet")
	l := o.Network().Ledger("port")
	rotate := func(last identity.PublicKey) string {
		return fmt.Sprintf("admin rotate port --validators %s,%s,%s,%s", l.Validators[0], l.Validators[1],
			l.Validators[2], last)
	}
	o.Expect(rotate(mistyped(l.Validators[3])), 1, "holds validator key", "nothing was sent")
	second, err := o.Layout.NewValidator(l, 0)
	o.Must(err)
	o.Expect(rotate(second), 1, "port.node0 holds two of the keys")

	// With three others running, the ledger can correct a mistake.
	move := "admin node move port port.node1 " + l.Nodes[1].Address
	slip := move + " --key " + mistyped(l.Nodes[1].Key).String()
	o.Expect(slip, 0, "record: 1")
	o.Expect(move+" --key "+l.Nodes[1].Key.String(), 0, "record: 2")
	awaitNodes(o)

	o.Stop("port.node3")
	for _, slip := range []string{slip, move + " --consensus " + spareAddress(o)} {
		o.Eventually(slip+" --wait 3s", "would stop ledger port", "port.node3")
	}
	o.Expect("admin node move port port.node3 "+spareAddress(o)+" --consensus "+spareAddress(o), 0, "record: 3")
}

func TestNoSlipStopsALedgerOfOneNode(t *testing.T) {
	o := soleMember(t)
	node := o.Network().Ledger("port").Nodes[0]
	move := "admin node move port port.node0 " + node.Address + " --key "
	o.Expect(move+mistyped(node.Key).String(), 1, "would stop ledger port", "identity.key")

	o.Must(os.Remove(o.Layout.ProcessKey(node.Name)))
	key, err := identity.CreateKey(o.Layout.ProcessKey(node.Name))
	o.Must(err)
	o.Expect(move+key.String(), 0, "record: 1")
	o.Stop(node.Name)
	o.Start()
	o.OK("proceed", "port") // The machine remembers nothing under the new key.
	o.Eventually("admin key-window port 2h", "port set the key window")
}

// Only one of four nodes runs, and it holds the only seat.
func TestSparesThatDoNotRunCannotOutnumberALedger(t *testing.T) {
	o := soleMember(t, "--engine", "comet", "--validators", "1")
	add := func(node int) string {
		return fmt.Sprintf("admin node add port port.node%d %s --consensus %s", node, spareAddress(o), spareAddress(o))
	}
	o.Eventually(add(1), "record: 1")
	o.Eventually(add(2), "record: 2")
	o.Eventually(add(3), "record: 3")
	o.Expect("admin node remove port port.node1", 0, "record: 4")
}
