package sites_test

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/ops/process"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// contents returns every file below a directory.
func (w *world) contents(dir string) map[string]string {
	all := map[string]string{}
	w.Must(filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		all[path] = string(content)
		return err
	}))
	return all
}

// kitMachine has the keys of some of the processes, and a network file in which only some of those have addresses
// of their own. It names the real archive and the real bank.
func (w *world) kitMachine(moved map[string]string, processes ...string) *testnet.Operator {
	o := testnet.New(w.TB)
	o.OwnMemory = true
	w.Cleanup(o.LogOnFailure)
	w.copy(w.saved, o.Layout.Keys)
	for _, p := range w.Network.Processes() {
		if !strings.Contains(strings.Join(processes, " "), p.Name) {
			w.Must(os.RemoveAll(o.Layout.ProcessKeys(p.Name)))
		}
	}
	o.Env = func(string) []string { return []string{"FERRY_MEMORY=" + o.Layout.Dir} }
	text, err := os.ReadFile(w.Layout.File)
	w.Must(err)
	file := string(text)
	for kept, own := range moved {
		file = strings.ReplaceAll(file, kept+`"`, own+`"`)
		file = strings.ReplaceAll(file, kept+`'`, own+`'`)
	}
	w.Must(os.WriteFile(o.Layout.File, []byte(file), 0o600))
	return o
}

func (w *world) newAddresses(nodes []netfile.Node) map[string]string {
	moved := map[string]string{w.Network.Ledger("port").Gateways[0].Address: ports.Reserve(w)}
	for _, node := range nodes {
		moved[node.Address], moved[node.ConsensusAddress] = ports.Reserve(w), ports.Reserve(w)
	}
	return moved
}

// The rehearsal reaches the real archive and the real bank, and has a relay. Two of its nodes start empty.
func TestARehearsalLeavesTheArchiveAndThePeersAlone(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.Stop("relay-1")
	realBackup := filepath.Join(t.TempDir(), "real")
	w.OK("backup", "port", realBackup)
	w.destroy(false)
	before, moved := w.contents(archive), w.newAddresses(w.Network.Ledger("port").Nodes)
	restored := w.kitMachine(moved, "port.node0", "port.node1", "port.gateway0", "relay-1")
	empty := w.kitMachine(moved, "port.node2", "port.node3")

	var done process.Restored
	restored.Decode(restored.OK("restore", "port", "--rehearsal", "--json"), &done)
	restored.Start("port.node0", "port.node1")
	empty.Start("port.node2", "port.node3")
	restored.Start("port.gateway0", "relay-1")
	restored.Eventually("call port/echo bank/echo --detach --key drill --wait 5s", "index 2")
	w.Until("the relay has been turned away", func() bool {
		log, _ := os.ReadFile(restored.Layout.Log("relay-1"))
		return strings.Contains(string(log), "bad certificate")
	})
	restored.Expect("member publish port --new-key", 1, "a rehearsal publishes no record")
	backup := filepath.Join(t.TempDir(), "backup")
	restored.OK("backup", "port", backup)
	restored.OK("backup", "port", backup)
	restored.Expect("backup port "+realBackup, 1, "a backup of the real ledger")
	restored.Stop("port.node0", "port.node1", "port.gateway0", "relay-1")
	empty.Stop("port.node2", "port.node3")
	for path, content := range w.contents(archive) {
		if was, existed := before[path]; !existed || was != content {
			t.Errorf("the rehearsal has written %s", path)
		}
	}
	if after := w.contents(archive); !maps.Equal(before, after) {
		t.Fatalf("the archive had %d files, and has %d", len(before), len(after))
	}

	t.Log("no real recovery takes it")
	w.Expect("restore port "+backup, 1, "a rehearsal's")
	w.Expect("restore port --generation "+done.Generation.String(), 1, "a rehearsal's")
	empty.Expect("vouch port", 1, "taken part in a rehearsal")
	w.OK("restore", "port")
	w.Start()
	w.Eventually("call port/echo bank/echo --key real --wait 5s", "executed", "index 2")
	w.OK("backup", "port", realBackup)
}

// Two of the rehearsal's nodes have the real addresses of the other two.
func TestNoRealNodeFollowsARehearsal(t *testing.T) {
	t.Parallel()
	w, _ := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.Stop("port.node3")
	w.Expect("restore port --rehearsal", 1, "has been running the real")
	w.Start("port.node3")
	w.Stop("relay-0", "relay-1", "bank.node0")
	w.kill(w.portProcesses())
	// Of two nodes, that with the lower key dials, and only the rehearsal's have the right addresses.
	nodes := slices.SortedFunc(slices.Values(w.Network.Ledger("port").Nodes), func(a, b netfile.Node) int {
		return bytes.Compare(a.Key[:], b.Key[:])
	})
	staying := []string{nodes[2].Name, nodes[3].Name}
	o := w.kitMachine(w.newAddresses(nodes[:2]), nodes[0].Name, nodes[1].Name)
	o.OK("restore", "port", "--rehearsal")
	o.Start()
	w.Start(staying...)
	w.Until("the rehearsal has greeted them", func() bool {
		return w.hasLogged("a rehearsal's node has greeted this one", staying...)
	})
	w.Start()
	w.Eventually("call port/echo bank/echo --key second --wait 5s", "executed", "index 2")
	if w.hasLogged("starts afresh in the new generation", staying...) {
		t.Error("a real node has followed the rehearsal")
	}
}

func TestARehearsalWhoseCheckpointIsGoneIsToldToCopyItsFirstMachine(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.destroy(false)
	moved := w.newAddresses(w.Network.Ledger("port").Nodes)
	first, second := w.kitMachine(moved, "port.node0"), w.kitMachine(moved, "port.node1")
	var done process.Restored
	first.Decode(first.OK("restore", "port", "--rehearsal", "--json"), &done)
	for _, pruned := range append(objects(archive, "port.recovery/*/c*"), objects(archive, "*/*/b*/h*0001.*")...) {
		w.Must(os.Remove(pruned))
	}
	join := "restore port --rehearsal --generation " + done.Generation.String()
	second.Expect(join, 1, "a copy of the first machine's data")
	openbug.Shows(t, "A rehearsal's later machines may find its checkpoint pruned", errors.New("it was refused"))
	second.Expect(join+" "+first.Layout.NodeData("port.node0"), 0)
}
