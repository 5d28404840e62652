package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"tidewater.example/ferry/internal/storage/catalog"
)

// archivePatience is how long a node that cannot answer yet waits for the archive, before it asks its siblings again.
const archivePatience = 10 * time.Second

// Cover lets the node answer without the blocks up to a height, for good. It need then wait for no sibling and no
// archive to do so again.
func (h *History) Cover(height uint64) error {
	h.covering.Lock()
	defer h.covering.Unlock()
	if height > h.covered.Load() {
		if err := errors.Join(h.notes.set(key(coveredKind, nil, 0), number(height)), h.notes.sync()); err != nil {
			return err
		}
		h.covered.Store(height)
		if err := h.markDropped(); err != nil {
			return err
		}
	}
	_, err := h.disk.Cover(h.covered.Load())
	return err
}

// Covered is the greatest height that Cover has been given.
func (h *History) Covered() uint64 { return h.covered.Load() }

func (h *History) resumeCover() error {
	stored, err := h.notes.get(key(coveredKind, nil, 0))
	if err != nil {
		return err
	} else if stored != nil {
		h.covered.Store(binary.BigEndian.Uint64(stored))
	}
	if h.archive != nil {
		// The blocks before the disk's first would become a gap as soon as one of them came back.
		return h.Cover(h.disk.First() - 1)
	}
	pinned, err := h.notes.count(pinKind)
	if height := max(h.covered.Load(), pinned*catalog.SpanBlocks); height > 0 && h.disk.Lacking(1) <= height {
		return fmt.Errorf("blocks up to %d were moved to an archive, and the network file names none: put the "+
			"ledger's `archive` back", height)
	}
	return err
}

func (h *History) holdsWhole(span uint64) bool {
	return h.disk == nil || h.disk.Lacking(catalog.FirstOf(span)) > catalog.LastOf(span)
}

// isDropped reports whether the node answers without some of a span's blocks.
func (h *History) isDropped(span uint64) bool {
	return h.archive != nil && h.disk.Lacking(catalog.FirstOf(span)) <= min(catalog.LastOf(span), h.covered.Load())
}

// coverDropped covers the blocks that a node lacks after a copy of the state, as far as its siblings have let go of
// them. It fetches all that they still have, so that replacing each disk in turn loses nothing.
func (h *History) coverDropped(ctx context.Context) error {
	height := h.covered.Load()
	next := h.disk.Lacking(height + 1)
	for ; h.isComplete(catalog.SpanOf(next)) && h.siblingsDropped(ctx, next); next = h.disk.Lacking(height + 1) {
		span := catalog.SpanOf(next)
		l, err := h.listingOf(span)
		if err == nil && !l.entered {
			_, err = h.pin(ctx, span)
		}
		if err != nil {
			return err
		}
		height = catalog.LastOf(span)
	}
	if height > h.covered.Load() {
		// The node answers once its gap is covered, and other nodes may then rely on it.
		if err := h.keepNeeded(ctx, height); err != nil {
			return err
		}
	}
	// A disk that has come back empty is covered only once it has a later block, so this follows every block.
	if err := h.Cover(height); err != nil || !h.isComplete(catalog.SpanOf(next)) {
		return err
	}
	return errWait
}

// siblingsDropped reports whether a sound sibling has left a block to the archive. Where too few can say so, the
// archive must give the block.
func (h *History) siblingsDropped(ctx context.Context, height uint64) bool {
	var heard, holding, dropping []string
	for answer, from := range h.askSpan(ctx, catalog.SpanOf(height)) {
		if heard = append(heard, from); answer.GetHeld() {
			holding = append(holding, from)
		} else if answer.GetDropped() || len(answer.GetManifest()) > 0 {
			if dropping = append(dropping, from); h.config.Vouch(ctx, dropping) {
				return true
			}
		}
	}
	if h.config.Vouch(ctx, holding) || len(dropping) == 0 && (len(holding) > 0 || h.anySilentBut(heard)) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, archivePatience)
	defer cancel()
	s := h.search(ctx, catalog.SpanOf(height))
	prove := s.proofOf(height)
	_, err := s.findBy(height, func(offered offer) error {
		if offered.sibling != "" {
			return errNoCopy
		}
		return prove(offered)
	})
	return err == nil
}
