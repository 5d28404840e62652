package sites_test

import (
	"os"
	"path/filepath"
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
	w.Expect("restore port "+backup+" --without port.archive", 0)
	w.destroy(false)
	for _, node := range w.Network.Ledger("port").Nodes {
		w.copy(backup, w.Layout.NodeData(node.Name))
	}
	w.Start("bank.node0", "port.node0", "port.node1", "port.node2", "port.node3")
	w.Eventually("doctor", "has no answer from port.archive (")
	w.Must(os.Rename(archive+".away", archive))
	w.Eventually("doctor", "denied by port.archive (", "it has a copy of block")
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
	if w.OK("restore", "port", backup); !keeps() {
		t.Error("the restored node has nothing of bank")
	}
}
