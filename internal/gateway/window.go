package gateway

import "time"

// window bounds the batches that wait in the ledger's mempool. A session runs strictly in order, so what
// is signed can never be passed. The window therefore holds little more than the next block will take,
// and the rest waits in the backlog, where a quiet service can get ahead.
//
// It counts weight: an operation's bytes, or a step's part of a block's bytes if that is more. Only the
// submitter uses it.
type window struct {
	// block is the weight that a block holds, and least the smallest that the window gets.
	block, least int
	// interval is the ledger's. Without one the window is always open.
	interval time.Duration

	size int
	// backlogged counts the blocks in a row that have left a backlog.
	backlogged int
	// lastRan is when a block was last seen to have run a batch, and lastTaken the weight that it ran.
	lastRan   time.Time
	lastTaken int
	// lastPassedOver says that it left a batch that had come in good time.
	lastPassedOver bool
	// waiting are the batches that no block has run, from sequence first on. weight and bytes are theirs.
	waiting       []offer
	first         uint64
	weight, bytes int
}

// offer is what the window remembers of a batch.
type offer struct {
	weight, bytes int
	aim
}

// aim is when a batch was signed, and the next planned cut at that time, if one was known.
type aim struct{ signed, cut time.Time }

// slack is how long before its cut the batch was signed.
func (a aim) slack() time.Duration { return max(a.cut.Sub(a.signed), 0) }

// before reports whether a was meant for an earlier block than other.
func (a aim) before(other aim, interval time.Duration) bool {
	return !a.cut.IsZero() && other.cut.Sub(a.cut) > interval/2
}

func newWindow(limits Limits) window {
	return window{
		block: limits.BlockBytes, least: min(limits.BlockBytes/8, maxBatchOps*limits.stepBytes()),
		interval: limits.Interval, size: limits.BlockBytes, first: 1,
	}
}

// room returns the weight that may be signed now. While there is a backlog the window opens gradually,
// until a quarter of the interval before the cut, so that a quiet call is not behind a whole block's flood.
// busy is how long the ledger works on a block: one that is seldom idle does not keep to its plan.
func (w *window) room(now aim, backlog bool, busy time.Duration) int {
	if w.interval == 0 {
		return maxHeldBytes
	}
	open := 1.0
	if backlog && busy < w.interval/3 {
		open = min(1, float64(w.interval-now.slack())/float64(w.interval)*4/3)
	}
	return int(float64(w.size)*open) - w.weight
}

func (w *window) add(o offer) {
	w.waiting, w.weight, w.bytes = append(w.waiting, o), w.weight+o.weight, w.bytes+o.bytes
}

// ran notes that blocks have run the batches before a sequence, and fits the window to what they took.
func (w *window) ran(sequence uint64, now time.Time, backlog bool, busy time.Duration) {
	taken := 0
	for ; w.first < sequence && len(w.waiting) > 0; w.first++ {
		o := w.waiting[0]
		w.waiting, w.bytes, taken = w.waiting[1:], w.bytes-o.bytes, taken+o.weight
	}
	w.weight -= taken
	if taken == 0 || w.interval == 0 {
		return
	}
	// A busy or slow ledger cuts a block about when the last has run, so the batches of two must be waiting.
	blocks := 1
	if slow := now.Sub(w.lastRan) > w.interval*4/3; backlog && !w.lastRan.IsZero() && (slow || busy > w.interval*2/3) {
		blocks = mempoolBlocks
	}
	w.lastRan = now
	size := w.size * 3 / 2
	if backlog {
		// Calls that get more than half of a block leave the less for a later one, when their receipts come.
		size = min(size, max(blocks*w.block/sourceSteps, w.size+blocks*w.block/growthParts))
	}
	// With no backlog, a single crowded block is no reason to hold calls back: the next may take them all.
	passedOver := w.passedOver(now, backlog, busy)
	if passedOver && (backlog || w.lastPassedOver) {
		// One block that gave way to receipts says little about the next.
		usual := max(taken, min(w.lastTaken, w.block/sourceSteps)*3/4)
		size = max(usual*blocks+usual/4, w.size/4, w.least)
	}
	w.lastTaken, w.lastPassedOver = taken, passedOver
	w.size = min(size, blocks*w.block)
	// A flood's receipts will soon take half of each block, or the whole of one, and nothing warns of it.
	if w.backlogged++; !backlog {
		w.backlogged = 0
	} else if w.backlogged <= onsetBlocks {
		w.size = min(w.size, blocks*w.block/sourceSteps-w.block/passingParts)
	}
}

// passingRoom is the weight that may be signed now for services that have no backlog.
func (w *window) passingRoom() int { return w.size + w.block/passingParts - w.weight }

// passedOver reports whether the block that has just run left a batch that had come in good time.
func (w *window) passedOver(now time.Time, backlog bool, busy time.Duration) bool {
	if len(w.waiting) == 0 {
		return false
	}
	left := w.waiting[0].aim
	switch age := now.Sub(left.signed); {
	case age > w.interval*3/2+busy:
		return true
	case left.cut.IsZero():
		// With no plan, a backlog is signed as soon as the block before has run.
		return backlog && age > w.interval/2
	default:
		return left.slack() > w.interval/8 && now.After(left.cut)
	}
}
