// Package stall notices a write or a sync that does not return.
//
// A disk that hangs gives no error, so a node would wait on it for good while its links and its
// health check looked well. Reads are not watched: a node that cannot read cannot go on writing for long.
// No one write or sync is given more than two pieces to do, so a disk that is slow is not taken for one that hangs.
// See journal/failing-disks.md.
package stall

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pieceBytes of a file are written before the disk is told to take them.
const pieceBytes = 4 << 20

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
	return &watchedFile{File: file, disk: d, path: path}, nil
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
	// unsent counts the bytes that were written since the last sync of any kind.
	unsent atomic.Int64
	// The kernel tells only one caller of a failed write, so a sync also reports what a SyncTo was told.
	sending sync.Mutex
	failure error
}

func (f *watchedFile) Write(data []byte) (int, error) {
	return f.inPieces(data, func(piece []byte, _ int64) (int, error) { return f.File.Write(piece) })
}

func (f *watchedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.inPieces(data, func(piece []byte, at int64) (int, error) { return f.File.WriteAt(piece, offset+at) })
}

// inPieces waits for the piece before last, so the kernel never has more for a sync to wait for.
func (f *watchedFile) inPieces(data []byte, write func(piece []byte, at int64) (int, error)) (written int, err error) {
	for more := true; more && err == nil; more = written < len(data) {
		piece := data[written:min(written+pieceBytes, len(data))]
		if f.unsent.Load()+int64(len(piece)) > pieceBytes {
			if _, err := f.SyncTo(0); err != nil {
				return written, err
			}
		}
		var n int
		end := f.disk.time(f.path)
		n, err = write(piece, int64(written))
		end()
		f.unsent.Add(int64(n))
		written += n
	}
	return written, err
}

// SyncTo takes zero for all of the file.
func (f *watchedFile) SyncTo(length int64) (fullSync bool, err error) {
	defer f.disk.time(f.path)()
	f.sending.Lock()
	defer f.sending.Unlock()
	f.unsent.Store(0)
	if f.failure == nil {
		fullSync, f.failure = f.File.SyncTo(length)
	}
	return fullSync, f.failure
}

func (f *watchedFile) Sync() error     { return f.wait(f.File.Sync) }
func (f *watchedFile) SyncData() error { return f.wait(f.File.SyncData) }

// wait first lets the goroutines run that are ready, such as those with a vote to send. The runtime would leave them
// behind this one until its monitor noticed, and that sleeps for as long as a slow sync takes.
func (f *watchedFile) wait(sync func() error) error {
	runtime.Gosched()
	defer f.disk.time(f.path)()
	f.unsent.Store(0)
	err := sync()
	f.sending.Lock()
	defer f.sending.Unlock()
	return cmp.Or(err, f.failure)
}
