package disks_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/storage/catalog"
)

// The false history is in the archive, and in the opinions of two nodes.
func TestNothingOfTheHistoryThatAVouchLeftIsEverRead(t *testing.T) {
	t.Parallel()
	_, bucket := serveBucket(t)
	n, _ := startWith(t, func(l *netfile.Ledger) {
		if l.Name == "port" {
			l.Archive, l.ArchiveVersioned = bucket.URL, true
		}
	})
	port := []string{"port.node0", "port.node1", "port.node2", "port.node3"}
	n.Stop(append(port, "relay-0")...)
	var dirs []string
	for _, node := range port {
		dirs = append(dirs, n.Layout.NodeData(node), n.Layout.ProcessKeys(node))
	}
	for _, dir := range dirs {
		n.Must(exec.CommandContext(n.Ctx, "cp", "-a", dir, dir+".backup").Run())
	}

	n.Start(port...)
	n.Succeeds("call port/echo bank/echo pay --detach --key abandoned", "saved")
	far := n.Metric(port[0], "ferry_ledger_height") + 2*catalog.SpanBlocks
	n.Until("the false history has whole spans", func() bool {
		archived := n.Metric(port[0], "ferry_history_unarchived_blocks") < catalog.SpanBlocks
		return n.Metric(port[0], "ferry_ledger_height") > far && archived
	})
	n.Stop(append(port, "port.gateway0")...)
	for _, node := range port[:2] {
		data := n.Layout.NodeData(node)
		kept := filepath.Join(data+".backup", "pins")
		n.Must(errors.Join(os.RemoveAll(kept), os.Rename(filepath.Join(data, "pins"), kept)))
	}
	for _, dir := range dirs {
		n.Must(errors.Join(os.RemoveAll(dir), os.Rename(dir+".backup", dir)))
	}

	n.OK("vouch", "port", "--accept-loss")
	n.Start()
	n.Eventually("call port/echo bank/echo pay --key genuine", "executed", "index 3")
	n.Until("the true history has gone as far", func() bool {
		return n.Metric(port[0], "ferry_ledger_height") > far
	})
	fillUntilGone(n, "history")
	for node := range port {
		giveNewDisk(t, n, node)
	}
	n.Revive("port.gateway0")
	n.Succeeds("calls port/echo", "invoice", "genuine")
	if listed := n.OK("calls", "port/echo"); strings.Contains(listed, "abandoned") {
		t.Errorf("the listing has a call of the false history:\n%s", listed)
	}
	n.Eventually("doctor", "Found 0 problems")
}
