package sim

import (
	"context"
	"fmt"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/transport/wake"
)

// usualLead is how long before its finality a block is written when the disk is quick.
// It covers two syncs on a disk that many ledgers share.
const usualLead = 200 * time.Millisecond

// finalizeBlocks makes each block durable ahead of time, and publishes it on time. With assistance it signs
// ahead too. Without, a reorg can take the block until it is final, so the signing has to wait for that.
func (c *chain) finalizeBlocks(ctx context.Context) error {
	alarm, err := newAlarm()
	if err != nil {
		return err
	}
	defer alarm.close()
	// slowest is the longest recent preparation. It fades by a sixteenth with each block.
	var slowest time.Duration
	// lastTwo are the latest preparations. The quicker leaves out a single stall.
	var lastTwo [2]time.Duration
	for {
		lead := min(usualLead, c.Finality/2) + 2*slowest
		if !c.waiting.await(ctx, lead) {
			return nil
		}
		start := time.Now()
		b, err := c.writeAhead(min(lastTwo[0], lastTwo[1]))
		if err != nil {
			return err
		}
		writing := time.Since(start)
		if b != nil && !c.Assist {
			if err := alarm.wait(b.finalAt); err != nil {
				return fmt.Errorf("wait for the finality of block %d: %w", b.record.GetHeight(), err)
			}
			lead = 0
		}
		if b != nil && !c.awaitLeave(ctx, b) {
			return nil
		}
		b = c.waiting.takeIfDue(lead)
		if b == nil {
			continue
		}
		start = time.Now()
		if err := c.commit(b); err != nil {
			return err
		}
		prepared, err := c.host.Prepare(host.Final{Block: b.record, Segments: b.segments, State: c.store.Final()})
		if err != nil {
			return fmt.Errorf("prepare block %d: %w", b.record.GetHeight(), err)
		}
		took := writing + time.Since(start)
		slowest, lastTwo = max(took, slowest-slowest/16), [2]time.Duration{lastTwo[1], took}
		c.metrics.prepared.Observe(took.Seconds())

		// The block is irreversible, so even a ledger that is stopping publishes it.
		if err := alarm.wait(b.finalAt); err != nil {
			prepared.Release()
			return fmt.Errorf("wait for the finality of block %d: %w", b.record.GetHeight(), err)
		}
		c.host.Publish(prepared)
		c.metrics.published.Observe(time.Since(b.finalAt).Seconds())
	}
}

// awaitLeave returns once the host lets a block be signed. It reports false if ctx ended first.
func (c *chain) awaitLeave(ctx context.Context, b *block) bool {
	txs := make([][]byte, len(b.txs))
	for i, tx := range b.txs {
		txs[i] = tx.Raw
	}
	for !c.host.MaySign(txs) {
		if !wake.Sleep(ctx, host.SignPoll) {
			return false
		}
	}
	return true
}

// writeAhead writes and syncs the oldest block, and returns it. It returns nil if a reorg has left none.
func (c *chain) writeAhead(usually time.Duration) (*block, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	b := c.waiting.oldest()
	if b == nil {
		return nil, nil
	}
	b.record.BusyUs = max(b.record.BusyUs, usually.Microseconds())
	b.record.Attestation = b.root.Encode()
	return b, c.store.WriteAhead(b.record)
}

// commit syncs the oldest unfinalized block and only then has it signed (R11).
func (c *chain) commit(b *block) error {
	b.record.Attestation = b.root.Encode()
	if err := c.store.Commit(b.record); err != nil {
		return err
	}
	return c.attest(b.record)
}

func (c *chain) attest(record *ledgerv1.Block) error {
	if err := c.signer.sign(record); err != nil {
		return fmt.Errorf("sign block %d: %w", record.GetHeight(), err)
	}
	return c.store.Attest(record)
}
