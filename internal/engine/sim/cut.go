package sim

import (
	"context"
	cryptorand "crypto/rand"
	"math"
	"math/rand/v2"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// announcedCuts is how many planned cuts a gateway or relay hears of at a time.
const announcedCuts = 4

// cutBlocks cuts a block in each slot. A process that has fallen behind cuts one block, for the
// latest slot that it missed, and is then on schedule again.
func (c *chain) cutBlocks(ctx context.Context) error {
	slot, due := c.nextSlot(math.MaxInt64, time.Now())
	for c.await(ctx, due) {
		now := time.Now()
		next := c.Schedule.After(now)
		// Otherwise the wall clock was set back during the sleep, and the plan moves with it.
		if next > slot {
			c.metrics.missedSlots.Add(float64(next - 1 - slot))
			idle := c.cut(c.timeOf(next-1, now))
			if idle {
				c.rest(ctx)
				next = c.Schedule.After(time.Now())
			}
		}
		if err := c.mayRunNext(); err != nil {
			return err
		}
		slot, due = c.nextSlot(next, time.Now())
	}
	return nil
}

// rest waits for a transaction, and keeps watch on the clock meanwhile.
func (c *chain) rest(ctx context.Context) {
	for {
		c.steady.At(time.Now())
		select {
		case <-time.After(wake.NextBeat()):
		case <-c.host.Arrived():
			return
		case <-ctx.Done():
			return
		}
	}
}

// awaitsUpgrade reports whether one is planned, which only blocks can bring the ledger to.
func (c *chain) awaitsUpgrade() bool {
	state := c.store.Tip()
	defer state.Release()
	return c.broker.View(state).Registry().Upgrade != nil
}

// nextSlot returns the slot to wait for: the wanted one, unless the wall clock has gone back to before an earlier one.
func (c *chain) nextSlot(wanted int64, now time.Time) (slot int64, due time.Time) {
	slot = min(wanted, c.Schedule.After(now))
	return slot, c.timeOf(slot, now)
}

// timeOf gives a slot's time the monotonic reading of now, so that no wait for it follows a later step of the clock.
func (c *chain) timeOf(slot int64, now time.Time) time.Time {
	return now.Add(c.Schedule.At(slot).Sub(now))
}

// cut makes the block of one slot, if it should have one. It reports whether the ledger is idle: no
// slot will need a block until a transaction arrives.
func (c *chain) cut(planned time.Time) (idle bool) {
	c.making.Lock()
	defer c.making.Unlock()
	defer c.abandonNext()
	switch {
	case c.halted:
		return false
	case !c.EmptyBlocks && !c.due && !c.host.Backlogged() && !c.awaitsUpgrade():
		c.lastSteps = 0
		return true
	case c.waiting.full():
		c.metrics.missedSlots.Inc()
		return false
	}
	began, o := time.Now(), c.blockFor(planned)
	c.fill(o, c.BlockSteps, c.BlockBytes)
	output := o.execution.End()
	record := output.Record(o.draft.Height(), o.time, planned)
	c.list(o.draft, record)
	o.draft.Seal()

	b := &block{record: record, segments: output.Segments, txs: o.txs, root: c.root, finalAt: planned.Add(c.Finality)}
	c.timeMs, c.lastSteps = o.time.UnixMilli(), output.Stats.Steps
	c.due = output.Due
	if output.Rotation != nil {
		c.root = *output.Rotation // R14: this block is the last that the old validators sign
	}
	c.host.Executed(c.store.Tip())
	c.host.Took(b.record, o.worked+time.Since(began))
	c.waiting.push(b)
	c.metrics.executed.Observe(time.Since(planned).Seconds())
	return false
}

// list adds a block that has ended to the catalog, and with it some spans from before that began.
func (c *chain) list(draft *store.Draft, record *ledgerv1.Block) {
	rules := c.broker.View(draft).Registry().InForce().Rules
	if rules < catalog.Rules {
		return
	} else if rules >= registry.GuardedRules {
		catalog.FoldFrom(draft, record.GetHeight())
	}
	var seed route.Seed
	_, _ = cryptorand.Read(seed[:]) // documented never to fail
	catalog.Add(draft, record, seed)
	catalog.Adopt(draft, record.GetHeight(), c.host.History().Opinions(), seed)
}

func (c *chain) env(height uint64, blockTime time.Time) broker.Env {
	return broker.Env{
		Height: height, Time: blockTime, Interval: c.Schedule.Interval, Finality: c.Finality,
		Steps: c.BlockSteps, Bytes: c.BlockBytes, CheckRotation: c.signer.succeed, Proposal: c.host.Proposal(),
		Allow: c.host.Allow(height), Orders: c.host.Orders(height), PassedOver: c.host.PassedOver(),
		Rests: c.host.Rests(),
	}
}

func (c *chain) nextCuts(now time.Time) []time.Time {
	if !c.Assist {
		return nil
	}
	cuts, slot := make([]time.Time, announcedCuts), c.Schedule.After(now)
	for i := range cuts {
		cuts[i] = c.Schedule.At(slot + int64(i))
	}
	return cuts
}

// reorg discards up to depth blocks, newest first, and loses a share of their transactions. The
// rest go back to the mempool, and the next slot's block replaces them all.
func (c *chain) reorg(depth int, drop float64, random *rand.Rand) (blocks, dropped int) {
	c.making.Lock()
	defer c.making.Unlock()
	c.writing.Lock()
	defer c.writing.Unlock()
	discarded := c.waiting.takeNewest(depth)
	if len(discarded) == 0 {
		return 0, 0
	}
	c.abandonNext()
	c.store.Discard(len(discarded))
	c.root, c.due = discarded[0].root, true
	var orphans []*txn.Tx
	for _, b := range discarded {
		for _, tx := range b.txs {
			if random.Float64() < drop {
				dropped++
			} else {
				orphans = append(orphans, tx)
			}
		}
	}
	c.host.Reorg(c.store.Tip(), orphans)
	c.metrics.discarded.Add(float64(len(discarded)))
	return len(discarded), dropped
}
