package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/wire/kv"
)

// sizedDisk has room for so many bytes of the state's tables.
type sizedDisk struct {
	vfs.FS
	size, leastFree *atomic.Int64
}

func newSizedDisk(size int64) sizedDisk {
	d := sizedDisk{vfs.NewMem(), new(atomic.Int64), new(atomic.Int64)}
	d.resize(size)
	return d
}

func (d sizedDisk) resize(size int64) {
	d.size.Store(size)
	d.leastFree.Store(size)
}

func (d sizedDisk) used() (bytes int64) {
	names, _ := d.List("data/state")
	for _, name := range names {
		if info, err := d.Stat("data/state/" + name); err == nil && strings.HasSuffix(name, ".sst") {
			bytes += info.Size()
		}
	}
	return bytes
}

func (d sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := d.size.Load() - d.used()
	d.leastFree.Store(min(d.leastFree.Load(), free))
	return vfs.DiskUsage{AvailBytes: uint64(max(0, free))}, nil
}

const recordBytes = 64 << 10

func rewrittenRecord(n uint64, records uint64) (key, value []byte) {
	value = make([]byte, recordBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(value)
	return fmt.Appendf(nil, "D%04d", n*37%records), value
}

// rewrite writes some records in turn, so many times over.
func rewrite(t *testing.T, s *Store, records, times uint64) kv.Memory {
	t.Helper()
	state := kv.Memory{}
	for n := uint64(0); n < records*times; {
		d := s.Begin()
		height := d.Height()
		for range records / 16 {
			key, value := rewrittenRecord(n, records)
			d.Set(key, value)
			state.Set(key, value)
			n++
		}
		d.Seal()
		must(t, s.Commit(recordAt(height, "")))
		must(t, s.Attest(recordAt(height, "")))
		<-s.checkpointing
	}
	return state
}

func checkHolds(t *testing.T, state kv.Reader, want kv.Memory) {
	t.Helper()
	for key, value := range want {
		if !bytes.Equal(state.Get([]byte(key)), value) {
			t.Fatalf("%s has another value", key)
		}
	}
}

func awaitSweeps(s *Store) {
	for {
		s.sweeper.mu.Lock()
		done := s.sweeper.done
		s.sweeper.mu.Unlock()
		if done == nil {
			return
		}
		<-done
	}
}

func TestAnIdleStoreGivesALowDiskTheRoomOfReplacedRecords(t *testing.T) {
	const records = 64
	disk := newSizedDisk(1 << 40)
	s := mustOpen(t, "data", Options{FS: disk, GenerationBytes: 1 << 20})
	defer s.Close()
	want := rewrite(t, s, records, 4)
	held := s.Final()
	defer held.Release()
	checkHolds(t, held, want)
	if disk.used() < 2*records*recordBytes {
		t.Fatalf("the tables have only %d bytes", disk.used())
	}

	disk.resize(minReserveBytes + 3*records*recordBytes/2)
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		if free, reserve := s.Space(); free >= reserve {
			break
		} else if time.Since(began) > time.Minute {
			t.Fatalf("the tables still have %d bytes, for a state of %d", disk.used(), records*recordBytes)
		}
	}
	checkHolds(t, held, want)
	must(t, s.Err())
}

func TestASweepThatWouldFillTheDiskEndsAndLosesNothing(t *testing.T) {
	const records = 512
	disk := newSizedDisk(1 << 40)
	s := mustOpen(t, "data", Options{FS: disk, GenerationBytes: 16 << 20})
	defer s.Close()
	want := rewrite(t, s, records, 3)
	disk.resize(disk.used() + records*recordBytes/2)
	s.Space()
	awaitSweeps(s)
	must(t, s.Err())
	if least := disk.leastFree.Load(); least <= 0 || least > records*recordBytes/4 {
		t.Errorf("the least free space was %d bytes, of %d", least, records*recordBytes/2)
	}
	must(t, s.View(func(state kv.Reader) { checkHolds(t, state, want) }))
}

func TestSweepsChangeNoSnapshot(t *testing.T) {
	s := mustOpen(t, "data", Options{FS: newSizedDisk(minReserveBytes), GenerationBytes: tiny})
	defer s.Close()
	state, snapshots := kv.Memory{}, map[*Snapshot]kv.Memory{}
	for height := uint64(1); height <= 120; height++ {
		must(t, commitScripted(s))
		script(state, height)
		snapshots[s.Final()] = maps.Clone(state)
		<-s.checkpointing
		must(t, s.repin())
		for snapshot, want := range snapshots {
			must(t, differs(snapshot, want))
			if snapshot.Height()+25 < height || height == 120 {
				snapshot.Release()
				delete(snapshots, snapshot)
			}
		}
	}
}
