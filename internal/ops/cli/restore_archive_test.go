package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// copyWithGap makes data that lacks its first blocks.
func copyWithGap(o *testnet.Operator, from, to string, last uint64) {
	copyStateAlone(o, from, to)
	whole, errWhole := store.Open(filepath.Join(from, "ledger"), store.Options{})
	young, errYoung := store.Open(filepath.Join(to, "ledger"), store.Options{})
	o.Must(errors.Join(errWhole, errYoung))
	_, err := young.Cover(last)
	o.Must(err)
	var records []*ledgerv1.Block
	for height := last + 1; height < whole.Attested(); height++ {
		record, err := whole.Block(height)
		o.Must(err)
		records = append(records, record)
	}
	o.Must(errors.Join(young.Backfill(records), young.Close(), whole.Close()))
}

// archiveTwoSpans runs port until its archive has blocks 1 to 128. It returns a search of the archive's files.
func archiveTwoSpans(o *testnet.Operator, archive string) (objects func(pattern string) []string) {
	o.OK("init", "--engine", "comet", "--relays", "1", "--block-ms", "30")
	text, err := os.ReadFile(o.Layout.File)
	o.Must(err)
	edited := strings.Replace(string(text), "name = 'port'\n", "name = 'port'\narchive = '"+archive+"'\n", 1)
	edited = strings.ReplaceAll(edited, "empty_blocks = false", "empty_blocks = true")
	o.Must(os.WriteFile(o.Layout.File, []byte(edited), 0o600))
	o.Start()
	objects = func(pattern string) []string {
		paths, _ := filepath.Glob(filepath.Join(archive, "port", "*", pattern))
		return paths
	}
	for len(objects("000000000065.*.manifest")) == 0 {
		o.Eventually("status", "port")
	}
	return objects
}

// Promise 1: the latest data lacks two spans, and the archive has lost the first of them.
func TestRestoreTakesAGapAsArchivedOnlyIfAllOfItIs(t *testing.T) {
	t.Parallel()
	o, archive, young := testnet.New(t), t.TempDir(), t.TempDir()
	defer o.LogOnFailure()
	objects := archiveTwoSpans(o, archive)
	whole, _ := loseAllData(t, o)
	copyWithGap(o, whole, young, 128)

	part, aside := objects("000000000001.*.blocks")[0], filepath.Join(archive, "aside")
	o.Must(os.Rename(part, aside))
	o.Expect("restore port "+young, 1, "lacks blocks 1 to 128", "000000000001.")
	o.Must(os.Rename(aside, part))
	o.Expect("restore port "+young, 0, "Restored port")

	// That data now goes without the gap. The next machine has the blocks, which the archive has lost again.
	restored := filepath.Join(t.TempDir(), "restored")
	copyDir(o, o.Layout.NodeData("port.node0"), restored)
	copyDir(o, whole, o.Layout.NodeData("port.node2"))
	o.Must(os.Remove(part))
	o.Expect("restore port "+restored, 0, "Restored port")
	expectUnreadable(t, o, "port.node0")
	o.Start()
	o.Succeeds("calls port/echo", "invoice")
}
