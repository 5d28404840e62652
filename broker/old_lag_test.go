package broker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// peerSteps is what b decides in a block, of the calls on a's lanes.
	peerSteps = 200
	lanes     = 10
)

func slowPeer(t *testing.T) *fixture {
	f := unacquainted(t, brokertest.Terms())
	f.b.Env.Steps = peerSteps
	return f
}

// echoes spreads calls over the lanes from a's echo to b's.
func (f *fixture) echoes(count int) []txn.Op {
	ops := f.calls(0, many("", count)...)
	for i := range ops {
		ops[i].Service, ops[i].Peer.Service, ops[i].Lane = "echo", "echo", uint8(i%lanes)
	}
	return ops
}

// second makes one block on each ledger, and returns the answers to the operations and what b decided.
func (f *fixture) second(connected bool, ops []txn.Op) (results []event.Result, decided int) {
	if !connected {
		f.b.Step()
		return f.a.Do(ops...), 0
	}
	decided = f.b.Receive(f.a).Stats.Decided
	return f.a.Step(append(f.b.Pending(f.a), f.a.Sign("gateway", ops...))...).Results, decided
}

// allSaved sends at a steady rate for some seconds, and allows no refusal.
func (f *fixture) allSaved(seconds int, connected bool, calls func() []txn.Op) {
	f.Helper()
	for range seconds {
		results, _ := f.second(connected, calls())
		f.equal(saved(results), len(results))
	}
}

func TestR8APeerThatFallsBehindIsKeptBusyAndNoMore(t *testing.T) {
	for _, excess := range []int{3, 8} {
		f := slowPeer(t)
		for second := range 90 {
			before := len(f.a.Outcomes())
			results, decided := f.second(true, append(f.echoes(peerSteps*excess/2), f.calls(99, "ok")...))
			f.equal(results[len(results)-1].Code, event.Saved)
			if second < 45 {
				continue
			}
			f.equal(decided, peerSteps)
			refusal := results[slices.IndexFunc(results, func(r event.Result) bool { return r.Code != event.Saved })]
			if refusal.Code != event.Full || refusal.RetryAfter <= 0 ||
				!strings.Contains(refusal.Detail, "more slowly") {
				t.Fatalf("the refusal is %+v", refusal)
			}
			for _, outcome := range f.a.Outcomes()[before:] {
				if outcome.AgeMs > 8000 {
					t.Fatalf("at %d halves of its capacity, b answered a call after %d ms", excess, outcome.AgeMs)
				}
			}
		}
		// Once it is cut off it has its whole window again.
		for range 10 {
			f.second(false, f.echoes(peerSteps))
		}
		f.allSaved(20, false, func() []txn.Op { return f.echoes(peerSteps) })
	}
}

func TestR8APeerThatCatchesUpIsNotThrottled(t *testing.T) {
	f := slowPeer(t)
	steady := func() []txn.Op { return f.echoes(peerSteps / 2) }
	f.allSaved(10, true, steady)
	f.allSaved(30, false, steady)
	f.allSaved(40, true, steady)

	oneStalls := func() []txn.Op { return append(f.echoes(peerSteps/10), f.calls(0, many("stall", peerSteps/2)...)...) }
	f.stalling = true
	f.allSaved(20, true, oneStalls)
	f.stalling = false
	f.allSaved(40, true, oneStalls)

	f.allSaved(1, true, func() []txn.Op { return f.echoes(10 * peerSteps) })
	f.allSaved(30, true, steady)
}

func TestR8APeerThatHasMovedFarAwayIsNotThrottled(t *testing.T) {
	f := unacquainted(t, brokertest.Terms())
	f.allSaved(5, true, func() []txn.Op { return f.echoes(100) })
	for block := range 20 {
		// Receipts now take five times as long, and the load wanders up by one call in a hundred.
		f.a.Env.Time, f.b.Env.Time = f.a.Env.Time.Add(4*time.Second), f.b.Env.Time.Add(4*time.Second)
		f.allSaved(1, true, func() []txn.Op { return f.echoes(100 + block) })
	}
}

// Where two ledgers' blocks fall decides whether a receipt makes one block or the next, and that can change for good.
func TestR8ReceiptsThatSlipByABlockAreNotThrottled(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 10 * time.Second} {
		f := unacquainted(t, brokertest.Terms())
		f.a.Env.Interval, f.b.Env.Interval = interval, interval
		f.allSaved(5, true, func() []txn.Op { return f.echoes(100) })
		for block := range 20 {
			// Jitter makes these blocks a little late, and the load is rising.
			f.a.Env.Time, f.b.Env.Time = f.a.Env.Time.Add(interval/20), f.b.Env.Time.Add(interval/20)
			earlier, calls := f.b.Pending(f.a), f.echoes(100+40*block)
			f.b.Receive(f.a)
			if got := saved(f.a.Step(append(earlier, f.a.Sign("gateway", calls...))...).Results); got != len(calls) {
				t.Errorf("with blocks of %v, %d of %d calls were refused", interval, len(calls)-got, len(calls))
				break
			}
		}
	}
}
