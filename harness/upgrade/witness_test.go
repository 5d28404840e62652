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

// East's peers see its last block while they try this build, and go back to the release. East is then put back.
func (r release) returnAsAWitness(t *testing.T) {
	n := r.found(t)
	witnesses := append([]string{"south.node0"}, northNodes...)
	n.launch(n.Operator, n.kill(append(witnesses, "east.node0")...)...)
	n.callOnceAndEndRelays()
	putBack := n.backUpEast()
	n.saveUntilWitnessed()
	n.kill("east.gateway0")
	east := putBack()
	n.launch(n.old, n.kill(witnesses...)...)
	n.expectRefusal(east)
}

// East's peers never leave the release. They see a longer history, which east leaves with this build's vouch.
func (r release) witnessAfterAVouch(t *testing.T) {
	n := r.found(t)
	// Only calls make blocks, so the history with more calls is the longer.
	file, err := os.ReadFile(n.Layout.File)
	n.Must(err)
	onDemand := strings.ReplaceAll(string(file), "empty_blocks = true", "empty_blocks = false")
	n.Must(os.WriteFile(n.Layout.File, []byte(onDemand), 0o600))
	n.launch(n.Operator, n.kill("east.node0")...)
	n.callOnceAndEndRelays()
	putBack := n.backUpEast()
	for range 15 {
		n.Succeeds("call east/echo south/echo --detach")
	}
	n.saveUntilWitnessed()
	east := append(n.kill("east.gateway0"), putBack())
	n.OK("vouch", "east")
	n.launch(n.Operator, east...)
	n.Succeeds("call east/echo south/echo --key vouched --detach", "index 2")

	putBack = n.backUpEast()
	n.saveUntilWitnessed()
	n.kill("east.gateway0")
	n.expectRefusal(putBack())
}

func (n *network) callOnceAndEndRelays() {
	n.Succeeds("call east/echo south/echo --key first", "executed")
	n.kill("north.relay-0", "south.relay-0", "north.gateway0", "north.gateway1")
}

// backUpEast restarts east's node. The function ends it, puts its disks back, and returns how to start it.
func (n *network) backUpEast() (putBack func() launch.Spec) {
	east, backups := n.kill("east.node0"), map[string]string{}
	for _, disk := range []string{n.Layout.NodeData("east.node0"), n.Layout.ProcessKeys("east.node0")} {
		backups[disk] = filepath.Join(n.TempDir(), "backup")
		n.Must(exec.CommandContext(n.ctx, "cp", "-a", disk, backups[disk]).Run())
	}
	n.launch(n.Operator, east...)
	return func() launch.Spec {
		spec := n.kill("east.node0")[0]
		for disk, backup := range backups {
			n.Must(errors.Join(os.RemoveAll(disk), os.Rename(backup, disk)))
		}
		return spec
	}
}

func (n *network) saveUntilWitnessed() {
	// What south is handed first may still be of a block that the backup has.
	for range 3 {
		before := n.handovers("south.node0")
		n.Succeeds("call east/echo south/echo --detach")
		n.until("south is handed east's block", func() bool { return n.handovers("south.node0") != before })
	}
}

// expectRefusal starts east's node cold, and wants another member to end it.
func (n *network) expectRefusal(spec launch.Spec) {
	n.Must(os.RemoveAll(n.Layout.SeenFile("east.gateway0"))) // This build's gateway is a witness too.
	spec.Env = []string{"FERRY_MEMORY=" + n.TempDir()}
	node, err := n.Group.Start(spec)
	n.Must(err)
	n.until("east's node has ended", func() bool { return node.State() != nil })
	if said := node.Failure().Error(); !strings.Contains(said, "holds an attestation") {
		n.Error(said)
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
