package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/ledger"
)

func TestAnEmptyLedgerProceedsOnlyOnItsNodesOwnKeys(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	defer o.LogOnFailure()
	o.OK(slices.Concat([]string{"init"}, testnet.Quick, []string{"--engine", "comet"})...)
	reboot(o, "port")
	o.Start(nodesOf(o, "port")[:3]...)
	o.Eventually("doctor", awaitsPeer)

	// The network file has the first admin's key, which may have been replaced in the blocks that are lost.
	keys := t.TempDir()
	copyDir(o, filepath.Join(o.Layout.Keys, "ledgers"), filepath.Join(keys, "ledgers"))
	o.Expect("proceed port --without customs --keys "+keys, 1, "the node's own key")
	o.Expect("proceed port --without customs", 0, "Told port.node0, port.node1, port.node2 not")
	o.Eventually("doctor", "start or reconnect port.node3")
	o.OK("proceed", "port", "--without", "port.node3")
	o.Eventually("admin service add port/desk echo", "final at height")
}

// Promise 1: the operator was wrong to proceed, and the false history is the longer by the time the witness is back.
func TestALateWitnessStopsALedgerThatHasPassedItsBlock(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator, _ string) {
		port, peers := nodesOf(o, "port"), slices.Concat(nodesOf(o, "customs"), nodesOf(o, "bank"))
		o.Expect("call port/echo customs/echo first", 0, "executed")
		o.Stop(append(port, "relay-0")...)
		putBack := snapshot(o, port...)
		o.Start(port...)
		saved := saveUpTo(o, "true", 0)
		waitUntil(o, "bank keeps that block", func() bool { return keptBy(o, "bank.*") >= saved })
		o.Stop(slices.Concat([]string{"port.gateway0"}, port, peers)...)

		putBack()
		loseGateway(o)
		reboot(o, "port")
		o.Start(port...)
		o.OK("proceed", "port", "--without", "customs,bank")
		o.Start("port.gateway0")
		saveUpTo(o, "false", keptBy(o, "*"))
		o.Start(peers...)
		waitForLog(o, port, "its ledger has two histories")
		for _, node := range port {
			o.Group.Process(node).Kill() // The others may be about to end too.
		}
	})
}

// keptBy returns the highest block of port that any of some nodes keeps.
func keptBy(o *testnet.Operator, nodes string) (height uint64) {
	lists, _ := filepath.Glob(filepath.Join(o.Layout.NodeData(nodes), "handovers", "port", "*"))
	for _, path := range lists {
		for _, handover := range sighting.ReadList(path).GetHandovers() {
			height = max(height, handover.GetHeight())
		}
	}
	return height
}

// Promise 1: no other member has seen the call.
func TestAGatewayHoldsItsLedgerToWhatItHasConfirmed(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator, engine string) {
		port, peers := nodesOf(o, "port"), slices.Concat(nodesOf(o, "customs"), nodesOf(o, "bank"))
		o.Expect("call port/echo customs/echo first", 0, "executed")
		o.Stop(slices.Concat(port, peers)...)
		putBack := snapshot(o, port...)
		o.Start(port...)
		o.OK("proceed", "port", "--without", "customs,bank")
		saveUpTo(o, "true", 0)
		o.Stop(append(port, "port.gateway0")...)
		latest := snapshot(o, port...)

		putBack()
		reboot(o, "port")
		o.Start("port.gateway0")
		if engine == "sim" {
			o.Expect("ledger port", 1, "is old", "a gateway holds an attestation")
		} else {
			o.Start(port...)
			o.Eventually("doctor", "holds an attestation")
			o.Stop(port...)
		}
		latest()
		o.Start()
		o.Eventually("trace true-0 --from port", "executed")
	})
}

// settledWith returns a network in which bank has settled with port, whose node is stopped.
func settledWith(t *testing.T) *testnet.Operator {
	return settledAfter(t, "sim", func(o *testnet.Operator) { o.Stop("port.node0") })
}

