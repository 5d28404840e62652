package history

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/storage/store/disktest"
)

func TestAManifestThatOnlyTheCacheHasIsWrittenBeforeATableGoesByIt(t *testing.T) {
	const dir = "table"
	var failing bool
	disk := disktest.NewWriteback(func(string) bool { return failing })
	open := func(disk vfs.FS) (table, error) {
		discard := func(disk vfs.FS, dir string) error { return disk.RemoveAll(dir) }
		return openTable(Config{fs: disk}, dir, slog.New(slog.DiscardHandler), discard,
			func(table) error { return nil })
	}
	first, err := open(disk)
	must(t, err)
	must(t, first.db.Set([]byte("key"), nil, pebble.NoSync))
	must(t, first.db.Flush())
	must(t, first.db.Close())

	found, err := pebble.Peek(dir, disk)
	must(t, err)
	manifest, err := files.Read(disk, found.ManifestFilename)
	must(t, err)
	if failing = true; files.Resync(disk, found.ManifestFilename, manifest, 0) == nil {
		t.Fatal("the sync has not failed")
	}
	failing = false
	// This start ends before Pebble has made a new manifest.
	if _, err := open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLock && strings.Contains(op.Path, dir) {
			return syscall.ENOSPC
		}
		return nil
	}))); err == nil {
		t.Fatal("the table has opened")
	}

	must(t, disk.Remount())
	last, err := open(disk)
	must(t, err)
	defer last.db.Close()
	_, value, err := last.db.Get([]byte("key"))
	must(t, err)
	must(t, value.Close())
}
