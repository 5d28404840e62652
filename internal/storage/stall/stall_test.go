package stall_test

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/storage/stall"
	"tidewater.example/ferry/internal/storage/store/disktest"
)

func TestOnlyAnOperationThatOutlastsTheLimitIsAStall(t *testing.T) {
	const limit = 10 * time.Second
	for name, operate := range map[string]func(vfs.File) error{
		"write":     func(f vfs.File) error { _, err := f.Write([]byte("x")); return err },
		"write at":  func(f vfs.File) error { _, err := f.WriteAt([]byte("x"), 0); return err },
		"sync":      vfs.File.Sync,
		"sync data": vfs.File.SyncData,
	} {
		for took, want := range map[time.Duration][]string{limit - time.Second: nil, limit + time.Second: {"log"}} {
			synctest.Test(t, func(t *testing.T) {
				var delay time.Duration
				slow := disktest.Before(vfs.NewMem(), func(string) error {
					time.Sleep(delay)
					return nil
				})
				stalls := make(chan string, 2)
				file, err := stall.Watch(slow, limit, func(path string) { stalls <- path }).Create("log", "")
				if err != nil {
					t.Fatal(err)
				}
				delay = took
				if err := operate(file); err != nil {
					t.Fatal(err)
				}
				time.Sleep(2 * limit)
				var got []string
				for len(stalls) > 0 {
					got = append(got, <-stalls)
				}
				if !slices.Equal(got, want) {
					t.Errorf("a %s of %v was reported as %q", name, took, got)
				}
			})
		}
	}
}

func TestAGoroutineThatIsReadyRunsBeforeASync(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var ran atomic.Bool
	ahead := 0
	disk := disktest.Before(vfs.NewMem(), func(string) error {
		if ran.Swap(false) {
			ahead++
		}
		return nil
	})
	file, err := stall.Watch(disk, time.Hour, func(string) {}).Create("log", "")
	const syncs = 100
	for i := 0; i < syncs && err == nil; i++ {
		go ran.Store(true)
		err = file.SyncData()
	}
	if err != nil || ahead < syncs/2 { // The scheduler does not always take them in order.
		t.Errorf("%d of %d did, and the error is %v", ahead, syncs, err)
	}
}

// slowDisk takes writes into its cache at once, and a second for each mebibyte that a sync waits for.
type slowDisk struct {
	vfs.FS
	// failure is told to one sync.
	failure *error
}

func (d slowDisk) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category)
	return &slowFile{File: file, failure: d.failure}, err
}

type slowFile struct {
	vfs.File
	failure       *error
	dirty, queued int
}

func (f *slowFile) Write(data []byte) (int, error) {
	f.dirty += len(data)
	return f.File.Write(data)
}

func (f *slowFile) WriteAt(data []byte, offset int64) (int, error) {
	f.dirty += len(data)
	return f.File.WriteAt(data, offset)
}

func (f *slowFile) SyncTo(int64) (fullSync bool, err error) {
	time.Sleep(time.Duration(f.queued) * time.Second >> 20)
	f.queued, f.dirty = f.dirty, 0
	err, *f.failure = *f.failure, nil
	return false, err
}

func (f *slowFile) SyncData() error {
	f.queued, f.dirty = f.queued+f.dirty, 0
	_, err := f.SyncTo(0)
	return err
}

func TestASlowDiskIsNoStallHoweverMuchOneSyncHasToWrite(t *testing.T) {
	data := bytes.Repeat([]byte("0123456"), 6<<20)
	for name, write := range map[string]func(vfs.FS) error{
		"in one write": func(disk vfs.FS) error { return files.Resync(disk, "log", data, 0) },
		"in many": func(disk vfs.FS) error {
			file, err := disk.OpenReadWrite("log", "")
			for piece := range slices.Chunk(data, 100_000) {
				if err == nil {
					_, err = file.Write(slices.Clone(piece))
				}
			}
			return errors.Join(err, file.SyncData(), file.Close())
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			disk := stall.Watch(slowDisk{vfs.NewMem(), new(error)}, 15*time.Second, func(string) {
				t.Errorf("%s: a disk that takes a mebibyte a second was taken for a hung one", name)
			})
			err := write(disk)
			if got, errRead := files.Read(disk, "log"); err != nil || errRead != nil || !bytes.Equal(got, data) {
				t.Errorf("%s: the file has %d bytes, of %d: %v, %v", name, len(got), len(data), err, errRead)
			}
		})
	}
}

func TestASyncReportsTheFailureThatAWriteWasToldOf(t *testing.T) {
	lost := errors.New("a page was not written")
	disk := stall.Watch(slowDisk{vfs.NewMem(), new(lost)}, time.Hour, func(string) {})
	synctest.Test(t, func(t *testing.T) {
		file, err := disk.OpenReadWrite("log", "")
		if err != nil {
			t.Fatal(err)
		}
		if _, err := file.WriteAt(make([]byte, 9<<20), 0); !errors.Is(err, lost) || !errors.Is(file.SyncData(), lost) {
			t.Errorf("the write gave %v, and the sync %v", err, file.SyncData())
		}
	})
}
