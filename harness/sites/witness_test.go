package sites_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/netfile"
)

// Promise 1: only the archive has seen the call, and it is not mounted at first.
func TestAColdStartHeedsTheArchive(t *testing.T) {
	t.Parallel()
	w, _ := inDirectory(t, true)
	archive, backup := w.Layout.ArchiveDir(w.Network.Ledger("port")), filepath.Join(t.TempDir(), "backup")
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.Stop("bank.node0")
	w.OK("backup", "port", backup)
	w.OK("call", "port/echo", "bank/echo", "--detach", "--key", "later")
	w.destroy(false)

	w.Must(os.Rename(archive, archive+".away"))
	w.Expect("restore port "+backup, 1, "no such word from port.archive")
	w.Expect("restore port --old-validators-gone "+backup+" --without port.archive", 0)
	w.destroy(false)
	for _, node := range w.Network.Ledger("port").Nodes {
		w.copy(backup, w.Layout.NodeData(node.Name))
	}
	w.Start(append([]string{"bank.node0"}, portNodes...)...)
	w.Eventually("doctor", "has no answer from port.archive (")
	w.Must(os.Rename(archive+".away", archive))
	w.Eventually("doctor", "denied by port.archive (", "it has a copy of block")
}

// Promise 1: the machines boot before the archive is mounted.
func TestNodesThatStartBesideABareMountPointWriteNothingThere(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	for _, node := range portNodes {
		w.Until(node+" has noted its archive", func() bool {
			w.Try("call", "port/echo", "bank/echo", "--wait", "1s")
			return netfile.Has(filepath.Join(w.Layout.NodeState(node), "archive-seen.json"))
		})
	}
	w.kill(w.portProcesses())
	w.Must(errors.Join(os.Rename(archive, archive+".away"), os.Mkdir(archive, 0o700)))
	w.startPort()
	w.Until("the nodes refuse the directory, or write there", func() bool {
		w.Try("call", "port/echo", "bank/echo", "--detach", "--wait", "1s")
		return w.hasLogged("mount the archive again", portNodes...) || len(objects(archive, "*")) > 0
	})
	w.Must(errors.Join(os.Remove(archive), os.Rename(archive+".away", archive))) // Only an empty one can be removed.
	w.Succeeds("call port/echo bank/echo --key mounted", "executed")
}

// Promise 1: a ledger that comes back from its archive is still its peer's witness.
func TestTheArchiveHasWhatTheNodesKeepForOtherMembers(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	w.Eventually("call bank/echo port/echo --key first --wait 5s", "executed")
	w.Stop("relay-0", "relay-1", "bank.gateway0")
	w.Until("the archive has a list", func() bool { return len(objects(archive, "port.recovery/w*[0-9a-f]")) > 0 })
	w.Stop("bank.node0")
	w.destroy(false)
	w.OK("restore", "port", "--old-validators-gone", "--without", "bank")
	lists, _ := filepath.Glob(filepath.Join(w.Layout.NodeData("port.node2"), "handovers", "bank", "*"))
	if len(lists) == 0 || sighting.ReadList(lists[0]) == nil {
		t.Error("the restored node has nothing of bank")
	}
}

// Promise 1: a ledger that moves by a backup is still its peer's witness.
func TestABackupHasWhatTheNodesKeepForOtherMembers(t *testing.T) {
	t.Parallel()
	w, backup := start(t, func(*netfile.LedgerPlan) {}), filepath.Join(t.TempDir(), "backup")
	keeps := func() bool {
		lists, _ := filepath.Glob(filepath.Join(w.Layout.NodeData("port.node2"), "handovers", "bank", "*"))
		return len(lists) > 0 && sighting.ReadList(lists[0]) != nil
	}
	w.Eventually("call bank/echo port/echo --key first --wait 5s", "executed")
	w.Until("port keeps a block of bank", keeps)
	w.Stop("bank.node0", "relay-0", "relay-1")
	w.OK("backup", "port", backup)
	w.destroy(false)
	if w.OK("restore", "port", "--old-validators-gone", backup); !keeps() {
		t.Error("the restored node has nothing of bank")
	}
}

// Promise 1: only the gateway has seen the call.
func TestAReseatHeedsTheGateway(t *testing.T) {
	t.Parallel()
	w, dir := start(t, func(*netfile.LedgerPlan) {}), t.TempDir()
	backup, order, seen := filepath.Join(dir, "backup"), filepath.Join(dir, "order"), w.Layout.SeenFile("port.gateway0")
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.Stop("bank.node0")
	w.OK("backup", "port", backup)
	w.OK("call", "port/echo", "bank/echo", "--detach", "--key", "later")
	w.destroy(false)
	w.OK("admin", "reseat", "port", order, "--validators", w.validatorKey(0)+","+w.validatorKey(1))
	restore := "restore port --old-validators-gone " + backup + " --without bank --order " + order
	w.Expect(restore, 1, "the gateway's file", "holds an attestation")

	// The gateway is on another machine, and comes back after the nodes.
	w.Must(os.Rename(seen, filepath.Join(dir, "seen")))
	w.Expect(restore, 0, "Restored port")
	w.Must(os.Rename(filepath.Join(dir, "seen"), seen))
	w.Start("port.node0", "port.node1")
	w.OK("proceed", "port", "--without", "bank")
	w.Succeeds("admin service add port/desk echo")
	w.Start("port.gateway0")
	w.Until("a node ends", func() bool { return w.hasLogged("two histories", "port.node0", "port.node1") })
	w.kill(w.named("port.node0", "port.node1"))
}

func (w *world) hasLogged(words string, processes ...string) bool {
	return slices.ContainsFunc(processes, func(name string) bool {
		log, _ := os.ReadFile(w.Layout.Log(name))
		return strings.Contains(string(log), words)
	})
}