func settledAfter(t *testing.T, engine string, fault func(*testnet.Operator)) *testnet.Operator {
	o := testnet.Running(t, "--engine", engine, "--ledgers", "port,customs,bank")
	t.Cleanup(o.LogOnFailure)
	o.Expect("call port/echo customs/echo first", 0, "executed")
	fault(o)
	settle(o)
	return o
}

// settle has bank refund its open calls to port.
func settle(o *testnet.Operator) {
	file := filepath.Join(o.TempDir(), "settlement.json")
	o.OK("admin", "peer", "suspend", "bank", "port")
	draftUndated(o, "bank", "port", file)
	o.OK("admin", "settlement", "sign", "port", file, "--no-archive", "--roll-back-rest", "--without",
		strings.Join(nodesOf(o, "port"), ","))
	o.OK("admin", "settlement", "apply", "bank", file)
}

const signedAway = "their member has signed a settlement with bank"

func TestALedgerThatWasSettledWithDoesNotRunAgain(t *testing.T) {
	o := settledWith(t)
	o.Start()
	waitForLog(o, []string{"port.node0"}, signedAway)
	o.Expect("call port/echo customs/echo --key ghost --wait 2s", 1)
}

func TestALedgerThatWasSettledWithDoesNotRunWhileTheSurvivorIsDown(t *testing.T) {
	o := settledWith(t)
	o.Stop("bank.node0")
	o.Start("port.node0")
	o.Eventually("call port/echo customs/echo --key ghost --wait 5s", "executed")
	openbug.Shows(t, "A ledger that its settlement did not stop can run while the survivor is away",
		errors.New("it has made a call"))
	o.Start("bank.node0")
	waitForLog(o, []string{"port.node0"}, signedAway)
	<-o.Group.Process("port.node0").Done()
}

const awaitsMembers = "it has not run here for some minutes, so it waits for every member"

// anHourPasses ages all that a stopped ledger's machines remember.
func anHourPasses(o *testnet.Operator, ledger string) {
	for _, node := range o.Network().Ledger(ledger).Nodes {
		for _, trace := range testnet.Traces(node.Key) {
			o.Must(os.Chtimes(trace, time.Time{}, time.Now().Add(-time.Hour)))
		}
	}
}

// Promise 1: the memory may be from a snapshot, and bank the only witness of what followed.
func TestALedgerThatHasNotRunForAWhileWaitsForEveryMember(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator, _ string) {
		port := nodesOf(o, "port")
		o.Expect("call port/echo customs/echo first", 0, "executed")
		o.Stop(slices.Concat(port, nodesOf(o, "bank"))...)
		anHourPasses(o, "port")
		for range 2 { // A start that has waited renews nothing.
			o.Start(port...)
			o.Eventually("doctor", awaitsMembers, "no such answer from bank (")
			o.Stop(port...)
		}
		o.Start(port...)
		o.Succeeds("proceed port --without bank", strings.Join(port, ", "))
		o.Eventually("call port/echo customs/echo next --key next --wait 5s", "executed")
		o.Stop(port...)
		o.Start(port...)
		o.Eventually("call port/echo customs/echo last --key last --wait 5s", "executed")
	})
}

func TestALedgerThatWasSettledWithAWhileAgoWaitsForTheSurvivor(t *testing.T) {
	o := settledWith(t)
	o.Stop("bank.node0")
	anHourPasses(o, "port")
	o.Start("port.node0")
	waitForLog(o, []string{"port.node0"}, awaitsMembers, "no such answer from bank (")
	o.Expect("call port/echo customs/echo --key ghost --wait 2s", 1)
	o.Start("bank.node0")
	waitForLog(o, []string{"port.node0"}, signedAway)
}

// To name a member as absent is no word on a settlement that the node has yet to be shown.
func TestASurvivorThatWasNamedAsAbsentStillEndsTheLedger(t *testing.T) {
	o := settledWith(t)
	o.Stop("bank.node0")
	o.Start("port.node0")
	o.Eventually("proceed port --without bank", "Told")
	o.Succeeds("admin show port")
	o.Start("bank.node0")
	waitForLog(o, []string{"port.node0"}, signedAway)
	<-o.Group.Process("port.node0").Done()
}

