// Package disks_test runs a CometBFT ledger of real processes whose disks run short, fail or are replaced.
package disks_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
)

// shortMarker is a file that makes its directory's disk report one MiB free, and fillingMarker one GiB.
const shortMarker, fillingMarker = "short-of-space", "filling"

type markedDisk struct{ vfs.FS }

func (d markedDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := d.FS.GetDiskUsage(path)
	for marker, free := range map[string]uint64{shortMarker: 1 << 20, fillingMarker: 1 << 30} {
		if _, absent := os.Stat(filepath.Join(path, marker)); absent == nil {
			usage.AvailBytes = free
		}
	}
	return usage, err
}

func TestMain(m *testing.M) {
	vfs.Default = markedDisk{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(obeyMarkers))}
	testnet.Main(m, nil)
}

// start runs port on four validators with no archive, and a simulated bank.
func start(t *testing.T) *testnet.Net {
	t.Parallel()
	port := testnet.Ledger("port")
	port.Engine, port.BlockMS, port.EmptyBlocks = netfile.Comet, 100, new(true)
	return testnet.Start(t, port, testnet.Ledger("bank"))
}
