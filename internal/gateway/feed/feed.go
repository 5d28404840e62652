// Package feed shares finalized blocks among a gateway's streams. Each is fetched once, and indexed once.
package feed

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/memlimit"
)

const (
	// The feed keeps this much for streams that run a little behind. Slower ones read from the ledger.
	keptBlocks = 64
	keptBytes  = 16 << 20
	// After streams were ended it keeps returnFactor times as much, for returnWait. They come back together, and would
	// each need their own copy of the blocks that they missed.
	returnFactor = 16
	returnWait   = time.Minute
	// It keeps no more than one part in keptParts of the process's memory.
	keptParts = 8
)

// Feed holds the latest finalized blocks, which all streams share and each reads at its own pace.
type Feed struct {
	last atomic.Uint64

	mu sync.Mutex
	// timeMs is that of the last block.
	timeMs int64
	// timeSeen is when that was the ledger's time, by this machine's clock. A block may come long after its time, so
	// only Confirm puts the ledger's clock back.
	timeSeen time.Time
	// levelUntil is when the feed will be in doubt, if no block comes. A block puts that off by the ledger's time since
	// the one before, so that delays add up, and to at most gap from now. It ends no doubt.
	levelUntil time.Time
	gap        time.Duration
	blocks     []*ledgerv1.Block
	bytes      int
	// timesMs has the times of the latest blocks, and interval is the usual time between two.
	timesMs  []int64
	interval time.Duration
	// grown is closed and replaced at each block.
	grown chan struct{}
	// contact ends when the ledger cannot be reached, and is replaced when it can again.
	contact context.Context
	lose    context.CancelFunc
	// ended is when streams were last ended, or contact was regained.
	ended time.Time
}

// New returns the feed of a ledger with a usual interval between blocks. It is in doubt after a gap with none.
func New(interval, gap time.Duration) *Feed {
	f := &Feed{interval: interval, gap: gap, grown: make(chan struct{})}
	f.contact, f.lose = context.WithCancel(context.Background())
	return f
}

// Height is that of the last block.
func (f *Feed) Height() uint64 { return f.last.Load() }

// Tip returns the height and time of the last block.
func (f *Feed) Tip() (height uint64, timeMs int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.Height(), f.timeMs
}

// timedBlocks is how many blocks' times a feed keeps.
const timedBlocks = 512

// Intervals counts the blocks after one, up to another, but no more than would have come at the ledger's usual pace. So
// it is a clock that stands while the ledger does, and that no burst of blocks puts forward.
func (f *Feed) Intervals(since, height uint64) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	first := f.Height() + 1 - uint64(len(f.timesMs))
	if since < first || since >= height || height > f.Height() {
		return height - min(height, since)
	}
	passed := time.Duration(f.timesMs[height-first]-f.timesMs[since-first]) * time.Millisecond
	return min(height-since, uint64((passed+f.interval/2)/f.interval))
}

// LedgerTimeMs is about the time that a block would have now.
func (f *Feed) LedgerTimeMs() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.timeMs + time.Since(f.timeSeen).Milliseconds()
}

// Start takes the ledger's last block, as it was asked for at a time.
func (f *Feed) Start(info *ledgerv1.InfoResponse, asked time.Time) {
	f.mu.Lock()
	f.last.Store(info.Height)
	f.timeMs = info.TimeUnixMs
	f.mu.Unlock()
	f.Confirm(info, asked)
}

// Confirm notes that the feed has reached what was the ledger's last block at a time.
func (f *Feed) Confirm(info *ledgerv1.InfoResponse, asked time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.levelUntil = asked.Add(f.gap)
	ageMs := max(0, info.TimeUnixMs+info.AgeMs-f.timeMs)
	f.timeSeen = time.Now().Add(-time.Duration(ageMs) * time.Millisecond)
}

// IsLevel reports whether blocks have kept pace with their ledger since the feed was last confirmed.
func (f *Feed) IsLevel() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Now().Before(f.levelUntil)
}

// ErrLost ends a wait for a block.
var ErrLost = errors.New("the ledger cannot be reached")

// WhileReached returns a context that ends once no block can be expected.
func (f *Feed) WhileReached() context.Context {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.contact
}

// SetLost reports whether that is news.
func (f *Feed) SetLost(lost bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	wasLost := f.contact.Err() != nil
	if lost {
		f.lose()
	} else if wasLost {
		f.renewContact()
	}
	return lost != wasLost
}

// EndWaits ends all that waits for blocks, as a loss of contact that is over at once.
func (f *Feed) EndWaits() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.contact.Err() == nil {
		f.lose()
		f.renewContact()
	}
}

func (f *Feed) renewContact() {
	f.contact, f.lose = context.WithCancel(context.Background())
	f.ended = time.Now()
}

// A feed of over smallBytes keeps no block for longer than longestKept, which covers an app that comes from a gateway
// that hung.
const (
	smallBytes  = 256 << 10
	longestKept = 4 * time.Second
)

func blockBytes(b *ledgerv1.Block) int {
	return len(b.Outcomes) + len(b.Verdicts) + len(b.Offers) + len(b.Logs) + len(b.Notices)
}

// Publish adds the next block, which must not change afterwards.
func (f *Feed) Publish(block *ledgerv1.Block) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.blocks, f.bytes = append(f.blocks, block), f.bytes+blockBytes(block)
	f.timesMs = append(f.timesMs[max(len(f.timesMs)-timedBlocks, 0):], block.TimeUnixMs)
	factor := 1
	if f.contact.Err() != nil || time.Since(f.ended) < returnWait {
		factor = returnFactor
	}
	stale := func() bool {
		ageMs := block.TimeUnixMs - f.blocks[0].TimeUnixMs
		return factor == 1 && f.bytes > smallBytes && ageMs > longestKept.Milliseconds()
	}
	mostBytes := memlimit.Part(keptParts, factor*keptBytes)
	for len(f.blocks) > factor*keptBlocks || len(f.blocks) > 2 && (f.bytes > mostBytes || stale()) {
		f.bytes -= blockBytes(f.blocks[0])
		f.blocks[0] = nil
		f.blocks = f.blocks[1:]
	}
	f.last.Store(block.Height)
	passed := time.Duration(block.TimeUnixMs-f.timeMs) * time.Millisecond
	now := time.Now()
	f.timeMs, f.timeSeen = block.TimeUnixMs, now.Add(-max(0, now.Sub(f.timeSeen)-passed))
	if left := f.levelUntil.Sub(now); left > 0 {
		f.levelUntil = now.Add(left + min(passed, f.gap-left))
	}
	close(f.grown)
	f.grown = make(chan struct{})
}

// Await returns the block at height once it is final, or nil if the feed no longer has it.
func (f *Feed) Await(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	for ctx.Err() == nil {
		f.mu.Lock()
		last, grown, lost := f.Height(), f.grown, f.contact.Done()
		var block *ledgerv1.Block
		if height <= last && last-height < uint64(len(f.blocks)) {
			block = f.blocks[len(f.blocks)-1-int(last-height)]
		}
		f.mu.Unlock()
		if height <= last {
			return block, nil
		}
		select {
		case <-grown:
		case <-lost:
			return nil, ErrLost
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}
