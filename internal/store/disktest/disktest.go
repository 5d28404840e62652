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
	var mu sync.Mutex
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose {
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		return event(op.Path)
	}))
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
		manifest := strings.Contains(path, "MANIFEST") || strings.Contains(path, "marker") || strings.HasSuffix(path, "state")
		if operations--; operations >= 0 || manifest {
			return nil
		}
		return syscall.ENOSPC
	})
}
