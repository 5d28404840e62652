package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/feed"
)

// A reader of old blocks passes, in each round trip, at least gainPerTrip times the blocks that its ledger makes in
// one, up to maxReadGap.
const (
	gainPerTrip = 8
	maxReadGap  = 256
)

// blocks passes finalized blocks from a height on to visit, until that fails or the request ends. Blocks
// older than the feed's are left to old, which reads some from the ledger and says where to go on.
func (g *gateway) blocks(
	ctx context.Context, from uint64, visit func(*ledgerv1.Block) error, old func(from, to uint64) (uint64, error),
) error {
	for {
		block, err := g.feed.Await(ctx, from)
		switch {
		case err != nil:
		case block == nil:
			// It stops at a block whose registry the gateway has seen.
			from, err = old(from, g.feed.Height())
		default:
			err = grantOf(ctx).ended()
			if err == nil {
				from, err = from+1, visit(block)
			}
		}
		if err != nil {
			return err
		}
	}
}

// oldBlocks passes to visit the first of the blocks between two heights that may have wanted calls, with
// the one section that those are in. It returns the height from which to go on.
func (g *gateway) oldBlocks(
	ctx context.Context, follow feed.FollowFunc, wanted *ledgerv1.FindRequest, from, to uint64,
	visit func(*ledgerv1.Block) error,
) (uint64, error) {
	// One turn covers every run of blocks, so a reader that has begun is not refused half way.
	done, err := g.beginHistoryRead(ctx)
	if err != nil {
		return 0, err
	}
	defer done()
	wanted = proto.CloneOf(wanted)
	wanted.From, wanted.To = from, to
	began := time.Now()
	found, failure := read(ctx, g, to, g.ledger.Find, wanted)
	if failure != nil {
		return 0, cause.Error(failure)
	}
	sections := []ledgerv1.Section{ledgerv1.Section_SECTION_OUTCOMES}
	if wanted.Incoming {
		sections = []ledgerv1.Section{ledgerv1.Section_SECTION_VERDICTS, ledgerv1.Section_SECTION_NOTICES}
	}
	// The last block is read in any case, so that a stream's cursor passes all that was skipped.
	// Each run costs a round trip. It takes in gaps, so that a distant gateway still gains on its ledger.
	gap := uint64(min(gainPerTrip*time.Since(began)/max(g.limits.Interval, time.Millisecond), maxReadGap))
	heights := slices.Compact(append(found.Heights, found.Through))
	for len(heights) > 0 {
		run := 1
		for run < len(heights) && heights[run] <= heights[run-1]+1+gap {
			run++
		}
		req := &ledgerv1.FollowRequest{From: heights[0], To: heights[run-1], Sections: sections}
		var stopped error
		err := g.followOld(ctx, follow, req, func(block *ledgerv1.Block) error {
			if block.Height == heights[0] {
				heights, stopped = heights[1:], visit(block)
			}
			return stopped
		})
		switch {
		case err != nil && stopped == nil && gap > 0 && !errors.Is(err, errNoRoom):
			gap = 0 // The block that cannot be read may be one that is not wanted.
		case err != nil:
			return 0, err
		}
	}
	return found.Through + 1, nil
}

// archiveFailure returns nil unless the ledger could not read a block from its archive.
func archiveFailure(err error) *ferryv1.Failure {
	switch connect.CodeOf(err) {
	case connect.CodeDataLoss:
		return cause.Final(ferryv1.Cause_CAUSE_HISTORY_LOST, "%v", err)
	case connect.CodeOutOfRange:
		return cause.Retryable(ferryv1.Cause_CAUSE_UNAVAILABLE, time.Second, err.Error())
	default:
		return nil
	}
}

// beginHistoryRead waits for one of the token's turns to read old blocks. The caller must call done.
func (g *gateway) beginHistoryRead(ctx context.Context) (done func(), err error) {
	done, failure := g.takeTurn(ctx, grantOf(ctx).historyReads,
		"too many of the token's requests are reading old blocks")
	if failure != nil {
		return nil, cmp.Or(ctx.Err(), cause.Error(failure))
	}
	return done, nil
}

func (g *gateway) history(
	ctx context.Context, follow feed.FollowFunc, req *ledgerv1.FollowRequest, visit func(*ledgerv1.Block) error,
) error {
	done, err := g.beginHistoryRead(ctx)
	if err != nil {
		return err
	}
	defer done()
	return g.followOld(ctx, follow, req, visit)
}

// followOld reads blocks from the ledger, for a caller that has a turn.
func (g *gateway) followOld(
	ctx context.Context, follow feed.FollowFunc, req *ledgerv1.FollowRequest, visit func(*ledgerv1.Block) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.feed.WhileReached(), cancel)()
	err := follow(ctx, req, func(res *ledgerv1.FollowResponse) error {
		if err := grantOf(ctx).ended(); err != nil {
			return err
		}
		return visit(res.Block)
	})
	if failure := archiveFailure(err); failure != nil {
		return cause.Error(failure)
	}
	return err
}
