package files

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Replace returns once a file durably has this content. A crash leaves the old content or the new.
func Replace(disk vfs.FS, path string, content []byte) error {
	file, err := disk.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := disk.Rename(path+".new", path); err != nil {
		return err
	}
	return SyncDir(disk, disk.PathDir(path))
}
