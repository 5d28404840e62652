package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
)

var (
	// ErrLost means that a block has left the node, and the archive lacks it or has it damaged.
	ErrLost = errors.New("lost from the archive")
	// ErrDamaged means that a block is damaged on the node's disk, and that no sibling and no archive has it.
	ErrDamaged = errors.New("damaged on the node's disk, and has no other copy")
	// ErrOutOfReach means that a block is not on the node, and the archive does not answer.
	ErrOutOfReach = errors.New("in an archive that cannot be read now")
	// ErrArchived means that a block is not on the node, and the reader will not wait for the archive.
	ErrArchived = errors.New("not on this node")

	errNoArchive = errors.New("the ledger has no archive")
)

// IsLost reports whether a block could not be read because no sound copy of it is left.
func IsLost(err error) bool { return errors.Is(err, ErrLost) || errors.Is(err, ErrDamaged) }

type withoutArchive struct{}

// WithoutArchive marks a request that others share, so that none of them waits for an archive that is slow.
func WithoutArchive(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutArchive{}, true)
}

// shortcut is the copy in the archive from which a span was last read. It spares the next read a listing.
type shortcut struct {
	span  uint64
	place *archive.Archive
	read  source
}

// Block returns the record of a published block, from the node's disk or else from any sound copy.
func (h *History) Block(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	block, absent := h.local.Block(height)
	span, damaged := catalog.SpanOf(height), errors.Is(absent, store.ErrCorrupt)
	if dropped := errors.Is(absent, store.ErrNoBlock) && height > 0 && h.isDropped(span); !damaged && !dropped {
		return block, absent
	}
	if h.archive != nil && ctx.Value(withoutArchive{}) != nil {
		return nil, ErrArchived
	}
	s := h.search(ctx, span)
	if block := s.readAgain(height); block != nil {
		return block, nil
	}
	block, err := s.find(height)
	if err == nil && s.gave.again != nil {
		h.lately[span%cachedSpans].Store(s.gave.again)
	}
	if damaged || archive.IsLoss(err) || errors.Is(err, errUnproved) || err == nil && s.missed {
		h.suspect(span)
	}
	switch {
	case err == nil:
		return block, nil
	case damaged && archive.IsLoss(err):
		return nil, fmt.Errorf("block %d is %w: %w", height, ErrDamaged, absent)
	case damaged:
		// The failure stays this node's own, so that the reader turns to another.
		return nil, errors.Join(absent, err)
	case archive.IsLoss(err):
		return nil, fmt.Errorf("block %d is %w: %w", height, ErrLost, err)
	}
	return nil, fmt.Errorf("block %d is %w: %w", height, ErrOutOfReach, err)
}

// readAgain returns nil unless the span's shortcut has a sound copy of the block.
func (s *search) readAgain(height uint64) *ledgerv1.Block {
	last := s.lately[s.span%cachedSpans].Load()
	if last == nil || last.span != s.span || !slices.Contains(s.reach, last.place) {
		return nil
	}
	for offered, err := range last.read(s.ctx, height) {
		if s.noteSilence(last.place, err) == nil && s.proofOf(height)(offered) == nil &&
			s.verify(offered.block) == nil {
			return offered.block
		}
	}
	return nil
}

// Proved returns the siblings' copies of some blocks from first on, as far as the catalog proves them. One copy of each
// is enough. It waits for no archive.
func (h *History) Proved(ctx context.Context, first, last uint64) []*ledgerv1.Block {
	return h.searchSiblings(ctx, catalog.SpanOf(first)).listedFrom(first, last)
}
