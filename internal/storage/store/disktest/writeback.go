package disktest

import (
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
)

// Writeback is a disk whose syncs fail as Linux's do: the bytes that a failed sync should have written can still be
// read, and no later sync writes them, unless they are written again.
type Writeback struct {
	*vfs.MemFS
	mu sync.Mutex
	// fails says whether the next sync of a file with unwritten bytes does.
	fails func(path string) bool
	pages map[string]*pages
}

// pages has the offsets of a file's bytes that wait for a sync, and of those that only the cache will ever hold.
type pages struct{ dirty, dropped map[int64]bool }

// NewWriteback returns an empty disk. It calls fails one at a time.
func NewWriteback(fails func(path string) bool) *Writeback {
	return &Writeback{MemFS: vfs.NewMem(), fails: fails, pages: map[string]*pages{}}
}

// Remount empties the cache, as a clean unmount does, which leaves zeros where a sync failed. No file may be open.
func (w *Writeback) Remount() error {
	for path, p := range w.pages {
		if _, err := w.Stat(path); err != nil || len(p.dropped) == 0 {
			continue
		}
		data, err := files.Read(w.MemFS, path)
		if err != nil {
			return err
		}
		for at := range p.dropped {
			data[at] = 0
		}
		if err := files.Resync(w.MemFS, path, data, 0); err != nil {
			return err
		}
	}
	clear(w.pages)
	return nil
}

// Create implements vfs.FS.
func (w *Writeback) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	w.mu.Lock()
	delete(w.pages, path)
	w.mu.Unlock()
	return w.openedAs(path)(w.MemFS.Create(path, category))
}

// OpenReadWrite implements vfs.FS.
func (w *Writeback) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return w.openedAs(path)(w.MemFS.OpenReadWrite(path, category))
}

// Rename implements vfs.FS.
func (w *Writeback) Rename(from, to string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.pages, to)
	if p := w.pages[from]; p != nil {
		w.pages[to] = p
		delete(w.pages, from)
	}
	return w.MemFS.Rename(from, to)
}

func (w *Writeback) openedAs(path string) func(vfs.File, error) (vfs.File, error) {
	return func(file vfs.File, err error) (vfs.File, error) {
		if err != nil {
			return nil, err
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.pages[path] == nil {
			w.pages[path] = &pages{map[int64]bool{}, map[int64]bool{}}
		}
		return &cachedFile{File: file, disk: w, path: path, pages: w.pages[path]}, nil
	}
}

type cachedFile struct {
	vfs.File
	*pages
	disk *Writeback
	path string
	next int64
}

func (f *cachedFile) Write(data []byte) (int, error) {
	f.next += int64(len(data))
	return f.WriteAt(data, f.next-int64(len(data)))
}

func (f *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	for i := range int64(len(data)) {
		f.dirty[offset+i] = true
		delete(f.dropped, offset+i)
	}
	return f.File.WriteAt(data, offset)
}

func (f *cachedFile) SyncData() error { return f.Sync() }

func (f *cachedFile) Sync() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	defer clear(f.dirty)
	if len(f.dirty) == 0 || !f.disk.fails(f.path) {
		return nil
	}
	for at := range f.dirty {
		f.dropped[at] = true
	}
	return syscall.EIO
}
