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

	"tidewater.example/ferry/internal/storage/store/disktest"
)

func TestAFullDiskIsNotTakenForDamagedPins(t *testing.T) {
	config, d := archivedIn(t, t.TempDir())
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
	if spans := startOn(t, config, d, nil).archived.Load(); spans != chainBlocks/SpanBlocks {
		t.Errorf("it has the pins of %d spans", spans)
	}
}

func TestDamagedPinsStopNoStart(t *testing.T) {
	dir := t.TempDir()
	config, d := archivedIn(t, dir)
	// A move changes no pin, so this table has only the archive's place.
	config.Archive = openArchive(t, dir+"/")
	startOn(t, config, d, nil).stop()
	tables, _ := filepath.Glob(filepath.Join(config.PinDir, "*.sst"))
	content, err := os.ReadFile(tables[len(tables)-1])
	must(t, err)
	content[0] ^= 1
	must(t, os.WriteFile(tables[len(tables)-1], content, 0o600))
	checkReads(t, start(t, config, d), d.blocks)
}
