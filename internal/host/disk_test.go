package host_test

import (
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/internal/host"
)

const reserve = 512 << 20

type disk struct{ free atomic.Int64 }

func (d *disk) Space() (int64, int64) { return d.free.Load(), reserve }

func TestR8APeersCallsWaitWhileTheDiskCannotHoldThem(t *testing.T) {
	f, d := newFixture(t), new(disk)
	f.Stop()
	f.Configure = func(config *host.Config) { config.Disk = d }
	f.Start()
	expect := func(what string, delivery []byte, free int64, waiting int) {
		t.Helper()
		d.free.Store(free)
		f.Host.Offer(delivery, "")
		if f.Step(); len(f.Host.Pending()) != waiting {
			t.Fatalf("after %s, %d deliveries wait, want %d", what, len(f.Host.Pending()), waiting)
		}
	}
	expect("a call within the reserve", f.peer.Call("echo", "a"), reserve/2, 0)
	expect("a delivery with no call", f.peer.Rotate(), reserve/8, 0)
	call := f.peer.Call("echo", "b")
	expect("a call with no room", call, reserve/8, 1)
	expect("room has been made", call, reserve/2, 0)
}
