package submit

import (
	"time"

	"tidewater.example/ferry/internal/wire/txn"
)

// window bounds the batches that wait in the ledger's mempool. A session runs strictly in order, so what
// is signed can never be passed. The window therefore holds little more than the next block will take,
// and the rest waits in the backlog, where a quiet service can get ahead.
//
// A ledger that says how much room it has is believed. For any other, the window follows what blocks take, and
// guesses from the batches that they leave. That guess would take a slow way to the proposer for a full block.
//
// It counts weight: an operation's bytes, or a step's part of a block's bytes if that is more.
type window struct {
	// block is the weight that a block holds, and least the smallest that the window gets.
	block, least int
	// stated says that size is by the ledger's word.
	stated bool
	// lateWeight and lateWork are those of the latest batches, and fade alike.
	lateWeight, lateWork int
	// interval is the ledger's, and busy how long it worked on its last block.
	interval, busy time.Duration
	// patience is how long a batch may wait before the ledger is overdue.
	patience time.Duration

	size int
	// backlogged counts the blocks in a row that have left a backlog.
	backlogged int
	// lastRan is when a block was last seen to have run a batch, and lastTaken the weight that it ran. takenBefore is
	// that of the block before.
	lastRan                time.Time
	lastTaken, takenBefore int
	// lastPassedOver says that it left a batch that had come in good time.
	lastPassedOver bool
	// waiting are the batches that no block has run, from sequence first on. weight and bytes are theirs.
	waiting       []signedBatch
	first         uint64
	weight, bytes int
}

// signedBatch is what the window remembers of a batch.
type signedBatch struct {
	weight, bytes int
	aim
}

func newWindow(limits Limits) window {
	return window{
		block: limits.BlockBytes, least: min(limits.BlockBytes/8, MaxBatchOps*limits.stepBytes()),
		interval: limits.Interval, patience: limits.Interval + limits.lateAfter(), size: limits.BlockBytes, first: 1,
	}
}

// room returns the weight that may be signed now, and that for services which have no backlog.
func (w *window) room(now aim, backlog bool) (room, passing int) {
	size, extra := w.size, w.block/passingParts
	if w.stated {
		extra = min(extra, size/passerParts)
	}
	// An overdue ledger may have paused, or be overloaded, which only its next blocks can show. Until then calls
	// stay unsigned, so that they can still be refused.
	if len(w.waiting) > 0 && now.signed.Sub(w.waiting[0].signed) > w.patience {
		blocks := overdueBlocks
		if w.busy > w.patience { // Its work alone makes it overdue, so it needs no room to double.
			blocks = mempoolBlocks
		}
		size = min(size, max(w.least, blocks*max(w.lastTaken, w.takenBefore)))
		extra = min(extra, w.lastTaken/2)
	}
	// While there is a backlog the window opens gradually, until a quarter of the interval before the cut, so that a
	// quiet call is not behind a whole block's flood. A ledger that is seldom idle does not keep to its plan.
	open := 1.0
	if backlog && !w.stated && w.busy < w.interval/3 {
		open = min(1, float64(w.interval-now.slack())/float64(w.interval)*4/3)
	}
	return int(float64(size)*open) - w.weight, size + extra - w.weight
}

// follow takes the ledger's word on the work that its blocks have room for. One block's batches are on their way while
// the last one's wait.
func (w *window) follow(room uint64) {
	if w.stated = room > 0 && w.lateWork > 0; w.stated {
		weight := float64(room) * float64(w.lateWeight) / float64(w.lateWork)
		w.size = max(w.least, int(min(mempoolBlocks*weight, float64(w.block))))
	}
}

// add takes a batch of so many operations.
func (w *window) add(o signedBatch, ops int) {
	w.lateWeight += o.weight - w.lateWeight/windowBatches
	w.lateWork += txn.Work(ops, o.bytes) - w.lateWork/windowBatches
	w.waiting, w.weight, w.bytes = append(w.waiting, o), w.weight+o.weight, w.bytes+o.bytes
}

// ran notes that blocks have run the batches before a sequence, and fits the window to what they took.
func (w *window) ran(sequence uint64, now time.Time, backlog bool) {
	taken := 0
	for ; w.first < sequence && len(w.waiting) > 0; w.first++ {
		o := w.waiting[0]
		w.waiting, w.bytes, taken = w.waiting[1:], w.bytes-o.bytes, taken+o.weight
	}
	w.weight -= taken
	if taken == 0 {
		return
	}
	if w.stated {
		w.lastRan, w.takenBefore, w.lastTaken, w.lastPassedOver, w.backlogged = now, w.lastTaken, taken, false, 0
		return
	}
	// A busy or slow ledger cuts a block about when the last has run, so the batches of two must be waiting.
	blocks := 1
	behindPlan := now.Sub(w.lastRan) > w.interval*4/3 || w.busy > w.interval*2/3
	if backlog && !w.lastRan.IsZero() && behindPlan {
		blocks = mempoolBlocks
	}
	w.lastRan = now
	size := w.size * 3 / 2
	if backlog {
		// Calls that get more than half of a block leave the less for a later one, when their receipts come.
		size = min(size, max(blocks*w.block/sourceSteps, w.size+blocks*w.block/growthParts))
	}
	// With no backlog, a single crowded block is no reason to hold calls back: the next may take them all.
	passedOver := w.passedOver(now, backlog)
	if passedOver && (backlog || w.lastPassedOver) {
		// One block that gave way to receipts says little about the next.
		usual := max(taken, min(w.lastTaken, w.block/sourceSteps)*3/4)
		size = max(usual*blocks+usual/4, w.size/4, w.least)
	}
	w.takenBefore, w.lastTaken, w.lastPassedOver = w.lastTaken, taken, passedOver
	w.size = min(size, blocks*w.block)
	// A flood's receipts will soon take half of each block, or the whole of one, and nothing warns of it.
	w.backlogged++
	if !backlog {
		w.backlogged = 0
	} else if w.backlogged <= onsetBlocks {
		w.size = min(w.size, blocks*w.block/sourceSteps-w.block/passingParts)
	}
}

// passedOver reports whether the block that has just run left a batch that had come in good time.
func (w *window) passedOver(now time.Time, backlog bool) bool {
	if len(w.waiting) == 0 {
		return false
	}
	left := w.waiting[0].aim
	switch age := now.Sub(left.signed); {
	case age > w.interval*3/2+w.busy:
		return true
	case left.cut.IsZero():
		// With no plan, a backlog is signed as soon as the block before has run.
		return backlog && age > w.interval/2
	default:
		return left.slack() > w.interval/8 && now.After(left.cut)
	}
}
