package sim

import (
	"context"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/fault"
	"tidewater.example/ferry/internal/engine/steady"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// A large block takes longer to execute than its finality allows. So after one, the ledger opens the next
// at once, with the time that its slot will have, and applies transactions as they arrive. The cut adds the
// last of them and ends the block. See journal/large-blocks.md.
const (
	// aheadFromSteps take about a tenth of a second.
	aheadFromSteps = 40_000
	// aheadPasses over the mempool are made in an interval.
	aheadPasses = 32
)

// opened is a block that takes transactions. They stay in the mempool, so it can be abandoned at no loss.
type opened struct {
	planned, time time.Time
	draft         *store.Draft
	execution     *broker.Block

	txs          []*txn.Tx
	has          map[*txn.Tx]bool
	steps, bytes int
	worked       time.Duration
}

// await sleeps until a slot, and works ahead on its block if the last was large. It reports false if ctx ended first.
func (c *chain) await(ctx context.Context, planned time.Time) bool {
	pause := c.Schedule.Interval / aheadPasses
	for time.Until(planned) > pause && c.workAhead(planned) {
		if !wake.Sleep(ctx, min(pause, time.Until(planned)-pause)) {
			return false
		}
	}
	return wake.Sleep(ctx, time.Until(planned))
}

// workAhead fills up to half of a slot's block. The other half is shared out at the cut, where deliveries go
// first, so one that arrives late, or is as large as any, still finds the room that it has a claim on (R9).
func (c *chain) workAhead(planned time.Time) (worked bool) {
	c.making.Lock()
	defer c.making.Unlock()
	// The fault that drops transactions draws at each offer, and would draw many times for each.
	if !c.Assist || c.lastSteps < aheadFromSteps || c.halted || c.dropping {
		return false
	}
	began, o := time.Now(), c.blockFor(planned)
	c.fill(o, c.BlockSteps/2, min(c.BlockBytes/2, c.BlockBytes-limit.DeliveryBytes))
	// Queued work takes three quarters of its claim on the block, so what arrives last still has turns (R9).
	o.execution.Work(c.BlockSteps*3/8, c.BlockBytes/2)
	o.worked += time.Since(began)
	return true
}

// blockFor returns the slot's open block.
func (c *chain) blockFor(planned time.Time) *opened {
	clock := c.readClock(planned)
	slot := planned.Round(0) // otherwise Equal compares monotonic readings, which differ for one slot
	if c.next != nil && c.next.planned.Equal(slot) {
		return c.next
	}
	c.abandonNext()
	// Set first, so that the draft is abandoned even if the state cannot be read.
	c.next = &opened{planned: slot, draft: c.store.Begin(), has: map[*txn.Tx]bool{}}
	passed := c.stopwatch.Lap(c.next.draft.Height(), planned.Add(-steady.Slewed()))
	c.next.time = c.broker.View(c.next.draft).BlockTimeWithin(c.timeMs, clock, c.Schedule.Interval, passed)
	env := c.env(c.next.draft.Height(), c.next.time)
	env.Clock = clock
	env.Doubt.Leapt, env.Doubt.Unseen = c.steps.Doubt(time.UnixMilli(c.timeMs), c.next.time)
	c.next.execution = c.broker.Begin(c.next.draft, env)
	return c.next
}

// readClock returns the ledger's clock at a moment.
func (c *chain) readClock(at time.Time) time.Time {
	clock := c.steady.At(at).Add(c.skew)
	c.steps.Note(clock, at.Sub(c.opened)-steady.Slewed())
	return clock
}

// fill adds what the block lacks of the mempool, up to so many operations and bytes in all.
func (c *chain) fill(o *opened, steps, bytes int) {
	apply := host.Into(o.execution, func(tx *txn.Tx) {
		o.txs, o.has[tx] = append(o.txs, tx), true
		o.steps, o.bytes = o.steps+tx.Steps(), o.bytes+len(tx.Raw)
	})
	c.host.Fill(c.faults.Drop(func(tx *txn.Tx) host.Fate {
		switch {
		case o.has[tx]:
			return host.Taken
		case o.steps+tx.Steps() > steps || o.bytes+len(tx.Raw) > bytes:
			return host.NoRoom
		}
		return apply(tx)
	}))
}

// abandonNext forgets the open block, if there is one.
func (c *chain) abandonNext() {
	if c.next != nil {
		c.next.draft.Abandon()
		c.next = nil
	}
}

// disturb applies a fault that the open block may not agree with.
func (c *chain) disturb(change func()) {
	c.making.Lock()
	defer c.making.Unlock()
	c.abandonNext()
	change()
}

func (c *chain) setFaults(faults fault.Faults) {
	c.disturb(func() {
		c.dropping = faults.DropShare > 0
		c.faults.Set(faults)
	})
}
