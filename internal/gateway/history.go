package gateway

import (
	"context"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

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
