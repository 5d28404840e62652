package comet

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/wire/hold"
)

func TestHeldTransactionsLeaveInOrderWhenTheyMust(t *testing.T) {
	p := newPair(t)
	first, second := p.start(0), p.start(1)
	f := first.forwarder
	await(t, "they connect", func() bool { return len(f.connected()) > 0 })
	holds := func(want int) {
		t.Helper()
		f.mu.Lock()
		defer f.mu.Unlock()
		if len(f.held.txs) != want {
			t.Fatalf("%d transactions are held, want %d", len(f.held.txs), want)
		}
	}
	sequence := 0
	hand := func(within time.Duration) {
		sequence++
		f.forward(batchOf("bank", p.gateway, uint64(sequence), 1), "", within)
	}
	for _, test := range []struct {
		cause   string
		release func()
	}{
		{"an urgent one follows", func() { hand(0) }},
		{"a block is cut", func() { f.spread(decide.Seats{Validators: 2, Own: true}) }},
		{"they grow large", func() { f.forward(make([]byte, hold.MaxRunBytes), "", time.Hour) }},
		{"a peer lags by more than their time", func() {
			link := f.connected()[0]
			await(t, "the peer has told its lag", func() bool {
				f.mu.Lock()
				defer f.mu.Unlock()
				return link.lag > 0
			})
			hand(time.Nanosecond)
		}},
	} {
		hand(time.Hour)
		hand(time.Hour)
		holds(2)
		test.release()
		holds(0)
		await(t, "the peer has all once "+test.cause, func() bool { return len(second.host.Pending()) == sequence })
	}
}

func TestHeldTransactionsLeaveByThemselves(t *testing.T) {
	p := newPair(t)
	first, second := p.start(0), p.start(1)
	await(t, "they connect", func() bool { return len(first.forwarder.connected()) > 0 })
	for i := range 2*hold.MaxRun + 1 {
		first.forwarder.forward(fmt.Append(nil, i), "", 50*time.Millisecond)
	}
	await(t, "the peer has the last", func() bool {
		return second.forwarder.bodies.get(sha256.Sum256(fmt.Append(nil, 2*hold.MaxRun))).raw != nil
	})
}

func TestTransactionsAreIdentifiedWhereverTheirBytesAre(t *testing.T) {
	b, raw := newBodies(1<<20), []byte("transaction")
	b.add(nil, 1)
	b.add(raw, 7)
	for _, test := range []struct {
		raw      []byte
		position uint64
	}{{raw, 7}, {[]byte("transaction"), 7}, {raw[:5], 0}, {nil, 1}} {
		if id, position := b.identify(test.raw); id != sha256.Sum256(test.raw) || position != test.position {
			t.Errorf("%q is %x at %d", test.raw, id, position)
		}
	}
	if b.advance(2*keptHeights, nil); len(b.ids) != 0 {
		t.Errorf("%d transactions are kept for good", len(b.ids))
	}
}
