package store

import (
	"bytes"
	"errors"
	"io/fs"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestASteadyJournalWritesOverItsOldFiles(t *testing.T) {
	made := 0
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, journalPrefix) {
			made++
		}
		return nil
	}))
	s := mustOpen(t, "data", journaling.on(disk))
	fillJournaled(t, s, 100)
	before := made
	fillJournaled(t, s, 300)
	if made-before > 10 {
		t.Errorf("200 blocks made %d new files", made-before)
	}
	must(t, s.Close())
}

func TestWhatAReusedFileHeldIsNeitherAnEntryNorDamage(t *testing.T) {
	for _, size := range []int{10, len(transactionAt(1))} { // The second ends where an old frame begins.
		j := &journal{writer: writer{dir: directory{fs: vfs.NewMem()}}}
		for height := uint64(1); height <= 4; height++ {
			must(t, j.append(height, [][]byte{transactionAt(height)}, 15000))
		}
		must(t, j.trim(100, 100))
		must(t, j.append(100, [][]byte{noise(100, size)}, 1))
		if info, err := j.dir.fs.Stat(journalName(100)); err != nil || info.Size() < 15000 {
			t.Fatalf("the first file was not reused: %v", err)
		}
		opened := &journal{writer: j.writer}
		must(t, opened.recover(0, &repairs{dir: j.dir}))
		if got := opened.entries; len(got) != 2 || got[0].height != 4 || got[1].height != 100 {
			t.Errorf("a start finds %v", got)
		}
	}
}

func TestQuotesOfAFileThatIsWrittenOverAreMerelyGone(t *testing.T) {
	j := &journal{writer: writer{dir: directory{fs: vfs.NewMem()}}}
	must(t, j.append(1, [][]byte{transactionAt(1)}, 1))
	w := &writes{large: []largeWrite{newLargeWrite(segmentAt(1))}}
	quoted := bytes.Join(j.quoted(w, j.sourcesOf(1)), nil)
	must(t, j.append(2, [][]byte{transactionAt(2)}, 1))
	must(t, j.trim(100, 100))
	must(t, j.append(100, [][]byte{transactionAt(100)}, 1))
	// This stands for a reader that had opened the file before it was renamed.
	must(t, j.dir.fs.Link(journalName(100), journalName(1)))
	if _, err := j.unquoted(quoted); !errors.Is(err, fs.ErrNotExist) {
		t.Error(err)
	}
}
