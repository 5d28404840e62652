package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// feed holds the latest finalized blocks, which all streams share and each reads at its own pace.
type feed struct {
	last atomic.Uint64

	mu     sync.Mutex
	blocks []*ledgerv1.Block
	bytes  int
	// grown is closed and replaced at each block.
	grown chan struct{}
	// lost is closed while the ledger cannot be reached.
	lost chan struct{}
}

func newFeed() *feed { return &feed{grown: make(chan struct{}), lost: make(chan struct{})} }

func (f *feed) height() uint64 { return f.last.Load() }

func (f *feed) start(height uint64) { f.last.Store(height) }

var errLost = errors.New("the ledger cannot be reached")

// whenLost returns a channel that is closed once no block can be expected.
func (f *feed) whenLost() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.lost
}

func (f *feed) isLost() bool {
	select {
	case <-f.whenLost():
		return true
	default:
		return false
	}
}

// setLost reports whether that is news. Only one goroutine calls it.
func (f *feed) setLost(lost bool) bool {
	if lost == f.isLost() {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if lost {
		close(f.lost)
	} else {
		f.lost = make(chan struct{})
	}
	return true
}

func blockBytes(b *ledgerv1.Block) int { return len(b.Outcomes) + len(b.Verdicts) + len(b.Offers) }

func (f *feed) publish(block *ledgerv1.Block) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.blocks, f.bytes = append(f.blocks, block), f.bytes+blockBytes(block)
	for len(f.blocks) > feedBlocks || len(f.blocks) > 2 && f.bytes > feedBytes {
		f.bytes -= blockBytes(f.blocks[0])
		f.blocks[0] = nil
		f.blocks = f.blocks[1:]
	}
	f.last.Store(block.Height)
	close(f.grown)
	f.grown = make(chan struct{})
}

// await returns the block at height once it is final, or nil if the feed no longer has it.
func (f *feed) await(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	for ctx.Err() == nil {
		f.mu.Lock()
		last, grown, lost := f.height(), f.grown, f.lost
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

// blocks passes every finalized block from a height on to visit, until that fails or the request ends.
// Blocks older than the feed's come straight from the ledger, with only the given sections, at the
// reader's pace.
func (g *gateway) blocks(ctx context.Context, from uint64, visit func(*ledgerv1.Block) error, sections ...ledgerv1.Section) error {
	t := grantOf(ctx)
	step := func(block *ledgerv1.Block) error {
		if err := t.ended(); err != nil {
			return err
		}
		from++
		return visit(block)
	}
	for {
		block, err := g.feed.await(ctx, from)
		switch {
		case err != nil:
		case block != nil:
			err = step(block)
		default:
			// It stops at a block whose registry the gateway has seen.
			err = g.history(ctx, &ledgerv1.FollowRequest{From: from, To: g.feed.height(), Sections: sections}, step)
		}
		if err != nil {
			return err
		}
	}
}

// beginHistoryRead waits for one of the token's turns to read old blocks. The caller must call done.
func (g *gateway) beginHistoryRead(ctx context.Context) (done func(), err error) {
	reads := grantOf(ctx).historyReads
	select {
	case reads <- struct{}{}:
		return func() { <-reads }, nil
	case <-time.After(readWait):
		return nil, fail(retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, g.queue.limits.RetryAfter, "too many of the token's requests are reading old blocks"))
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (g *gateway) history(ctx context.Context, req *ledgerv1.FollowRequest, visit func(*ledgerv1.Block) error) error {
	done, err := g.beginHistoryRead(ctx)
	if err != nil {
		return err
	}
	defer done()
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	watcher.Go(func() {
		select {
		case <-g.feed.whenLost():
			cancel()
		case <-ctx.Done():
		}
	})
	return g.ledger.Follow(ctx, req, func(res *ledgerv1.FollowResponse) error { return visit(res.Block) })
}
