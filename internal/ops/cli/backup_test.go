package cli_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// H10, H13: a backup has all that its ledger has, and is as good as a node's data.
func TestALedgerThatHasLostBlocksIsBackedUpAndRead(t *testing.T) {
	t.Parallel()
	o, archive, young, backup := testnet.New(t), t.TempDir(), t.TempDir(), t.TempDir()
	defer o.LogOnFailure()
	objects := archiveTwoSpans(o, archive)
	since := time.Now().UTC().Format(time.RFC3339Nano)
	whole, _ := loseAllData(t, o)
	copyWithGap(o, whole, young, 128)
	o.Expect("restore port "+young, 0, "Restored port")
	for _, part := range objects("000000000065.*.blocks") {
		o.Must(os.Remove(part))
	}
	o.Start()
	o.Eventually("call port/echo customs/echo --key after", "executed")

	// A machine whose file names another archive must take nothing for lost.
	text, err := os.ReadFile(o.Layout.File)
	other := filepath.Join(t.TempDir(), "network.toml")
	o.Must(errors.Join(err, os.WriteFile(other, bytes.ReplaceAll(text, []byte(archive), []byte(t.TempDir())), 0o600)))
	o.Expect("backup port --wait 3s --network "+other+" "+t.TempDir(), 1, "not complete")

	// A machine that has only a kit knows of no generation.
	state := o.Layout.NodeState("port.node0")
	present, err := generation.Read(vfs.Default, state)
	o.Must(err)
	o.Must(os.Remove(filepath.Join(state, generation.File)))
	for range 2 {
		o.Expect("backup port --wait 1m "+backup, 0, "It lacks blocks 65 to 128,")
	}
	if copied, err := generation.Read(vfs.Default, backup); err != nil || copied != present || present.IsZero() {
		t.Errorf("the backup is of generation %s, and the ledger of %s: %v", copied, present, err)
	}
	o.Expect("calls port/echo --from "+backup+" --since "+since, 0, "after")
	o.Expect("calls port/echo --from "+backup+" --since 2020-01-01", 1, "--since can skip")
}
