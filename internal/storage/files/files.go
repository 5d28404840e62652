// Package files has what package os offers and Pebble's file systems lack.
package files

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Read returns all of a file.
func Read(disk vfs.FS, path string) ([]byte, error) {
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// SyncDir keeps the names in a directory through a loss of power.
func SyncDir(disk vfs.FS, path string) error {
	dir, err := disk.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// SyncTree makes a file durable, or a directory and all that is in it.
func SyncTree(disk vfs.FS, path string) error {
	info, err := disk.Stat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().IsRegular():
		file, err := disk.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	case !info.IsDir():
		return nil
	}
	names, err := disk.List(path)
	for _, name := range names {
		err = errors.Join(err, SyncTree(disk, disk.PathJoin(path, name)))
	}
	return errors.Join(err, SyncDir(disk, path))
}

// Resync makes bytes that were read from a file durable, by writing them again in their place. A sync alone proves
// nothing: after a failed write the kernel keeps the bytes in its cache, marked as written. Check the bytes first, so
// that a faulty read does not become damage.
func Resync(disk vfs.FS, path string, data []byte, offset int64) error {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.SyncData(), file.Close())
}
