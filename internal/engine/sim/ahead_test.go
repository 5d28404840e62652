package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/fault"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// busy returns a chain that takes its last block to have been large, and the time of its next slot.
func (f *fixture) busy() (*chain, time.Time) {
	c := f.mustOpen()
	f.t.Cleanup(func() { must(f.t, c.close()) })
	c.lastSteps = aheadFromSteps
	return c, time.Now().Add(time.Second)
}

func TestOnlyALargeBlockStartsWorkAhead(t *testing.T) {
	f := newFixture(t)
	c, slot := f.busy()
	f.offer(c, f.gateway, send("early"))
	for range 2 {
		if !c.workAhead(slot) || len(c.next.txs) != 1 || savedAt(c, "early") != 0 {
			t.Fatal("the open block lacks the transaction, has it twice, or shows")
		}
	}
	f.offer(c, f.gateway, send("late"))
	c.cut(slot)
	record := finalize(t, c)
	if savedAt(c, "early") != 2 || savedAt(c, "late") != 2 || record.GetSteps() != 2 ||
		record.GetTimeUnixMs() != slot.UnixMilli() {
		t.Fatalf("the block is %v", record)
	}
	if c.host.Backlogged() || c.workAhead(slot.Add(time.Second)) {
		t.Fatal("work goes on after a small block")
	}
}

func TestOpenBlockGivesWayToFaults(t *testing.T) {
	for name, test := range map[string]struct {
		fault func(c *chain, slot time.Time) (cutAt time.Time)
		// The heights at which the two calls are saved, and the last block's time after its slot.
		first, second uint64
		skew          time.Duration
	}{
		"missed slot": {func(_ *chain, slot time.Time) time.Time { return slot.Add(time.Second) }, 2, 3, 0},
		"skew": {func(c *chain, slot time.Time) time.Time {
			c.disturb(func() { c.skew = time.Hour })
			return slot
		}, 2, 3, time.Hour},
		"reorg": {func(c *chain, slot time.Time) time.Time {
			c.reorg(1, 1, rand.New(rand.NewPCG(1, 0)))
			return slot
		}, 0, 2, 0},
		"halt": {func(c *chain, slot time.Time) time.Time {
			c.disturb(func() { c.halted = true })
			return slot
		}, 2, 0, 0},
		"dropped transactions": {func(c *chain, slot time.Time) time.Time {
			c.setFaults(fault.Faults{DropShare: 1})
			return slot
		}, 2, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			c, slot := f.busy()
			f.offer(c, f.gateway, send("first"))
			c.cut(time.Now())
			c.lastSteps = aheadFromSteps
			f.offer(c, f.gateway, send("second"))
			c.workAhead(slot)

			cutAt := test.fault(c, slot)
			if c.workAhead(cutAt) == (test.second == 0) {
				t.Error("it works ahead under a fault that forbids it, or not after one that allows it")
			}
			c.cut(cutAt)
			if first, second := savedAt(c, "first"), savedAt(c, "second"); first != test.first ||
				second != test.second {
				t.Errorf("the calls are in blocks %d and %d", first, second)
			}
			if want := cutAt.Add(test.skew).UnixMilli(); !c.halted && c.timeMs != want {
				t.Errorf("the block's time is %d, not %d", c.timeMs, want)
			}
		})
	}
}

// R9: whichever of them comes first, a peer's backlog and an app's calls each get half of a full block.
func TestWorkAheadKeepsEachHalfOfTheBlock(t *testing.T) {
	for name, callsFirst := range map[string]bool{"a late delivery": false, "late batches": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			bank := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "bank"},
				brokertest.Spec{Name: "port"})[0]
			f.Genesis.Peers[0].Root = bank.View().Registry().Root
			f.Genesis.Services[0].Callers = []string{"*"}
			c, slot := f.busy()
			arrivals := map[bool]func(){
				true: func() {
					calls := sends("call", 2*f.BlockSteps)
					for i := range calls {
						calls[i].Service, calls[i].Peer = "echo", contract.Address{Ledger: "port", Service: "app"}
					}
					bank.Do(calls...)
					if admission, detail := c.host.Offer(bank.Delivery("port", 1, 1),
						""); admission != ledgerv1.Admission_ADMISSION_ACCEPTED {
						t.Fatalf("%v: %s", admission, detail)
					}
				},
				false: func() {
					for _, prefix := range "abcdefghij" {
						f.offer(c, f.gateway, sends(string(prefix), f.BlockSteps/10)...)
					}
				},
			}
			arrivals[callsFirst]()
			c.workAhead(slot)
			c.workAhead(slot)
			arrivals[!callsFirst]()
			c.cut(slot)

			record, decided := finalize(t, c), 0
			for _, err := range event.Verdicts(record.GetVerdicts()) {
				must(t, err)
				decided++
			}
			if int(record.GetSteps()) != f.BlockSteps || decided != f.BlockSteps/2 {
				t.Errorf("the block has %d steps, of which %d decide calls", record.GetSteps(), decided)
			}
		})
	}
}

// R9: the terms may allow a delivery of over half a block, which calls that came first must not keep out for ever.
func TestWorkAheadLeavesRoomForTheLargestDelivery(t *testing.T) {
	f := newFixture(t)
	f.BlockBytes = limit.DeliveryBytes
	bank := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "bank"}, brokertest.Spec{Name: "port"})[0]
	f.Genesis.Peers[0].Root = bank.View().Registry().Root
	c, slot := f.busy()
	large := func(prefix string, n int) []txn.Op {
		calls := sends(prefix, n)
		for i := range calls {
			calls[i].Body = make([]byte, limit.PayloadBytes)
		}
		return calls
	}
	calls := large("call", 12)
	for i := range calls {
		calls[i].Service, calls[i].Peer = "echo", contract.Address{Ledger: "port", Service: "app"}
	}
	bank.Do(calls...)
	if admission, detail := c.host.Offer(bank.Delivery("port", 1, uint64(len(calls))),
		""); admission != ledgerv1.Admission_ADMISSION_ACCEPTED {
		t.Fatalf("%v: %s", admission, detail)
	}
	f.offer(c, f.gateway, large("own", 6)...)
	c.workAhead(slot)
	c.cut(slot)
	if len(finalize(t, c).GetVerdicts()) == 0 {
		t.Error("the delivery is not in the block")
	}
}

// The wait and the cut work out a slot's time from two readings of the clocks, which seldom agree to the nanosecond.
func TestTheCutFindsTheBlockThatWasWorkedAhead(t *testing.T) {
	c, at := newFixture(t).busy()
	slot := c.Schedule.After(at)
	c.workAhead(c.timeOf(slot, time.Now()))
	open, lost := c.next, 0
	for range 1000 {
		if found := c.blockFor(c.timeOf(slot, time.Now())); found != open {
			open, lost = found, lost+1
		}
	}
	if lost > 0 {
		t.Errorf("the open block was abandoned %d times in 1000", lost)
	}
}