// Promise 1: the ledger gave up off-site blocks while its archive was away, and its kept files are from before then.
func TestARestoreDoesNotTakeAKeptSettingsWordAlone(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	kept, err := os.ReadFile(w.Layout.File)
	w.kill(w.portProcesses())
	w.Must(errors.Join(err, os.Rename(archive, archive+".away"),
		os.WriteFile(w.Layout.File, bytes.ReplaceAll(kept, []byte("off_site = true\n"), nil), 0o600)))
	w.Start()
	w.Eventually("call port/echo bank/echo --key second --wait 5s", "executed")
	w.Stop("bank.node0")
	w.destroy(false)
	w.Must(errors.Join(os.RemoveAll(archive), os.Rename(archive+".away", archive),
		os.WriteFile(w.Layout.File, kept, 0o600)))
	w.Expect("restore port", 1, "without the `off_site`", "no word of that from bank")
	w.Start("bank.node0")
	w.Eventually("restore port", "holds an attestation")
}

// Promise 1: the archive has lost all but one copy of an attested block.
func TestARestoreFromABackupHeedsALoneCopyOfTheNextBlock(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.Stop("bank.node0")
	backup := filepath.Join(t.TempDir(), "backup")
	w.OK("backup", "port", backup)
	height := lastBlock(w.Operator, backup)
	w.OK("call", "port/echo", "bank/echo", "--detach", "--key", "later")
	w.destroy(false)
	left := 1
	copies := objects(archive, "port.recovery/*/b*/h*")
	for _, path := range slices.Concat(copies, objects(archive, "port.recovery/*/c*")) {
		name := filepath.Base(path)
		switch of, _ := strconv.Atoi(name[1:13]); {
		case of == height+1 && name[0] == 'h' && !strings.HasSuffix(name, ".attested") && left > 0:
			left--
		case of > height:
			w.Must(os.Remove(path))
		}
	}
	w.Expect("restore port "+backup, 1, "port.archive", "may have been attested")
	w.Expect("restore port --old-validators-gone --without bank", 0, fmt.Sprint("to block ", height+1))
}

// Promise 1: the operator has named the archive to the command, and not to the nodes.
func TestARestoredLedgerHeedsTheArchiveOfTheGenerationBefore(t *testing.T) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	backup := filepath.Join(t.TempDir(), "backup")
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.Stop("bank.node0")
	w.OK("backup", "port", backup)
	w.OK("call", "port/echo", "bank/echo", "--detach", "--key", "later")
	w.destroy(false)
	w.OK("restore", "port", "--old-validators-gone", backup, "--without", "port.archive")
	w.Expect("restore port "+backup, 1, "port.archive", "it has a copy of block")
	w.Must(os.Rename(archive, archive+".away"))
	w.Start(append([]string{"bank.node0"}, portNodes...)...)
	w.Eventually("doctor", "has no answer from port.archive (")
	w.Must(os.Rename(archive+".away", archive))
	w.Eventually("doctor", "denied by port.archive (", "it has a copy of block")
}

// Promise 1: the operator was wrong to name the archive, which has the only trace of the call.
func TestALedgerThatWentOnWithoutItsArchiveWritesOverNoCopy(t *testing.T) {
	goOnWithoutTheArchive(t, func(*world) {})
}

// A read of the archive has failed by then, which must not count as a look at it.
func TestABlockThatWaitedForTheArchiveWritesOverNoCopy(t *testing.T) {
	goOnWithoutTheArchive(t, func(w *world) {
		w.Until("a block waits for the archive", func() bool {
			w.Try("admin", "service", "add", "port/desk", "echo", "--wait", "1s")
			said, _, _ := w.Try("doctor")
			return strings.Contains(said, "to copy block")
		})
	})
}

// goOnWithoutTheArchive starts port from old data. The archive then returns, and a restore must find its later call.
func goOnWithoutTheArchive(t *testing.T, whileAway func(*world)) {
	t.Parallel()
	w, archive := inDirectory(t, true)
	snapshot, nodes := t.TempDir(), portNodes
	w.Eventually("call port/echo bank/echo --key first --wait 5s", "executed")
	w.Stop(append(nodes, "bank.node0")...)
	for _, node := range nodes {
		w.copy(w.Layout.NodeData(node), filepath.Join(snapshot, node))
		w.copy(w.Layout.ProcessKeys(node), filepath.Join(snapshot, node+".keys"))
	}
	w.Start(nodes...)
	w.OK("proceed", "port", "--without", "bank")
	w.Succeeds("call port/echo bank/echo --detach --key later", "saved")
	w.destroy(false)
	w.Must(errors.Join(os.Rename(archive, archive+".away"), os.Remove(w.Layout.SeenFile("port.gateway0"))))
	for _, node := range nodes {
		w.Must(errors.Join(os.Rename(filepath.Join(snapshot, node), w.Layout.NodeData(node)),
			os.RemoveAll(w.Layout.ProcessKeys(node)),
			os.Rename(filepath.Join(snapshot, node+".keys"), w.Layout.ProcessKeys(node))))
	}
	w.Start(nodes...)
	w.OK("proceed", "port", "--without", "bank,port.archive")
	whileAway(w)
	w.Must(os.Rename(archive+".away", archive))
	w.Until("a node ends", func() bool {
		w.Try("admin", "service", "add", "port/desk", "echo", "--wait", "1s")
		return w.hasLogged("the archive has copies of another block", nodes...)
	})
	w.destroy(false)
	w.OK("restore", "port", "--old-validators-gone", "--without", "bank")
	w.Start()
	w.Eventually("trace later --from port", "executed")
}
