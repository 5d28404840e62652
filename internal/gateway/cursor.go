package gateway

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/feed"
)

// maxLagBlocks is how far the best node that answers may be behind a block which another has published.
const maxLagBlocks = 2

// mark names a block for a cursor. Two histories of one ledger do not share a block's time.
func (g *gateway) mark(height uint64, timeMs int64) string {
	if height == 0 {
		return "" // Every history starts alike.
	}
	return g.markPrefix() + strconv.FormatInt(timeMs, 10)
}

func (g *gateway) markPrefix() string { return g.network + "/" + g.name + "@" }

func foreignCursor(format string, args ...any) error {
	return cause.InvalidError("the cursor is not from this ledger's history: %s; if the ledger was made afresh, "+
		"start with no cursor", fmt.Sprintf(format, args...))
}

// resume returns the cursor at which a stream starts, once it is known to be from this history. Its
// mark is that of the last block from which it has passed anything.
func (g *gateway) resume(ctx context.Context, from *ferryv1.Cursor) (*ferryv1.Cursor, error) {
	start := &ferryv1.Cursor{Height: max(from.GetHeight(), 1), Position: from.GetPosition()}
	entered := start.Height - 1
	if start.Position > 0 {
		entered++
	}
	var markMs int64
	if mark := from.GetMark(); mark != "" {
		digits, ours := strings.CutPrefix(mark, g.markPrefix())
		markMs, _ = strconv.ParseInt(digits, 10, 64)
		if !ours || markMs <= 0 {
			return nil, foreignCursor("its mark is %.200q", mark)
		}
	}
	if err := g.reach(ctx, entered, markMs); err != nil {
		return nil, err
	}
	timeMs, err := g.blockTime(ctx, entered)
	if err != nil {
		return nil, err
	}
	start.Mark = g.mark(entered, timeMs)
	if markMs != 0 && start.Mark != from.Mark {
		return nil, foreignCursor("it has passed another block %d", entered)
	}
	return start, nil
}

// reach waits for a block that an app has heard of, perhaps from a gateway that is ahead of this one.
// It refuses for good only when it is sure that this history had no such block.
func (g *gateway) reach(ctx context.Context, height uint64, markMs int64) error {
	waiting, cancel := context.WithTimeout(ctx, g.quietWait())
	defer cancel()
	for live := false; ; live = true {
		tip, timeMs := g.feed.Tip()
		switch {
		case height <= tip:
			return nil
		// Block time never falls. With no mark, only a ledger that is seen to make blocks can tell its height.
		case markMs != 0 && markMs < timeMs && tip > 0,
			markMs == 0 && live && height > max(g.ledger.Highest(waiting), g.feed.Height())+maxLagBlocks &&
				waiting.Err() == nil:
			return foreignCursor("it has passed block %d, and the ledger is at block %d", height, tip)
		}
		g.askForBlock()
		if _, err := g.feed.Await(waiting, tip+1); err != nil {
			if ctx.Err() != nil || errors.Is(err, feed.ErrLost) {
				return err
			}
			return cause.Error(cause.Unavailable(fmt.Sprintf("the cursor has passed block %d, and this gateway "+
				"has only seen block %d", height, tip)))
		}
	}
}

// blockTime returns the time of a block that the feed has reached.
func (g *gateway) blockTime(ctx context.Context, height uint64) (int64, error) {
	tip, timeMs := g.feed.Tip()
	if height == tip || height == 0 {
		return timeMs, nil
	}
	block, err := g.feed.Await(ctx, height)
	if err == nil && block == nil {
		req := &ledgerv1.FollowRequest{From: height, To: height}
		err = g.history(ctx, g.fetchEach, req, func(old *ledgerv1.Block) error {
			block = old
			return nil
		})
	}
	return block.GetTimeUnixMs(), err
}
