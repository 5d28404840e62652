package cli_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// snapshot copies the disks of stopped nodes, and returns the function that puts them back.
func snapshot(o *testnet.Operator, nodes ...string) (putBack func()) {
	kept := o.TempDir()
	each := func(visit func(dir, copied string)) {
		for _, node := range nodes {
			visit(o.Layout.NodeData(node), filepath.Join(kept, node+".data"))
			visit(o.Layout.ProcessKeys(node), filepath.Join(kept, node+".keys"))
		}
	}
	each(func(dir, copied string) { copyDir(o, dir, copied) })
	return func() { each(func(dir, copied string) { copyDir(o, copied, dir) }) }
}

// reboot makes the machine forget what the ledger's nodes signed on it.
func reboot(o *testnet.Operator, ledger string) {
	for _, node := range o.Network().Ledger(ledger).Nodes {
		for _, trace := range testnet.Traces(node.Key) {
			o.Must(os.Remove(trace))
		}
	}
}

func nodesOf(o *testnet.Operator, ledger string) (names []string) {
	for _, node := range o.Network().Ledger(ledger).Nodes {
		names = append(names, node.Name)
	}
	return names
}

const awaitsPeer = "its start is cold, so it waits for every member to say that it has seen no later block"

// silenceGateway is for a test of another witness. After some seconds with no ledger, a gateway shows its own proof.
func silenceGateway(o *testnet.Operator) { o.Stop("port.gateway0") }

// loseGateway is silenceGateway for a test that starts the gateway again, or runs a command that reads its file.
func loseGateway(o *testnet.Operator) {
	silenceGateway(o)
	o.Must(os.Remove(o.Layout.SeenFile("port.gateway0")))
}

// Promises 1 and 6: the only witness is away when the ledger starts.
func TestALedgerThatWasPutBackWaitsForItsOnlyPeer(t *testing.T) {
	for _, engine := range []string{"sim", "comet"} {
		t.Run(engine, func(t *testing.T) {
			o := testnet.Running(t, "--engine", engine)
			defer o.LogOnFailure()
			port, customs := nodesOf(o, "port"), nodesOf(o, "customs")
			o.Expect("call port/echo customs/echo first", 0, "executed")
			o.Stop(port...)
			putBack := snapshot(o, port...)
			o.Start()
			o.Expect("call port/echo customs/echo pay", 0, "executed", "index 2")
			o.Stop(append(port, customs...)...)
			latest := snapshot(o, port...)

			silenceGateway(o)
			putBack()
			reboot(o, "port")
			o.Start(port...)
			o.Eventually("doctor", awaitsPeer, "node customs.node")
			o.Stop(port...)

			// The operator's word ends the wait. The machine's memory does not, since it may be old too.
			latest()
			o.Start("port.gateway0")
			for index, reason := range []string{awaitsPeer, "waits for one member"} {
				o.Start(port...)
				o.Eventually("doctor", reason)
				o.Expect("proceed port --without customs", 0, strings.Join(port, ", "))
				o.Succeeds(fmt.Sprint("call port/echo customs/echo next --detach --key next-", index), "saved")
				o.Stop(port...)
			}

			// Each of the two waits for the other, and answers it meanwhile.
			reboot(o, "port")
			reboot(o, "customs")
			o.Start()
			o.Expect("call port/echo customs/echo last", 0, "executed", "index 5")
		})
	}
}

// describe lists a tree with all that a write would change.
func describe(o *testnet.Operator, dir string) (tree string) {
	o.Must(filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil {
			tree += fmt.Sprintln(path, info.Size(), info.ModTime())
		}
		return err
	}))
	return tree
}

