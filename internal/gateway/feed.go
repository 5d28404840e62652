package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// feed holds the latest finalized blocks, which all streams share and each reads at its own pace.
type feed struct {
	last atomic.Uint64

	mu sync.Mutex
	// timeMs is that of the last block.
	timeMs int64
	// timeSeen is when that was the ledger's time, by this machine's clock.
	timeSeen time.Time
	// levelUntil is when the feed will be in doubt, if no block comes. A block puts that off by the ledger's time since
	// the one before, so that delays add up, and to at most gap from now. It ends no doubt.
	levelUntil time.Time
	gap        time.Duration
	blocks     []*ledgerv1.Block
	bytes      int
	// grown is closed and replaced at each block.
	grown chan struct{}
	// contact ends when the ledger cannot be reached, and is replaced when it can again.
	contact context.Context
	lose    context.CancelFunc
	// ended is when streams were last ended, or contact was regained.
	ended time.Time
}

func newFeed(gap time.Duration) *feed {
	f := &feed{gap: gap, grown: make(chan struct{})}
	f.contact, f.lose = context.WithCancel(context.Background())
	return f
}

func (f *feed) height() uint64 { return f.last.Load() }

// tip returns the height and time of the last block.
func (f *feed) tip() (height uint64, timeMs int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.height(), f.timeMs
}

// ledgerTimeMs is about the time that a block would have now.
func (f *feed) ledgerTimeMs() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.timeMs + time.Since(f.timeSeen).Milliseconds()
}

// start takes the ledger's last block, as it was asked for at a time.
func (f *feed) start(info *ledgerv1.InfoResponse, asked time.Time) {
	f.mu.Lock()
	f.last.Store(info.Height)
	f.timeMs = info.TimeUnixMs
	f.mu.Unlock()
	f.confirm(info, asked)
}

// confirm notes that the feed has reached what was the ledger's last block at a time.
func (f *feed) confirm(info *ledgerv1.InfoResponse, asked time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.levelUntil = asked.Add(f.gap)
	if f.height() == info.Height {
		f.timeSeen = time.Now().Add(-time.Duration(info.AgeMs) * time.Millisecond)
	}
}

// isLevel reports whether blocks have kept pace with their ledger since the feed was last confirmed.
func (f *feed) isLevel() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Now().Before(f.levelUntil)
}

var errLost = errors.New("the ledger cannot be reached")

// whileReached returns a context that ends once no block can be expected.
func (f *feed) whileReached() context.Context {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.contact
}

// setLost reports whether that is news.
func (f *feed) setLost(lost bool) bool {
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

// endWaits ends all that waits for blocks, as a loss of contact that is over at once.
func (f *feed) endWaits() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.contact.Err() == nil {
		f.lose()
		f.renewContact()
	}
}

func (f *feed) renewContact() {
	f.contact, f.lose = context.WithCancel(context.Background())
	f.ended = time.Now()
}

func blockBytes(b *ledgerv1.Block) int { return len(b.Outcomes) + len(b.Verdicts) + len(b.Offers) }

func (f *feed) publish(block *ledgerv1.Block) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.blocks, f.bytes = append(f.blocks, block), f.bytes+blockBytes(block)
	factor := 1
	if f.contact.Err() != nil || time.Since(f.ended) < returnWait {
		factor = returnFactor
	}
	for len(f.blocks) > factor*feedBlocks || len(f.blocks) > 2 && f.bytes > factor*feedBytes {
		f.bytes -= blockBytes(f.blocks[0])
		f.blocks[0] = nil
		f.blocks = f.blocks[1:]
	}
	f.last.Store(block.Height)
	passed := time.Duration(block.TimeUnixMs-f.timeMs) * time.Millisecond
	f.timeMs, f.timeSeen = block.TimeUnixMs, time.Now()
	if left := f.levelUntil.Sub(f.timeSeen); left > 0 {
		f.levelUntil = f.timeSeen.Add(left + min(passed, f.gap-left))
	}
	close(f.grown)
	f.grown = make(chan struct{})
}

// await returns the block at height once it is final, or nil if the feed no longer has it.
func (f *feed) await(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	for ctx.Err() == nil {
		f.mu.Lock()
		last, grown, lost := f.height(), f.grown, f.contact.Done()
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
			return nil, errLost
		case <-ctx.Done():
		}
	}
	return nil, ctx.Err()
}