// pausedAndSettledWith is settledWith for a node that makes no start. The function lets it run on.
func pausedAndSettledWith(t *testing.T) (_ *testnet.Operator, resume func()) {
	o := settledAfter(t, "sim", func(o *testnet.Operator) { o.Pause(o.Group.Process("port.node0")) })
	return o, func() { o.Must(o.Group.Process("port.node0").Signal(syscall.SIGCONT)) }
}

func TestALedgerThatNeverStoppedEndsOnceItReachesTheSurvivor(t *testing.T) {
	o, resume := pausedAndSettledWith(t)
	o.Stop("bank.node0")
	resume()
	o.Eventually("call port/echo customs/echo --key ghost --wait 5s", "executed")
	openbug.Shows(t, "A ledger that its settlement did not stop can run while the survivor is away",
		errors.New("it has made a call"))
	o.Start("bank.node0")
	waitUntil(o, "port has heard of the settlement", func() bool {
		o.Try("call", "port/echo", "customs/echo", "--wait", "1s")
		log, _ := os.ReadFile(o.Layout.Log("port.node0"))
		return strings.Contains(string(log), signedAway)
	})
	<-o.Group.Process("port.node0").Done()
}

// Promise 1: the former admin would have the ledger go on from a backup that still names that key.
func TestAFormerAdminCannotEndAWait(t *testing.T) {
	o, former := testnet.Running(t), t.TempDir()
	defer o.LogOnFailure()
	o.Expect("call port/echo customs/echo first", 0, "executed")
	copyDir(o, filepath.Join(o.Layout.Keys, "ledgers"), filepath.Join(former, "ledgers"))
	o.Stop("port.node0")
	putBack := snapshot(o, "port.node0")
	o.Start()
	o.Eventually("admin rekey port", "final at height")
	o.Stop("port.node0", "port.gateway0", "customs.node0")
	putBack()
	reboot(o, "port")
	o.Start("port.node0")
	waitForLog(o, []string{"port.node0"}, awaitsPeer)
	key, err := identity.LoadKey(netfile.Layout{Keys: former}.AdminKey("port"))
	o.Must(err)
	err = sighting.Proceed(t.Context(), ledger.NodesOf(o.Network().Ledger("port"))[0], key, []string{"customs"})
	if connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("the former admin got %v", err)
	}
}

// Promise 1: the gateway was away while its ledger went on from a backup, and through the next start.
func TestAGatewayThatComesBackAfterARestartStopsTheSecondHistory(t *testing.T) {
	onEachEngine(t, func(o *testnet.Operator, _ string) {
		port, peers := nodesOf(o, "port"), slices.Concat(nodesOf(o, "customs"), nodesOf(o, "bank"))
		path := o.Layout.SeenFile("port.gateway0")
		o.Expect("call port/echo customs/echo first", 0, "executed")
		o.Stop(slices.Concat(port, peers)...)
		putBack := snapshot(o, port...)
		o.Start(port...)
		o.OK("proceed", "port", "--without", "customs,bank")
		saveUpTo(o, "true", 0)
		o.Stop(append(port, "port.gateway0")...)
		kept := sighting.ReadList(path).GetHandovers()
		o.Must(os.Rename(path, path+".away"))

		putBack()
		reboot(o, "port")
		o.Start(port...)
		o.OK("proceed", "port", "--without", "customs,bank")
		o.Start("port.gateway0")
		saveUpTo(o, "false", kept[len(kept)-1].GetHeight())
		o.Stop(append(port, "port.gateway0")...)
		o.Start(port...)
		o.OK("proceed", "port", "--without", "customs,bank")
		o.Must(os.Rename(path+".away", path))
		o.Start("port.gateway0")
		waitForLog(o, port, "its ledger has two histories")
		for _, node := range port {
			o.Group.Process(node).Kill() // The others may be about to end too.
		}
	})
}
