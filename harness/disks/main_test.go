// Package disks_test runs a CometBFT ledger of real processes whose disks run short, fail or are replaced.
package disks_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/testnet"
	"tidewater.example/ferry/internal/transport/wake"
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
func start(t *testing.T) *testnet.Net { return startPaced(t, true) }

func startPaced(t *testing.T, emptyBlocks bool) *testnet.Net {
	t.Parallel()
	port := testnet.Ledger("port")
	port.Engine, port.BlockMS, port.EmptyBlocks = netfile.Comet, 100, &emptyBlocks
	return testnet.Start(t, port, testnet.Ledger("bank"))
}

// atBothPaces runs a test with empty blocks, and again on a ledger that falls idle between the bank's calls.
func atBothPaces(t *testing.T, test func(*testing.T, *testnet.Net)) {
	t.Parallel()
	t.Run("empty blocks", func(t *testing.T) { test(t, start(t)) })
	t.Run("blocks on demand", func(t *testing.T) {
		n := startPaced(t, false)
		bank := n.Client("bank")
		ctx, stop := context.WithCancel(n.Ctx)
		var calling sync.WaitGroup
		defer calling.Wait()
		defer stop()
		calling.Go(func() {
			for ; ctx.Err() == nil; wake.Sleep(ctx, 300*time.Millisecond) {
				_, err := bank.Call(ctx, client.Call{From: "echo", To: "port/echo"})
				if err != nil && ctx.Err() == nil {
					t.Error(err)
				}
			}
		})
		test(t, n)
	})
}
