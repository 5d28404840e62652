package upgrade_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/ops/launch"
)

// restore has this build bring north back from what only the release has written.
func (r release) restore(t *testing.T, fromBackup bool) {
	n := r.found(t)
	n.old.Succeeds("call north/echo south/echo tea --key settled", "executed")
	n.old.OK("admin", "rotate", "north", "--replace", "1")
	proof := filepath.Join(t.TempDir(), "proof")
	n.old.OK("proof", "north/echo", "settled", "--out", proof)
	relays := n.kill("north.relay-0", "south.relay-0")
	n.old.OK("call", "north/echo", "south/echo", "rice", "--key", "saved", "--detach")

	var nodes []launch.Spec
	if fromBackup {
		nodes = n.restoreBackup()
	} else {
		nodes = n.loseDisks()
		n.OK("restore", "north")
	}
	n.launch(n.Operator, append(nodes, relays...)...)
	n.Succeeds("call north/echo south/echo rice --key saved", "executed", "index 2")
	n.Succeeds("call north/echo south/echo tea --key settled", "executed", "index 1")
	n.Succeeds("verify "+proof, "executed")
	// The release's own program can come back after that.
	n.launch(n.old, n.kill(northNodes[:2]...)...)
	n.Succeeds("call north/echo south/echo salt --key later", "executed", "index 3")
}

// restoreBackup leaves north's nodes stopped. It starts again if they have made a block since the backup.
func (n *network) restoreBackup() (nodes []launch.Spec) {
	backup := filepath.Join(n.TempDir(), "backup")
	n.until("a backup has the last block", func() bool {
		n.old.Succeeds("backup north " + backup)
		nodes = n.kill(northNodes...)
		_, said, code := n.Try("restore", "north", backup)
		if code != 0 && !strings.Contains(said, "this data ends at block") {
			n.Fatal(said)
		} else if code != 0 {
			n.launch(n.old, nodes...)
		}
		return code == 0
	})
	return nodes
}

// East's peers see its last block while they try this build, and go back to the release. East is then put back.
func (r release) returnAsAWitness(t *testing.T) {
	n := r.found(t)
	witnesses := append([]string{"south.node0"}, northNodes...)
	n.launch(n.Operator, n.kill(append(witnesses, "east.node0")...)...)
	n.Succeeds("call east/echo south/echo", "executed")
	n.kill("north.relay-0", "south.relay-0", "north.gateway0", "north.gateway1")

	east, backups := n.kill("east.node0"), map[string]string{}
	for _, disk := range []string{n.Layout.NodeData("east.node0"), n.Layout.ProcessKeys("east.node0")} {
		backups[disk] = filepath.Join(t.TempDir(), "backup")
		n.Must(exec.CommandContext(n.ctx, "cp", "-a", disk, backups[disk]).Run())
	}
	n.launch(n.Operator, east...)
	// What south is handed first may still be of a block that the backup has.
	for range 3 {
		before := n.handovers("south.node0")
		n.Succeeds("call east/echo south/echo --detach")
		n.until("south is handed east's block", func() bool { return n.handovers("south.node0") != before })
	}
	n.kill("east.node0", "east.gateway0")
	n.launch(n.old, n.kill(witnesses...)...)

	for disk, backup := range backups {
		n.Must(errors.Join(os.RemoveAll(disk), os.Rename(backup, disk)))
	}
	east[0].Env = []string{"FERRY_MEMORY=" + t.TempDir()}
	node, err := n.Group.Start(east[0])
	n.Must(err)
	n.until("east's node has ended", func() bool { return node.State() != nil })
	if said := node.Failure().Error(); !strings.Contains(said, "holds an attestation") {
		t.Error(said)
	}
}

// handovers returns what a node keeps for other members.
func (n *network) handovers(node string) (all string) {
	files, _ := filepath.Glob(filepath.Join(n.Layout.NodeData(node), "handovers", "east", "*"))
	for _, file := range files {
		kept, _ := os.ReadFile(file) // One that is being replaced is read again.
		all += string(kept)
	}
	return all
}
