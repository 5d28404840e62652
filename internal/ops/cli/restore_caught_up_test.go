package cli_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// A block's attestation is logged with the next block, but not if the node copied that from a peer.
func TestRestoreFillsAGapFromTheLogOfANodeThatCaughtUp(t *testing.T) {
	o := testnet.Running(t, "--engine", "comet")
	defer o.LogOnFailure()
	whole, height := loseAllData(t, o)
	young := t.TempDir()
	copyStateAlone(o, whole, young)
	sound, errSound := store.Open(filepath.Join(whole, "ledger"), store.Options{})
	logged, errLogged := store.Open(filepath.Join(o.Layout.NodeData("port.node0"), "ledger"), store.Options{})
	o.Must(errors.Join(errSound, errLogged))
	for logged.Height() < height {
		record, err := sound.Block(logged.Height() + 1)
		o.Must(err)
		if record.GetHeight() == 1 {
			record.Attestation = []byte{1, 0} // A note marks the only block that the node ran itself.
		}
		logged.Begin().Seal()
		o.Must(logged.Commit(record))
	}
	o.Must(errors.Join(sound.Close(), logged.Close()))

	var wrong error
	if _, stderr, code := o.Try("restore", "port", young); strings.Contains(stderr, "this data lacks blocks") {
		wrong = errors.New(stderr)
	} else if code != 0 {
		t.Fatal(stderr)
	}
	openbug.Shows(t, "A restore cannot fill a gap from the log of a node that had just caught up", wrong)
}
