package host

import (
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// leastOverrun, or a quarter of the interval if that is more, is how much longer than the interval a
	// block may run. A shorter budget would leave an overloaded ledger idle between its blocks.
	leastOverrun = 250 * time.Millisecond
	// batchParts gives batches one part in so many of a budget even when deliveries have used it up.
	batchParts = 8
	// maxSlowdown is the most that one block lowers the known speed. More is likely to have been a pause.
	maxSlowdown = 3
	// maxSpeedup is the most that one block raises a budget which is in use.
	maxSpeedup = 3
	// leastSteps keeps routes moving when the time goes on work that takes no step, such as asking held pairs again.
	leastSteps = 512
	// A node that has just started keeps a budget for its first youngBlocks, by when its clients have resent what they
	// held. That begins at firstSteps.
	firstSteps, youngBlocks = 10_000, 8
)

// budget keeps a block to the steps that this node can execute in about an interval. Otherwise a block
// that runs long leaves a larger one to follow, and so on, until blocks take tens of seconds and gigabytes.
// With it the excess waits in the mempool, and deliveries, which come first, go ahead of new calls.
// See journal/overload.md.
type budget struct {
	mu sync.Mutex
	// steps is zero while blocks are quick.
	steps int
	// speed is in steps a second.
	speed float64
	// young counts down the blocks after a start. Until it is zero, a quick block leaves steps as it is.
	young int
}

// StartSlowly is for a node that comes back. It knows no speed yet, and all that has piled up meanwhile would go into
// one block. See journal/audit.md.
func (h *Host) StartSlowly() {
	h.budget.mu.Lock()
	defer h.budget.mu.Unlock()
	h.budget.steps, h.budget.young = firstSteps, youngBlocks
}

// Took reports how long a block took to execute, and notes that in its record.
func (h *Host) Took(record *ledgerv1.Block, took time.Duration) {
	h.handlers.Ran(record.GetHeight())
	h.endRests(record)
	record.BusyUs = took.Microseconds()
	record.StepsPerS = uint64(h.budget.learn(h.interval(), record.GetSteps(), took))
}

func (b *budget) learn(interval time.Duration, steps uint64, took time.Duration) (speed float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if steps > 0 {
		b.speed = max(float64(steps)/max(took, time.Microsecond).Seconds(), b.speed/maxSlowdown)
	}
	allowed := interval + max(interval/4, leastOverrun)
	fitting := max(leastSteps, int(b.speed*allowed.Seconds()))
	b.young = max(b.young-1, 0)
	switch {
	case b.steps > 0 && int(steps) >= b.steps/2:
		// One quick block may only have had its core to itself, and the next would take all that has piled up.
		b.steps = min(fitting, maxSpeedup*b.steps)
	case interval > 0 && took >= allowed/3:
		b.steps = fitting
	case b.young == 0:
		b.steps = 0
	}
	return b.speed
}

// allowed is the steps of the next block, or zero for any number.
func (b *budget) allowed() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.steps
}

// bound wraps the argument of one Fill.
func (b *budget) bound(take func(*txn.Tx) Fate) func(*txn.Tx) Fate {
	steps := b.allowed()
	if steps == 0 {
		return take
	}
	var delivered, batched int
	return func(tx *txn.Tx) Fate {
		if delivered+batched >= steps && (tx.Delivery != nil || batched > steps/batchParts) {
			return NoRoom
		}
		fate := take(tx)
		if fate == Taken {
			batched += tx.Steps()
			if tx.Delivery != nil {
				delivered += tx.Delivery.Steps()
			}
		}
		return fate
	}
}
