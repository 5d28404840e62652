package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/testkit/testnet"
)

func copyDir(o *testnet.Operator, from, to string) {
	o.Helper()
	o.Must(os.RemoveAll(to))
	o.Must(exec.CommandContext(o.Context(), "cp", "-Rp", from, to).Run())
}

// keepOnlyKeys removes what a node has noted of blocks beside its keys. One that was ever behind at a start has also
// kept its peers' proof of that.
func keepOnlyKeys(o *testnet.Operator, node string) {
	for _, name := range []string{"watermark", "last-signed", "last-passed", hindsight.File} {
		o.Must(os.RemoveAll(filepath.Join(o.Layout.ProcessKeys(node), name)))
	}
}

// Promises 1 and 6: every machine of port is lost but for one disk, and the keys come back from a backup.
func TestALedgerComesBackFromOneNodesDataAndFromNoOlder(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	nodes, kept := []string{"port.node0", "port.node1", "port.node2", "port.node3"}, t.TempDir()
	old, latest := filepath.Join(kept, "old"), filepath.Join(kept, "latest")
	o.Expect("call port/echo customs/echo first", 0, "executed")
	o.Expect("restore port "+o.Layout.NodeData(nodes[0]), 1, "another process")
	o.Stop(nodes[0])
	copyDir(o, o.Layout.NodeData(nodes[0]), old)
	o.Expect("restore customs "+old, 1, "holds ledger port")
	o.Expect("restore port "+kept, 1, "holds no block")
	o.Start()
	o.Expect("call port/echo customs/echo pay --key invoice", 0, "executed", "index 2")
	// The first node must sign some later blocks, and the other three could make those while it catches up.
	o.Stop(nodes[1])
	o.Eventually("call port/echo customs/echo aside --key aside --lane 1", "executed")
	o.Start()

	// The last node to stop has every block that another has attested.
	o.Stop(nodes...)
	o.Expect("restore port "+old, 1, "port.node0 has block", "restore from")
	copyDir(o, o.Layout.NodeData(nodes[3]), latest)
	for _, node := range nodes {
		o.Must(os.RemoveAll(o.Layout.NodeData(node)))
	}
	o.Expect("restore port "+old, 1, "the watermark of port.node0")
	for _, node := range nodes {
		keepOnlyKeys(o, node)
	}
	o.Expect("restore port "+old, 1, "node customs.node", "holds an attestation of block")

	silenceGateway(o)
	o.Start(nodes...)
	o.Eventually("doctor", "holds an attestation of block", "this data is empty", "ferry restore")
	o.Expect("restore port "+latest, 1, "stop port.node0")
	o.Stop(nodes...)
	o.Expect("restore port "+latest, 0, "Restored port", strings.Join(nodes, ", "))
	o.Start()
	o.Eventually("call port/echo customs/echo pay --key invoice", "already saved", "index 2")
	o.Expect("call port/echo customs/echo next", 0, "executed", "index 3")
}

// The backup has the network file and the node's keys, but not the record that lists the node.
func TestRestoreSaysHowToFindANodeThatWasAddedLater(t *testing.T) {
	t.Parallel()
	port, bank, machine := testnet.New(t), testnet.New(t), testnet.New(t)
	files := []string{initMember(port, "port", "--engine", "comet"), initMember(bank, "bank")}
	for _, o := range []*testnet.Operator{port, bank} {
		o.OK(append([]string{"member", "assemble"}, files...)...)
		o.Start()
	}
	awaitNodes(port)
	port.Expect("admin node add port port.node4 "+spareAddress(port)+" --consensus "+spareAddress(port), 0)
	bank.Eventually("member list", "port active 1") // Its fingerprint changes when it takes the record.
	port.Stop("port.node0", "port.node1", "port.node2", "port.node3")

	keys := machine.Layout.ProcessKeys("port.node4")
	machine.Must(os.MkdirAll(filepath.Dir(keys), 0o700))
	copyDir(machine, port.Layout.ProcessKeys("port.node4"), keys)
	copyDir(machine, port.Layout.File, machine.Layout.File)
	restore := "restore port --old-validators-gone " + port.Layout.NodeData("port.node3")
	machine.Expect(restore, 1, "network.records", "ferry member fetch")
	machine.Expect("member fetch "+rollOf(bank), 0)
	machine.Expect(restore, 0, "Restored port", "on port.node4", "Over half of the nodes")
}

