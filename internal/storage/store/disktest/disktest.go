// Package disktest is a disk that fails at a chosen write, for tests of durability.
package disktest

import (
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Before returns a disk that calls event before each operation that changes it, one at a time, and
// fails the operation if event does.
func Before(disk vfs.FS, event func(path string) error) vfs.FS {
	mu := new(sync.Mutex)
	return errorfs.Wrap(exclusiveLinks{disk, mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		return event(op.Path)
	}))
}

// exclusiveLinks keeps Link apart from events. A MemFS's Link takes a read lock twice, and so
// deadlocks with a PowerCut that comes in between.
type exclusiveLinks struct {
	vfs.FS
	events *sync.Mutex
}

func (e exclusiveLinks) Link(oldName, newName string) error {
	e.events.Lock()
	defer e.events.Unlock()
	return e.FS.Link(oldName, newName)
}

// PowerCut returns what a disk would hold if it lost power now: all that was synced, and a random
// share of the rest.
func PowerCut(disk *vfs.MemFS, random *rand.Rand) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 50, 100}[random.IntN(3)], RNG: random})
}

// FullAfter returns a disk that runs out of space after so many operations. Pebble's manifest is
// spared, because failing to write it ends the process.
func FullAfter(disk vfs.FS, operations int) vfs.FS {
	return Before(disk, func(path string) error {
		manifest := strings.Contains(path, "MANIFEST") || strings.Contains(path, "marker") ||
			strings.HasSuffix(path, "state")
		operations--
		if operations >= 0 || manifest {
			return nil
		}
		return syscall.ENOSPC
	})
}
