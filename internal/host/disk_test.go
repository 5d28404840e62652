package host_test

import (
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/testkit/ledgertest"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

const reserve = 512 << 20

type disk struct{ free atomic.Int64 }

func (d *disk) Space() (int64, int64) { return d.free.Load(), reserve }

func onDisk(t *testing.T) (*fixture, *disk) {
	f, d := newFixture(t), new(disk)
	d.free.Store(2 * reserve)
	f.Stop()
	f.Configure = func(config *host.Config) { config.Disk = d }
	f.Start()
	return f, d
}

// largeCall returns the peer's next delivery, with a call of 4 KiB.
func (f *fixture) largeCall(key string) []byte {
	op := ledgertest.Send(f.world.Ledger, "echo", key, make([]byte, 4<<10))
	batch := txn.Batch{Session: ledgertest.NewSession(f.world.Gateway), Sequence: 1, Ops: []txn.Op{op}}
	return f.peer.Block(batch.Sign(txn.Target{Network: f.world.Network, Ledger: peerName}, f.world.Gateway))[0]
}

// expectWaiting offers a delivery, and makes a block while so much is free.
func (f *fixture) expectWaiting(d *disk, what string, delivery []byte, free int64, waiting int) {
	f.t.Helper()
	d.free.Store(free)
	f.Host.Offer(delivery, "")
	if f.Step(); len(f.Host.Pending()) != waiting {
		f.t.Fatalf("after %s, %d deliveries wait, want %d", what, len(f.Host.Pending()), waiting)
	}
}

func TestR8APeersCallsWaitWhileTheDiskCannotHoldThem(t *testing.T) {
	f, d := onDisk(t)
	f.expectWaiting(d, "a call within the reserve", f.largeCall("a"), reserve/2, 0)
	f.expectWaiting(d, "a call that costs no more than a block", f.peer.Call("echo", "tiny"), reserve/8, 0)
	f.expectWaiting(d, "a delivery with no call", f.peer.Rotate(), reserve/8, 0)
	call := f.largeCall("b")
	f.expectWaiting(d, "a call with no room", call, reserve/8, 1)
	f.expectWaiting(d, "room has been made", call, reserve/2, 0)
}

func TestR8ACallOnANearlyFullDiskHoldsUpNoReceipts(t *testing.T) {
	f, d := onDisk(t)
	f.submit(1, 1)
	f.Step()
	f.expectWaiting(d, "a call of a peer that owes a receipt", f.largeCall("a"), reserve/8, 0)
	f.expectWaiting(d, "one that could fill the disk", f.largeCall("b"), reserve/32, 1)
}

func TestR8APeerThatOwesAReceiptDoesNotFillTheDisk(t *testing.T) {
	f, d := onDisk(t)
	f.submit(1, 1)
	f.Step()
	message := route.Message{
		Kind: route.Call, Pair: route.Pair{From: "echo", To: "echo"}, Body: make([]byte, 63<<10),
		DeadlineMs: time.Now().Add(time.Minute).UnixMilli(),
	}
	next := func() []byte {
		message.Index++
		return f.peer.Forge(message.AppendTo(nil))
	}
	for range (1 << 20) / len(message.Body) {
		f.expectWaiting(d, "a call within its overdraft", next(), reserve/5, 0)
	}
	call := next()
	f.expectWaiting(d, "one beyond that", call, reserve/5, 1)
	f.expectWaiting(d, "room has been made", call, reserve, 0)
	f.expectWaiting(d, "a call of its next overdraft", next(), reserve/5, 0)
}

func TestR8ACallThatWaitsForTheDiskAsksForNoBlocks(t *testing.T) {
	f, d := onDisk(t)
	f.expectWaiting(d, "a call with no room", f.largeCall("a"), reserve/8, 1)
	if f.Host.Backlogged() {
		t.Fatal("the ledger would make empty blocks")
	}
	<-f.Host.Arrived()
	d.free.Store(2 * reserve)
	select {
	case <-f.Host.Arrived():
	case <-f.ctx.Done():
		t.Fatal("nothing woke the engine")
	}
	if !f.Host.Backlogged() {
		t.Fatal("the call gets no block, though there is room")
	}
}
