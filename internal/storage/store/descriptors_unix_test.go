//go:build unix

package store

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/wire/kv"
)

// countingDisk counts the files that are open for reading.
type countingDisk struct {
	vfs.FS
	open *atomic.Int64
}

type countedFile struct {
	vfs.File
	open *atomic.Int64
}

func (d countingDisk) counted(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	d.open.Add(1)
	return countedFile{file, d.open}, nil
}

func (d countingDisk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.counted(d.FS.Open(path, options...))
}

func (d countingDisk) OpenReadWrite(path string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	return d.counted(d.FS.OpenReadWrite(path, c))
}

func (f countedFile) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

func TestAStoreKeepsToItsShareOfFewDescriptors(t *testing.T) {
	const descriptors, blocks = 256, 1200
	var usual syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptors, Max: usual.Max}))
	defer func() { must(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) }()

	disk := countingDisk{vfs.NewMem(), new(atomic.Int64)}
	options := Options{FS: disk, GenerationBytes: 1, runBytes: 100}
	s := mustOpen(t, "data", options)
	for height := uint64(1); height <= blocks; height++ {
		must(t, commitRising(s, height))
	}
	must(t, s.Close())
	s = mustOpen(t, "data", options)
	defer s.Close()
	must(t, s.View(func(state kv.Reader) {
		for height := uint64(1); height <= blocks; height++ {
			if state.Get(risingKey(height)) == nil {
				t.Fatalf("the key of block %d is missing", height)
			}
		}
	}))
	if tables := s.tables.db.Metrics().Total().TablesCount; tables < descriptors/2 {
		t.Fatalf("the state has only %d tables", tables)
	}
	// Pebble closes tables in the background.
	for began := time.Now(); disk.open.Load() > descriptors*3/8; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("%d files are open, and the process may have %d", disk.open.Load(), descriptors)
		}
	}
}

func risingKey(height uint64) []byte { return fmt.Appendf(nil, "D%06d", height) }

// commitRising gives each checkpoint a table of its own.
func commitRising(s *Store, height uint64) error {
	d := s.Begin()
	d.Set(risingKey(height), []byte("x"))
	d.Seal()
	s.tables.large['D'] = true
	if err := s.Commit(recordAt(height, "")); err != nil {
		return err
	}
	err := s.Attest(recordAt(height, ""))
	<-s.checkpointing
	return err
}
