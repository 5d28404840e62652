package store

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/storage/stall"
	"tidewater.example/ferry/internal/storage/store/disktest"
)

// quietManifest hides a failed sync of Pebble's manifest, which would end the test's process.
type quietManifest struct{ vfs.FS }

func (q quietManifest) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := q.FS.Create(path, category)
	if err == nil && strings.Contains(path, "MANIFEST") {
		file = quietFile{file}
	}
	return file, err
}

type quietFile struct{ vfs.File }

func (q quietFile) Sync() error {
	_ = q.File.Sync()
	return nil
}

// C26: each sync fails in turn. The node is started again, goes on for a while, and only then loses its cache.
func TestAFailedSyncAndARestartLeaveNoHole(t *testing.T) {
	for _, options := range []Options{{GenerationBytes: tiny}, writingOnce} {
		for failing := range 100 {
			for _, more := range []uint64{1, 30} {
				syncs, failed := 0, make(chan struct{})
				disk := disktest.NewWriteback(func(string) bool {
					if syncs++; syncs == failing+1 {
						close(failed)
					}
					return syncs == failing+1
				})
				options := options.on(quietManifest{disk})
				committed := commitUntil(failed, options)

				s := mustOpen(t, "data", options)
				checkScripted(t, s, committed)
				fill(t, s, s.Height()+more)
				committed = s.Height()
				must(t, s.Close())
				must(t, disk.Remount())
				s, err := Open("data", options)
				if err != nil {
					t.Fatalf("sync %d failed, and %d blocks later: %v", failing, more, err)
				}
				checkScripted(t, s, committed)
				must(t, s.Close())
			}
		}
	}
}

// commitUntil uses a new store until its disk has failed, and returns the last height that it committed.
func commitUntil(failed <-chan struct{}, options Options) uint64 {
	s, err := Open("data", options)
	if err != nil {
		return 0
	}
	defer s.Close()
	for {
		_ = commitScripted(s) // failed tells of it
		<-s.checkpointing
		select {
		case <-failed:
			return s.Height()
		default:
		}
	}
}

// The checkpoint and the next block may sync the history at once, and the kernel reports a failure to only one.
func TestAFailedSyncOfTheHistoryFailsEveryLaterOne(t *testing.T) {
	disk := disktest.NewWriteback(func(path string) bool { return strings.HasSuffix(path, historyName) })
	s := mustOpen(t, "data", Options{FS: disk})
	defer s.Close()
	fill(t, s, 3)
	for range 2 {
		if durable, err := s.history.sync(); !errors.Is(err, syscall.EIO) {
			t.Fatalf("the history is durable up to block %d, %v", durable, err)
		}
	}
}

// hungForLargeWrites is the machine's disk, on which a write of many pages waits.
type hungForLargeWrites struct {
	vfs.FS
	until <-chan struct{}
}

func (h hungForLargeWrites) Unwrap() vfs.FS { return h.FS }

func (h hungForLargeWrites) OpenReadWrite(
	path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := h.FS.OpenReadWrite(path, category, options...)
	return hungFile{file, h.until}, err
}

type hungFile struct {
	vfs.File
	until <-chan struct{}
}

func (h hungFile) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) > pageBytes {
		<-h.until
	}
	return h.File.WriteAt(data, offset)
}

// C26: a large block goes to the disk by another way than a small one.
func TestAHungWriteOfALargeBlockIsNoticed(t *testing.T) {
	noticed := make(chan struct{})
	notice := sync.OnceFunc(func() { close(noticed) })
	disk := stall.Watch(hungForLargeWrites{vfs.Default, noticed}, time.Second, func(path string) {
		if strings.HasSuffix(path, logName(1)) {
			notice()
		}
	})
	s := mustOpen(t, t.TempDir(), Options{FS: disk})
	defer s.Close()
	record := recordAt(1, "")
	record.Logs = make([]byte, 2*directBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(record.Logs)
	s.Begin().Seal()
	must(t, s.Commit(record))
	select {
	case <-noticed:
	default:
		t.Fatal("the block was written past the disk that is watched")
	}
}

// C28: no life of the process is long enough to fill a generation.
func TestAStoreThatIsOftenRestartedStillCheckpoints(t *testing.T) {
	options := Options{GenerationBytes: tiny, FS: vfs.NewMem()}
	for life := range uint64(60) {
		s := mustOpen(t, "data", options)
		if replayed := s.epoch.memory.own(); replayed > 30 {
			t.Fatalf("start %d replayed %d blocks", life, replayed)
		}
		fill(t, s, s.Height()+2)
		checkScripted(t, s, 2*life+2)
		must(t, s.Close())
	}
}
