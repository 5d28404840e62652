package stall_test

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
