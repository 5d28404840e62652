package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/wake"
)

// The scrubber tends a span when it is complete, whenever something is found wrong with it, and on its patrol.

const (
	// refillBytes is how much is fetched for each write to the disk.
	refillBytes = 4 << 20
	// The patrol rests so many times as long as it works, and patrolPause between its rounds. After a start it first
	// works for patrolCredit.
	patrolRest, patrolPause, patrolCredit = 100, time.Hour, 2 * time.Second
)

var errForeign = errors.New("this node's copy is of another history than the ledger's state: move its data aside")

// tend gives the node's disk and the archive whatever each lacks of a span, from any sound copy.
func (h *History) tend(ctx context.Context, span uint64) error {
	if err := h.checkNotes(); err != nil {
		return err
	}
	s := h.search(ctx, span)
	failure := s.unlisted
	if failure == nil && !s.entered && h.isComplete(span) {
		failure = s.opine()
	}
	failure = worse(failure, s.mendDisk())
	if h.keepsAll() && h.isDropped(span) {
		failure = worse(failure, s.refill())
	}
	if h.archive != nil && s.entered && s.page != nil {
		failure = worse(failure, s.stock())
	}
	return failure
}

// isComplete reports whether a block follows a span, so that the state has its entry unless it is an old one.
func (h *History) isComplete(span uint64) bool {
	return catalog.LastOf(span) < h.latest.Load().GetHeight()
}

func blockError(height uint64, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("block %d: %w", height, err)
}

// mendDisk replaces the span's damaged blocks, from the last to the first.
func (s *search) mendDisk() (failure error) {
	for height := catalog.LastOf(s.span); height >= catalog.FirstOf(s.span); height-- {
		if began := s.began.Load(); began > 0 && height > began && s.disk.IsIntact(height) {
			continue // Only data that the node has found at its start can be of another history.
		}
		block, err := s.disk.Block(height)
		switch {
		case errors.Is(err, store.ErrNoBlock):
			continue
		case err != nil:
			err = s.mend(height)
		case s.entered:
			if leaf, listed := s.leaf(height); listed && matches(block, leaf) != nil {
				err = errForeign
			}
		}
		failure = worse(failure, blockError(height, err))
	}
	return failure
}

func (s *search) mend(height uint64) error {
	block, err := s.find(height)
	if err != nil {
		return fmt.Errorf("it is damaged on this node, and: %w", err)
	}
	if err := s.disk.Replace(block); err != nil {
		return err
	}
	s.logger.Warn("an old block was damaged on this node, and is mended", "height", height)
	return nil
}

// refill brings back the blocks that the node let go of, or never fetched since the others had.
func (s *search) refill() (failure error) {
	var blocks []*ledgerv1.Block
	size, last := 0, min(catalog.LastOf(s.span), s.covered.Load())
	err := s.disk.Refill(nil)
	for height := s.disk.Lacking(catalog.FirstOf(s.span)); height <= last && err == nil; {
		block, errFind := s.find(height)
		if errors.Is(errFind, archive.ErrHole) {
			block = store.Hole(height)
		}
		if failure = worse(failure, blockError(height, errFind)); block != nil {
			blocks, size = append(blocks, block), size+proto.Size(block)
		}
		if size >= refillBytes {
			blocks, size, err = nil, 0, s.disk.Refill(blocks)
		}
		height = s.disk.Lacking(height + 1)
	}
	if err = cmp.Or(err, s.disk.Refill(blocks)); err != nil {
		return fmt.Errorf("%w, and %w", errOnlyArchived, err)
	} else if failure == nil && s.disk.Lacking(catalog.FirstOf(s.span)) <= last {
		return errOnlyArchived // A disk that has come back empty takes nothing until it is covered again.
	}
	return failure
}

// Mend replaces a damaged block by a sibling's copy, if one can be proved. It waits for no archive, and leaves the
// block to the scrubber otherwise.
func (h *History) Mend(ctx context.Context, height uint64) error {
	span := catalog.SpanOf(height)
	return h.markDue(span, blockError(height, h.searchSiblings(ctx, span).mend(height)))
}

// Recheck has the spans tended again that were archived at about a height or later.
func (h *History) Recheck(after uint64) {
	const lagging = 2
	span := catalog.SpanOf(max(after, 1))
	span -= min(span, lagging)
	if earlier := h.doubted.Load(); earlier == nil || span < *earlier {
		h.doubted.Store(&span)
	}
	if h.latest.Load() != nil {
		h.wakeWorkers()
	}
}

// tendNew tends each span once, in order. It waits for those that the node is still copying from its siblings.
func (h *History) tendNew(ctx context.Context) error {
	if err := h.checkNotes(); err != nil {
		return err
	}
	if err := h.dropEntered(); err != nil {
		return err
	}
	if span := h.doubted.Swap(nil); span != nil {
		if err := h.progress.change(func(p *progress) { p.Tended = min(p.Tended, *span) }); err != nil {
			return err
		}
	}
	for span := h.progress.get().Tended; h.isComplete(span); span++ {
		readers := h.progress.get().Readers
		l, err := h.listingOf(span)
		switch {
		case err != nil:
		case h.holdsWhole(span):
			err = h.tendAndNote(ctx, span)
		case !h.isDropped(span):
			return errWait
		case !l.entered || h.isMoving() || !h.siblingsArchived(ctx, span):
			err = h.markDue(span, nil) // All of it must be read from the archive, which must not hold up later spans.
		}
		if err == nil {
			err = h.progress.change(func(p *progress) {
				if p.Tended = span + 1; p.Readers != readers {
					p.Unshared = p.Tended
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return h.finishMove()
}

// patrol tends every span in turn, slowly and for ever, so that damage is found while other copies remain.
func (h *History) patrol(ctx context.Context) error {
	// No pause follows a round that began before the start, since the disk may have been harmed anywhere.
	resumed := h.progress.get().Patrol > 0
	for credit := patrolCredit; ctx.Err() == nil; {
		p, began := h.progress.get(), time.Now()
		// The span that is still open comes last.
		next, last := p.Patrol+1, !h.isComplete(p.Patrol)
		if last {
			next = 0
		} else if p.Patrol >= p.Tended {
			wake.Sleep(ctx, retryAfter)
			continue
		}
		if err := h.tendAndNote(ctx, p.Patrol); err != nil {
			return err
		}
		if err := h.progress.change(func(p *progress) { p.Patrol = next }); err != nil {
			return err
		}
		if credit -= time.Since(began); credit < 0 {
			wake.Sleep(ctx, -credit*patrolRest)
			credit = 0
		}
		if last && !resumed {
			wake.Sleep(ctx, patrolPause)
		}
		resumed = resumed && !last
	}
	return nil
}
