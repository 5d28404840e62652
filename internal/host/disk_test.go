package host_test

import (
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/txn"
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
	large := func(key string) []byte {
		op := ledgertest.Send(f.world.Ledger, "echo", key, make([]byte, 4<<10))
		batch := txn.Batch{Session: ledgertest.NewSession(f.world.Gateway), Sequence: 1, Ops: []txn.Op{op}}
		return f.peer.Block(batch.Sign(txn.Target{Network: f.world.Network, Ledger: peerName}, f.world.Gateway))[0]
	}
	expect("a call within the reserve", large("a"), reserve/2, 0)
	expect("a call that costs no more than a block", f.peer.Call("echo", "tiny"), reserve/8, 0)
	expect("a delivery with no call", f.peer.Rotate(), reserve/8, 0)
	call := large("b")
	expect("a call with no room", call, reserve/8, 1)
	expect("room has been made", call, reserve/2, 0)
}
