package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/testkit/testnet"
)

// A node that has just copied the state has yet to be sent the precommits for its last block.
func TestALedgerComesBackFromANodeThatHadJustCopiedItsLastBlock(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	whole, _ := loseAllData(t, o)
	young := t.TempDir()
	copyStateAlone(o, whole, young)
	journal, _ := filepath.Glob(filepath.Join(young, "ledger", "journal-*"))
	o.Must(os.Remove(journal[0]))
	copyDir(o, whole, o.Layout.NodeData("port.node2"))

	o.Expect("restore port "+young, 0, "Restored port")
	o.Start()
	o.Eventually("call port/echo customs/echo next --key next", "executed", "index 3")
}
