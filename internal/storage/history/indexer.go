package history

import (
	"context"
	"errors"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
)

// indexPublished brings the index up to the last block.
func (h *History) indexPublished(ctx context.Context) error {
	for ctx.Err() == nil {
		if len(h.open.TimesMs) == catalog.SpanBlocks {
			if err := h.closeSpan(h.open); err != nil {
				return err
			}
		}
		block, next := h.latest.Load(), h.indexedHeight()+1
		if next > block.GetHeight() {
			return nil
		}
		var err error
		if next < block.GetHeight() {
			block, err = h.local.Block(next)
		}
		if err == nil {
			h.extendSpan(block)
		} else if lacks(err) {
			err = h.indexWithout(ctx, next, err)
		}
		if errors.Is(err, store.ErrNoBlock) {
			return errWait // The node is still fetching these blocks from its peers.
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// indexWithout indexes a block that the node cannot read. It goes by the catalog or a pin, and else by another copy.
func (h *History) indexWithout(ctx context.Context, height uint64, absent error) error {
	s := h.search(ctx, catalog.SpanOf(height))
	if whole, known := s.summary(); known {
		return h.closeSpan(whole)
	}
	if line := s.line(height); !line.IsHole() {
		h.extendSpanBy(line.TimeMs, line.Topics)
		return nil
	}
	if errors.Is(absent, store.ErrCorrupt) {
		return h.passOver(ctx, height, absent)
	}
	block, err := h.Block(ctx, height)
	if errors.Is(err, archive.ErrHole) {
		return h.passOver(ctx, height, err)
	} else if err != nil {
		return err
	}
	h.extendSpan(block)
	return nil
}

// passOver indexes a damaged block as one that may answer any question, at the latest time that it can have.
func (h *History) passOver(ctx context.Context, height uint64, damage error) error {
	later := h.latest.Load()
	for next := height + 1; next < later.GetHeight(); next++ {
		block, err := h.local.Block(next)
		if h.archive != nil && errors.Is(err, store.ErrNoBlock) {
			if block, err = h.Block(ctx, next); err != nil && !archive.IsLoss(err) {
				return err
			}
		}
		if err == nil {
			later = block
		} else if errors.Is(err, store.ErrNoBlock) {
			return err // It is yet to be copied, and the first block after the gap may be years later.
		}
	}
	h.logger.Error("an old block is damaged on this node", "height", height, "error", damage)
	if err := h.index.set(key(unreadKind, nil, height), nil); err != nil {
		return err
	}
	h.extendSpanBy(later.GetTimeUnixMs(), nil)
	return nil
}

func (h *History) extendSpan(block *ledgerv1.Block) {
	h.extendSpanBy(block.GetTimeUnixMs(), catalog.TopicsOf(block))
}

func (h *History) extendSpanBy(timeMs int64, topics []catalog.Topic) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.open.Add(timeMs, catalog.Folded(topics))
}

func (h *History) closeSpan(whole *catalog.Summary) error {
	if err := h.index.add(h.indexed, whole); err != nil {
		return err
	}
	// In a backlog, spans gather in memory until they fill a table.
	if h.latest.Load().GetHeight() < catalog.FirstOf(h.indexed+2) {
		if err := h.index.flush(); err != nil {
			return err
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.indexed, h.open = h.indexed+1, new(catalog.Summary)
	return nil
}

func (h *History) indexedHeight() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.indexed*catalog.SpanBlocks + uint64(len(h.open.TimesMs))
}
