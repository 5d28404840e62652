package sim

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// meteredDisk says that it has so much room. With none, it cannot tell.
type meteredDisk struct {
	vfs.FS
	free atomic.Uint64
}

func (d *meteredDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := d.free.Load()
	if free == 0 {
		return vfs.DiskUsage{}, syscall.EIO
	}
	return vfs.DiskUsage{AvailBytes: free}, nil
}

func TestNewCallsAreRefusedWhileTheDiskIsLow(t *testing.T) {
	f, disk := newFixture(t), &meteredDisk{FS: vfs.NewMem()}
	disk.free.Store(1 << 30)
	f.inMemory(disk)
	c := f.mustOpen()
	defer c.close()
	for _, free := range []uint64{100 << 20, 0, 1 << 30} {
		disk.free.Store(free)
		f.offer(c, f.gateway, send("key"))
		advance(t, c)
		if saved := savedAt(c, "key") > 0; saved != (free == 1<<30) {
			t.Errorf("with %d bytes free, saved is %v", free, saved)
		}
	}
}
