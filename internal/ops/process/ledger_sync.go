package process

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
)

// syncFiles makes all that a node is about to build on durable. An operator may just have copied it to this disk, and a
// node otherwise syncs only what it writes.
func syncFiles(disk vfs.FS, dirs ...string) error {
	for _, dir := range dirs {
		err := eachDatum(dir, func(name string) error { return files.SyncTree(disk, filepath.Join(dir, name)) })
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err := cmp.Or(err, files.SyncDir(disk, dir)); err != nil {
			return fmt.Errorf("sync %s: %w", dir, err)
		}
		for ; filepath.Dir(dir) != dir; dir = filepath.Dir(dir) {
			_ = files.SyncDir(disk, filepath.Dir(dir)) // One above the node's own may be closed to it, or read-only.
		}
	}
	return nil
}