func TestRestoreLeavesItsSourceAloneAndItsCopiesToTheirOwner(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet", "--ledgers", "port")
	defer o.LogOnFailure()
	port, backup := nodesOf(o, "port"), filepath.Join(t.TempDir(), "backup")
	o.Eventually("status", "port")
	o.Stop(port...)
	copyDir(o, o.Layout.NodeData(port[3]), backup)
	// Only root can give a directory away, and only root would leave files that its owner cannot read.
	data, owner := o.Layout.NodeData(port[0]), os.Geteuid()
	if owner == 0 {
		owner = 4242
		o.Must(os.Chown(data, owner, owner))
	}
	before := describe(o, backup)
	o.Expect("restore port "+backup, 0, "Restored port")
	if after := describe(o, backup); after != before {
		t.Errorf("the backup was\n%s\nand is\n%s", before, after)
	}
	o.Must(filepath.Walk(data, func(path string, info fs.FileInfo, err error) error {
		if err == nil && int(info.Sys().(*syscall.Stat_t).Uid) != owner {
			t.Errorf("%s is not its directory's owner's", path)
		}
		return err
	}))
}

// Promise 1: a call that no peer has heard of is known only to the machines that signed its block.
func TestALedgerThatWasPutBackHeedsWhatItsMachinesRemember(t *testing.T) {
	for _, engine := range []string{"sim", "comet"} {
		t.Run(engine, func(t *testing.T) {
			o := testnet.Running(t, "--engine", engine)
			defer o.LogOnFailure()
			port := nodesOf(o, "port")
			o.Expect("call port/echo customs/echo first", 0, "executed")
			// Port would show its later blocks to a peer that ran.
			o.Stop(slices.Concat(port, nodesOf(o, "customs"), []string{"relay-0"})...)
			// The operator's word goes into the backup, and must not count when that is put back.
			o.OK("vouch", "port")
			putBack := snapshot(o, port...)
			o.Start(port...)
			o.Succeeds("call port/echo customs/echo --detach --key pay", "saved")
			o.Stop(port...)
			latest := snapshot(o, port...)
			o.Start(nodesOf(o, "customs")...)

			silenceGateway(o)
			putBack()
			if engine == "sim" {
				o.Expect("ledger port", 1, "is old", "this machine remembers signing block")
			} else {
				o.Start(port...)
				o.Eventually("doctor", "its machine remembers signing block")
				o.Stop(port...)
			}
			latest()
			o.Start()
			o.Expect("call port/echo customs/echo last", 0, "executed", "index 3")
		})
	}
}

// Promise 1: the backup has the operator's word, and the new container has no memory of what followed it.
func TestABackupMadeAfterAnOperatorsWordWaitsInANewContainer(t *testing.T) {
	o := testnet.Running(t)
	defer o.LogOnFailure()
	o.Expect("call port/echo customs/echo first", 0, "executed")
	o.Stop("port.node0")
	o.OK("vouch", "port")
	putBack := snapshot(o, "port.node0")
	o.Start()
	o.Expect("call port/echo customs/echo pay", 0, "executed", "index 2")
	o.Stop("port.node0", "customs.node0")

	silenceGateway(o)
	putBack()
	reboot(o, "port")
	o.Start("port.node0")
	o.Eventually("doctor", awaitsPeer, "node customs.node")
}

func TestRestoreRefusesDataThatIsOlderThanItsMachineRemembers(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet", "--ledgers", "port", "--validators", "1")
	defer o.LogOnFailure()
	o.Expect("admin service add port/one echo", 0, "final at height")
	o.Stop("port.node0")
	putBack := snapshot(o, "port.node0")
	o.Start()
	o.Eventually("admin service add port/two echo", "final at height")
	o.Stop("port.node0")

	putBack()
	restore := "restore port " + o.Layout.NodeData("port.node0")
	o.Expect(restore, 1, "this machine remembers that port.node", "ferry vouch")
	o.OK("vouch", "port")
	o.Expect(restore, 0, "Restored port")
}