// The peer has restarted since it saw the later block, and the watermark went back with the data.
func TestASimulatedLedgerDoesNotStartFromDataThatAPeerHasSeenPast(t *testing.T) {
	o := testnet.Running(t)
	dirs := []string{o.Layout.NodeData("port.node0"), o.Layout.ProcessKeys("port.node0")}
	o.Stop("port.node0")
	for _, dir := range dirs {
		copyDir(o, dir, dir+".backup")
	}
	o.Start()
	o.Expect("call port/echo customs/echo hello", 0, "executed")
	o.Stop("port.node0", "customs.node0")
	silenceGateway(o)
	for _, dir := range dirs {
		copyDir(o, dir+".backup", dir)
	}
	o.Start("customs.node0")
	o.Expect("ledger port.node0", 1, "node customs.node0 holds an attestation of block", "put back its latest data")
}

// The ledger has no peer, so only its archive remembers it.
func TestALedgerThatLostEveryDiskMakesNoSecondGenesisBesideItsArchive(t *testing.T) {
	t.Parallel()
	o := testnet.New(t)
	o.OK("init", "--engine", "comet", "--ledgers", "port", "--relays", "1", "--block-ms", "20")
	archive := t.TempDir()
	text, err := os.ReadFile(o.Layout.File)
	o.Must(err)
	edited := strings.Replace(string(text), "name = 'port'\n", "name = 'port'\narchive = '"+archive+"'\n", 1)
	o.Must(os.WriteFile(o.Layout.File, []byte(edited), 0o600))
	backup := filepath.Join(t.TempDir(), "keys")
	copyDir(o, o.Layout.Keys, backup)
	nodes := []string{"port.node0", "port.node1", "port.node2", "port.node3"}
	o.Start(nodes...)
	for manifests := []string(nil); len(manifests) == 0; o.Eventually("status", "port") {
		manifests, err = filepath.Glob(filepath.Join(archive, "port", "*", "*.manifest"))
		o.Must(err)
	}
	o.Stop(nodes...)
	o.Must(os.RemoveAll(o.Layout.Data))
	copyDir(o, backup, o.Layout.Keys)
	o.Start(nodes...)
	o.Eventually("doctor", "the archive holds an attestation of block 1, and this data is empty")
}

// Promises 1 and 6: customs saw nothing that the first validators signed, as when it upgrades after a rotation.
func TestALedgerThatRotatedUnseenMakesNoSecondGenesis(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	port := []string{"port.node0", "port.node1", "port.node2", "port.node3"}
	customs := []string{"customs.node0", "customs.node1", "customs.node2", "customs.node3"}
	backup := filepath.Join(t.TempDir(), "keys")
	o.Stop(port...)
	copyDir(o, filepath.Dir(o.Layout.ProcessKeys(port[0])), backup)
	o.Start()
	o.Expect("call port/echo customs/echo first", 0, "executed")
	o.OK("admin", "rotate", "port")
	o.Expect("call port/echo customs/echo pay", 0, "executed")
	o.Stop(append(port, customs...)...)
	for _, node := range customs {
		o.Must(os.Remove(filepath.Join(o.Layout.NodeData(node), "sightings.json")))
		o.Must(os.RemoveAll(filepath.Join(o.Layout.NodeData(node), "handovers")))
	}
	o.Start()
	for lists := []string(nil); len(lists) < len(port); o.Eventually("status", "port") {
		var err error
		lists, err = filepath.Glob(filepath.Join(o.Layout.NodeData("customs.node*"), "handovers", "port", "*"))
		o.Must(err)
	}
	lose := func(nodes ...string) {
		for _, node := range nodes {
			o.Must(os.RemoveAll(o.Layout.NodeData(node)))
			copyDir(o, filepath.Join(backup, node), o.Layout.ProcessKeys(node))
			keepOnlyKeys(o, node)
		}
	}

	o.Stop(append(port, customs...)...)
	lose(port[:3]...)
	o.Start(port[3])
	o.Start(port[:3]...)
	o.Eventually("doctor", "holds an attestation of block", "this data is empty")

	// The gateway has that block too, and must not show it first.
	o.Stop(append(port, "port.gateway0")...)
	lose(port...)
	o.Start(customs...)
	o.Start(port...)
	o.Eventually("doctor", "node customs.node", "holds an attestation of block", "this data is empty")
}
