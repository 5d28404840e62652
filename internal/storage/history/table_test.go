package history

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store/disktest"
)

// archivedIn returns a lone node's data, once it has let go of its old blocks.
func archivedIn(t *testing.T, dir string) (Config, *disk) {
	g := newGroup(t, 1, dir)
	g.list(1)
	n := g.start(0, g.disk())
	n.awaitForgotten(t)
	n.stop()
	return n.config, n.disk
}

func TestAFullDiskIsNotTakenForDamagedNotes(t *testing.T) {
	config, d := archivedIn(t, t.TempDir())
	// Pebble does not wait for a compaction when its Open fails, which the race detector would report.
	notes, err := openNotes(config, slog.New(slog.DiscardHandler))
	must(t, err)
	must(t, errors.Join(notes.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false), notes.close()))
	var refused atomic.Bool
	full := config
	full.fs = disktest.Before(vfs.Default, func(path string) error {
		if strings.HasSuffix(path, ".dbtmp") && !refused.Swap(true) {
			return syscall.ENOSPC
		}
		return nil
	})
	h, err := Open(full, d, slog.New(slog.DiscardHandler), nil)
	if err == nil {
		h.Close()
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a start on a full disk gave %v", err)
	}
	if spans := startUntold(t, config, d).progress.get().Tended; spans != chainBlocks/catalog.SpanBlocks {
		t.Errorf("it has tended %d spans", spans)
	}
}

func TestDamagedNotesStopNoStart(t *testing.T) {
	dir := t.TempDir()
	config, d := archivedIn(t, dir)
	// A move changes no page, so this table has only the archive's place.
	config.Archive = openArchive(t, dir+"/")
	startUntold(t, config, d).stop()
	tables, _ := filepath.Glob(filepath.Join(config.NotesDir, "*.sst"))
	content, err := os.ReadFile(tables[len(tables)-1])
	must(t, err)
	content[0] ^= 1
	must(t, os.WriteFile(tables[len(tables)-1], content, 0o600))
	start(t, config, d).checkReads(t)
}
