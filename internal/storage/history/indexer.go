package history

import (
	"context"
	"errors"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/wake"
)

// indexPublished brings the index up to the last block.
func (h *History) indexPublished(ctx context.Context) error {
	defer wake.Raise(h.indexedMore)
	for ctx.Err() == nil {
		if len(h.open.timesMs) == SpanBlocks {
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
		switch {
		case err == nil:
			err = h.extendSpan(block)
		case errors.Is(err, store.ErrCorrupt):
			err = h.passOver(ctx, next, err)
		case h.archive != nil && errors.Is(err, store.ErrNoBlock):
			err = h.indexArchived(ctx, next)
		}
		if errors.Is(err, store.ErrNoBlock) || errors.Is(err, errUnpinned) {
			return nil // The node is still fetching these blocks from its peers.
		} else if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// indexArchived takes the summary of a block's whole span from its pin. If that has none, it reads the block.
func (h *History) indexArchived(ctx context.Context, height uint64) error {
	manifest, err := h.pins.pinned(spanOf(height))
	if err != nil {
		return err
	}
	if len(manifest.Note) > 0 {
		whole, err := decodeSummary(manifest.Note)
		if err != nil {
			return err
		}
		return h.closeSpan(whole)
	}
	block, err := h.archivedBlock(ctx, height)
	if errors.Is(err, archive.ErrHole) {
		return h.passOver(ctx, height, err)
	} else if err != nil {
		return err
	}
	return h.extendSpan(block)
}

// passOver indexes a damaged block as one that may answer any question, at the latest time that it can have.
func (h *History) passOver(ctx context.Context, height uint64, damage error) error {
	later := h.latest.Load()
	for next := height + 1; next < later.GetHeight(); next++ {
		block, err := h.local.Block(next)
		if h.archive != nil && errors.Is(err, store.ErrNoBlock) {
			if block, err = h.archivedBlock(ctx, next); err != nil && !archive.IsLoss(err) {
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
	return h.extendSpan(&ledgerv1.Block{Height: height, TimeUnixMs: later.GetTimeUnixMs()})
}

func (h *History) extendSpan(block *ledgerv1.Block) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.open.add(block)
}

func (h *History) closeSpan(whole *summary) error {
	if err := h.index.add(h.indexed, whole); err != nil {
		return err
	}
	// In a backlog, spans gather in memory until they fill a table.
	if h.latest.Load().GetHeight() < firstOf(h.indexed+2) {
		if err := h.index.flush(); err != nil {
			return err
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.indexed, h.open = h.indexed+1, newSummary()
	wake.Raise(h.indexedMore)
	return nil
}

func (h *History) indexedHeight() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.indexed*SpanBlocks + uint64(len(h.open.timesMs))
}
