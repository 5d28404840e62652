package cli_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/directory"
	"tidewater.example/ferry/internal/ops/launch"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// O15: each node listens behind NAT, and nothing forwards the new addresses. The nodes with the middle keys keep the
// links that they dial themselves.
func TestASecondMoveIsRefusedWhileTheFirstNodeIsCutOff(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	t.Cleanup(o.LogOnFailure)
	o.OK("member", "assemble", initMember(o, "port", "--engine", "comet", "--relays", "1"))
	l := o.Network().Ledger("port")
	specs := launch.Specs(o.Layout, o.Network().Processes())
	for i, spec := range specs {
		if node := l.Node(spec.Name); node != nil {
			specs[i].Args = append(spec.Args, "--consensus-listen", node.ConsensusAddress)
		}
	}
	o.Must(o.Group.StartAll(o.Context(), specs))
	awaitNodes(o)
	nodes := slices.SortedFunc(slices.Values(l.Nodes), func(a, b netfile.Node) int {
		return bytes.Compare(a.Key[:], b.Key[:])
	})
	move := func(node netfile.Node, to string) string {
		return fmt.Sprintf("admin node move port %s %s --consensus %s", node.Name, node.Address, to)
	}
	o.Expect(move(nodes[1], spareAddress(o)), 0, "record: 1")
	logs(o, nodes[1].Name, "its own address or key has changed")
	for _, node := range []netfile.Node{nodes[0], nodes[2], nodes[3]} {
		logs(o, node.Name, "another list of nodes")
	}
	awaitNodes(o)
	second := move(nodes[2], spareAddress(o)) + " --wait 5s"
	for refused := false; !refused; {
		_, said, code := o.Try(strings.Fields(second)...)
		if code == 0 {
			t.Fatal("the second move was accepted")
		}
		refused = strings.Contains(said, "would stop ledger port")
	}
	o.Expect(move(nodes[1], nodes[1].ConsensusAddress), 0, "record: 2")
}

// O13: the gateway is down while the record spreads, so its own ledger cannot tell it.
func TestAGatewayFindsItsNodeAfterAMoveThatItMissed(t *testing.T) {
	port, _ := twoMembers(t)
	machine := testnet.New(t)
	t.Cleanup(machine.LogOnFailure)
	machine.Expect("member fetch "+rollOf(port), 0)
	port.Stop("port.gateway0")
	key, err := identity.LoadKey(port.Layout.ProcessKey("port.gateway0"))
	port.Must(err)
	port.Must(identity.WriteKey(machine.Layout.ProcessKey("port.gateway0"), key))

	port.Expect("admin node move port port.node0 "+spareAddress(port), 0)
	logs(port, "port.node0", "its own address or key has changed")
	machine.Start()
	port.Eventually("call port/echo bank/echo", "executed")
}

// No other ledger's word counts for a node's key, so the gateways must hear of that from the node.
func TestALoneNodeStaysAWhileAfterItsKeyIsReplaced(t *testing.T) {
	o := soleMember(t)
	node := o.Network().Ledger("port").Nodes[0]
	o.Must(os.Remove(o.Layout.ProcessKey(node.Name)))
	key, err := identity.CreateKey(o.Layout.ProcessKey(node.Name))
	o.Must(err)
	began := time.Now()
	o.Expect(fmt.Sprintf("admin node move port port.node0 %s --key %s", node.Address, key), 0)
	logs(o, node.Name, "its own address or key has changed")
	if stayed := time.Since(began); stayed < directory.Spreading {
		t.Errorf("it left after %v", stayed)
	}
}

// O15, X6.
func TestANodeThatHasLostItsSeatCanBeRemoved(t *testing.T) {
	o := soleMember(t, "--engine", "comet", "--validators", "5")
	v := o.Network().Ledger("port").Validators
	o.Expect(fmt.Sprintf("admin rotate port --validators %s,%s,%s,%s", v[0], v[1], v[2], v[3]), 0)
	o.Expect("admin node remove port port.node4", 0, "final at height")
	logs(o, "port.node4", "waiting until the network lists this process")
	awaitNodes(o)
	machine := testnet.New(t)
	machine.Expect("member fetch "+rollOf(o), 0)
	if nodes := machine.Network().Ledger("port").Nodes; len(nodes) != 4 {
		t.Errorf("a new machine knows of %v", nodes)
	}
}

// O13: the ledger can take its peer's record only once that peer has answered, at the address in the record.
func TestALedgerThatBootsFindsItsPeerAfterAMoveThatItMissed(t *testing.T) {
	port, bank := twoMembers(t)
	port.Eventually("call port/echo bank/echo first --key first", "executed")
	port.Stop("port.node0")
	reboot(port, "port")
	bank.Expect("admin node move bank bank.node0 "+spareAddress(bank), 0)
	logs(bank, "bank.node0", "its own address or key has changed")
	port.Start()
	port.Eventually("call port/echo bank/echo next --key next --wait 5s", "executed", "index 2")
}
