package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// A node that has just copied the state has yet to be sent the precommits for its last block.
func TestRestoreGivesOutNoDataThatCannotMakeTheNextBlock(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	whole, _ := loseAllData(t, o)
	young := t.TempDir()
	copyStateAlone(o, whole, young)
	o.Must(os.RemoveAll(filepath.Join(young, "consensus")))
	copyDir(o, whole, o.Layout.NodeData("port.node2"))

	o.Expect("restore port "+young, 1, "lacks the votes for its last block")
	o.Expect("restore port "+o.Layout.NodeData("port.node2"), 0, "Restored port")
	o.Start()
	o.Eventually("call port/echo customs/echo next --key next", "executed", "index 3")
}

func TestALedgerComesBackFromANodeThatHadJustCopiedItsLastBlock(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	only, _ := loseAllData(t, o)
	o.Must(os.RemoveAll(filepath.Join(only, "consensus")))

	var wrong error
	if _, stderr, code := o.Try("restore", "port", only); code != 0 {
		wrong = errors.New(stderr)
	} else {
		o.Start()
		o.Eventually("call port/echo customs/echo next --key next", "executed", "index 3")
	}
	openbug.Shows(t, "A ledger cannot be restored from a node that had only just copied its last block", wrong)
}