// Each ledger needs the word of three of the other's nodes, and one of those has yet to copy its state.
func TestTwoLedgersBootWithOneNodeOffAndOneEmptyEach(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	port, customs := nodesOf(o, "port"), nodesOf(o, "customs")
	o.Expect("call port/echo customs/echo first", 0, "executed")
	// Those that keep their data stop last, so that they have every block.
	o.Stop(port[3], customs[3])
	o.Expect("call port/echo customs/echo second", 0, "executed")
	o.Stop(port[2], customs[2], port[1], customs[1], port[0], customs[0])
	reboot(o, "port")
	reboot(o, "customs")
	o.Must(errors.Join(os.RemoveAll(o.Layout.NodeData(port[2])), os.RemoveAll(o.Layout.NodeData(customs[2]))))
	o.Start(slices.Concat(port[:3], customs[:3])...)
	o.Eventually("call port/echo customs/echo last --key last --wait 5s", "executed", "index 3")
}

// Promise 1: data that is no further than what was vouched for cannot be a rival history.
func TestABackupFromBeforeAnOperatorsWordHeedsWhatItsMachineRemembers(t *testing.T) {
	o := testnet.Running(t)
	defer o.LogOnFailure()
	o.Expect("call port/echo customs/echo first", 0, "executed")
	o.Stop("port.node0", "relay-0")
	putBack := snapshot(o, "port.node0")
	o.OK("vouch", "port")
	o.Start("port.node0")
	o.Succeeds("call port/echo customs/echo --detach --key pay", "saved")
	o.Stop("port.node0")

	silenceGateway(o)
	putBack()
	o.Expect("ledger port", 1, "is old", "this machine remembers signing block")
}

// P5: the nodes have the block that their machines remember, so their start is not cold.
func TestALedgerWhoseWatermarksAloneWentBackStartsBesideADeadPeer(t *testing.T) {
	for _, engine := range []string{"sim", "comet"} {
		t.Run(engine, func(t *testing.T) {
			o := testnet.Running(t, "--engine", engine, "--ledgers", "port,customs,bank")
			defer o.LogOnFailure()
			port, kept := nodesOf(o, "port"), t.TempDir()
			o.Expect("call port/echo bank/echo first", 0, "executed")
			o.Stop(append(nodesOf(o, "bank"), port...)...)
			for _, node := range port {
				copyDir(o, o.Layout.ProcessKeys(node), filepath.Join(kept, node))
			}
			o.Start(port...)
			o.Eventually("call port/echo customs/echo next --key next --wait 5s", "executed")
			o.Stop(port...)

			for _, node := range port {
				mark := o.Layout.Watermark(node)
				o.Must(os.Rename(filepath.Join(kept, node, filepath.Base(mark)), mark))
			}
			o.Start(port...)
			o.Eventually("call port/echo customs/echo last --key last --wait 5s", "executed", "index 2")
		})
	}
}

// Promise 1: a member that has left is awaited by nobody, and is still a witness.
func TestALedgerThatWasPutBackAsksAPeerThatHasRetired(t *testing.T) {
	port, bank := twoMembers(t)
	port.Eventually("call port/echo bank/echo first --key first", "executed")
	port.Stop("port.node0")
	putBack := snapshot(port, "port.node0")
	port.Start()
	port.Eventually("call port/echo bank/echo pay --key pay --wait 5s", "executed")
	bank.Expect("member retire bank", 0)
	for deadline := time.Now().Add(time.Minute); !port.Network().Ledger("bank").Retired; time.Sleep(time.Second / 50) {
		if time.Now().After(deadline) {
			t.Fatal("the node never kept the record")
		}
	}
	port.Stop("port.node0")
	latest := snapshot(port, "port.node0")

	silenceGateway(port)
	putBack()
	reboot(port, "port")
	port.Expect("ledger port", 1, "is old", "node bank.node0 holds an attestation")
	latest()
	bank.Stop("bank.node0")
	port.Start()
	port.Eventually("doctor", "knows of no member")
	port.OK("proceed", "port")
	port.Eventually("trace pay", "executed")
}
