package main

import (
	"io"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A node's disk has its data, and apart from that what it writes beside its keys.
const (
	dataDir = "/data"
	keysDir = "/keys"
)

// disk is a machine's files. A sync takes time, and until it ends a power cut may take what it is for.
type disk struct {
	*vfs.MemFS
	machine *machine
	// locks end with the process.
	locks []io.Closer
	// slowUntil is when its syncs are quick again.
	slowUntil time.Duration
	// failing makes every sync of a file's data fail.
	failing bool
}

func newDisk(m *machine) *disk {
	d := &disk{machine: m}
	d.mount(vfs.NewCrashableMem())
	d.replace(dataDir, nil)
	d.replace(keysDir, nil)
	return d
}

func (d *disk) mount(files *vfs.MemFS) {
	files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40})
	d.MemFS = files
}

// image is what a power cut would leave now: all that is synced, and none, some or all of the other pages and names.
func (d *disk) image() *vfs.MemFS {
	return d.CrashClone(vfs.CrashCloneCfg{
		UnsyncedDataPercent: oneOf(0, 0, 0, 50, 100), RNG: rand.New(rand.NewPCG(rand.Uint64(), 0)),
	})
}

// replace puts a backup's copy of a directory in its place, or an empty one if there is no backup.
func (d *disk) replace(dir string, backup *vfs.MemFS) {
	must(d.RemoveAll(dir))
	must(d.MkdirAll(dir, 0o700))
	if backup != nil {
		_, err := vfs.Clone(backup, d.MemFS, dir, dir, vfs.CloneSync)
		must(err)
	}
	root, err := d.MemFS.OpenDir("/")
	must(err)
	must(root.Sync())
}

func (d *disk) unlock() {
	for _, lock := range d.locks {
		must(lock.Close())
	}
	d.locks = nil
}

func (d *disk) Lock(path string) (io.Closer, error) {
	lock, err := d.MemFS.Lock(path)
	if err == nil {
		d.locks = append(d.locks, lock)
	}
	return lock, err
}

func (d *disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.timed(d.MemFS.Create(path, category))
}

func (d *disk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.timed(d.MemFS.Open(path, options...))
}

func (d *disk) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return d.timed(d.MemFS.OpenReadWrite(path, category, options...))
}

func (d *disk) OpenDir(path string) (vfs.File, error) { return d.timed(d.MemFS.OpenDir(path)) }

func (d *disk) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.timed(d.MemFS.ReuseForWrite(old, path, category))
}

func (d *disk) timed(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return timedFile{file, d}, nil
}

type timedFile struct {
	vfs.File
	disk *disk
}

func (f timedFile) SyncData() error {
	if f.disk.failing {
		return syscall.EIO
	}
	return f.Sync()
}

func (f timedFile) Sync() error {
	m := f.disk.machine
	usual := m.world.shape.syncTime
	if m.world.now() < f.disk.slowUntil {
		usual = 100 * time.Millisecond
	}
	m.reach(syncing)
	time.Sleep(between(usual/2, 2*usual))
	return f.File.Sync()
}
