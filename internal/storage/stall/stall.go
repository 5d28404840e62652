// Package stall notices a write or a sync that does not return.
//
// A disk that hangs gives no error, so a node would wait on it for good while its links and its
// health check looked well. Reads are not watched: a node that cannot read cannot go on writing for long.
// See journal/failing-disks.md.
package stall

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Watch returns a disk that calls stalled with a file's path when one write or sync of it has outlasted the limit.
func Watch(disk vfs.FS, limit time.Duration, stalled func(path string)) vfs.FS {
	return &watchedDisk{disk, limit, stalled}
}

type watchedDisk struct {
	vfs.FS
	limit   time.Duration
	stalled func(path string)
}

func (d *watchedDisk) Unwrap() vfs.FS { return d.FS }

func (d *watchedDisk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer d.time(path)()
	file, err := d.FS.Create(path, category)
	return d.watch(path, file, err)
}

func (d *watchedDisk) OpenReadWrite(
	path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	defer d.time(path)()
	file, err := d.FS.OpenReadWrite(path, category, options...)
	return d.watch(path, file, err)
}

func (d *watchedDisk) OpenDir(path string) (vfs.File, error) {
	file, err := d.FS.OpenDir(path)
	return d.watch(path, file, err)
}

func (d *watchedDisk) Rename(from, to string) error {
	defer d.time(to)()
	return d.FS.Rename(from, to)
}

func (d *watchedDisk) watch(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &watchedFile{file, d, path}, nil
}

// time begins an operation, which its result ends. The wait is in two halves, so that a pause of the
// whole process, after which any timer fires at once, is not taken for a stall.
func (d *watchedDisk) time(path string) (end func()) {
	var ended atomic.Bool
	firstHalf := time.AfterFunc(d.limit/2, func() {
		time.AfterFunc(d.limit/2, func() {
			if !ended.Load() {
				d.stalled(path)
			}
		})
	})
	return func() {
		ended.Store(true)
		firstHalf.Stop()
	}
}

type watchedFile struct {
	vfs.File
	disk *watchedDisk
	path string
}

func (f *watchedFile) Write(data []byte) (int, error) {
	defer f.disk.time(f.path)()
	return f.File.Write(data)
}

func (f *watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.disk.time(f.path)()
	return f.File.WriteAt(data, offset)
}

func (f *watchedFile) Sync() error     { return f.wait(f.File.Sync) }
func (f *watchedFile) SyncData() error { return f.wait(f.File.SyncData) }

// wait first lets the goroutines run that are ready, such as those with a vote to send. The runtime would leave them
// behind this one until its monitor noticed, and that sleeps for as long as a slow sync takes.
func (f *watchedFile) wait(sync func() error) error {
	runtime.Gosched()
	defer f.disk.time(f.path)()
	return sync()
}
