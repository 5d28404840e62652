package files

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncedOnClose is a disk for files that nobody uses unless they have all been closed. A sync of one returns at once,
// and its Close then syncs it.
type SyncedOnClose struct{ vfs.FS }

// Create is the disk's.
func (d SyncedOnClose) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return owing(d.FS.Create(name, category))
}

// OpenReadWrite is the disk's.
func (d SyncedOnClose) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	return owing(d.FS.OpenReadWrite(name, category, options...))
}

type owingFile struct {
	vfs.File
	owesSync atomic.Bool
}

func owing(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &owingFile{File: file}, nil
}

func (f *owingFile) Sync() error {
	f.owesSync.Store(true)
	return nil
}

func (f *owingFile) SyncData() error { return f.Sync() }

func (f *owingFile) Close() (err error) {
	if f.owesSync.Swap(false) {
		err = f.File.Sync()
	}
	return errors.Join(err, f.File.Close())
}
