package upgrade_test

import (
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
