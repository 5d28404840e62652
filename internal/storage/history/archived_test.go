package history

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

func TestTheArchiveShowsLaterSpansPastOneThatIsLost(t *testing.T) {
	for lost, wantError := range map[string]bool{"*1.manifest": false, "*1-*.blocks": true} {
		dir := t.TempDir()
		a := openArchive(t, dir)
		for span := range uint64(3) {
			writer := a.Begin(firstOf(span))
			for height := firstOf(span); height <= lastOf(span); height++ {
				must(t, writer.Add(t.Context(), &ledgerv1.Block{Height: height}))
			}
			must(t, writer.Finish(t.Context(), nil))
			must(t, a.Put(t.Context(), writer.Manifest(), 0))
		}
		objects, err := filepath.Glob(filepath.Join(dir, "port", "*", lost))
		must(t, err)
		must(t, os.Remove(objects[0]))
		var shown []uint64
		failed := false
		for block, err := range (Config{Archive: openArchive(t, dir)}).Archived(t.Context(), 10) {
			if failed = failed || err != nil; err == nil {
				shown = append(shown, block.GetHeight())
			}
		}
		if !slices.Equal(shown, []uint64{firstOf(1), firstOf(2)}) || failed != wantError {
			t.Errorf("without %s it shows %v, and fails: %v", lost, shown, failed)
		}
	}
}
