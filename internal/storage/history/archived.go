package history

import (
	"context"
	"errors"
	"fmt"
	"iter"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
)

// furthestSpan is how far past a lost span the archive is searched. The steps double.
const furthestSpan = 1 << 10

// Archived yields the archive's copies of a block and of the next, and then of the first blocks of some later spans.
// Nobody has checked them. A copy that is there and cannot be read comes as an error, and the last error may be that
// the archive does not answer. It needs no open History.
func (c Config) Archived(ctx context.Context, height uint64) iter.Seq2[*ledgerv1.Block, error] {
	heights := []uint64{height, height + 1}
	if height == 0 {
		heights = heights[1:]
	}
	for ahead := uint64(1); ahead <= furthestSpan; ahead *= 2 {
		heights = append(heights, catalog.FirstOf(catalog.SpanOf(height+1)+ahead))
	}
	return func(yield func(*ledgerv1.Block, error) bool) {
		if c.Archive == nil {
			return
		}
		for _, wanted := range heights {
			copies, failure := unlistedCopies(ctx, c.Archive, catalog.SpanOf(wanted), c.Versioned)
			for _, read := range append(copies, failing(failure)) {
				for offered, err := range read(ctx, wanted) {
					if !yield(offered.block, err) || err != nil && !archive.IsLoss(err) {
						return
					}
				}
			}
		}
	}
}

// CheckArchived returns nil if the archive has a proved copy of every block from first to last, but for old holes.
func (h *History) CheckArchived(ctx context.Context, first, last uint64) error {
	if h.archive == nil {
		return errNoArchive
	}
	s := h.search(ctx, catalog.SpanOf(last))
	// A block that the catalog does not list is proved by the next.
	for height := last; height >= max(first, 1); height-- {
		if span, heir := catalog.SpanOf(height), s.proved; span != s.span {
			s = h.search(ctx, span)
			s.proved = heir
		}
		if _, err := s.find(height); err != nil && !errors.Is(err, archive.ErrHole) {
			return fmt.Errorf("block %d: %w", height, err)
		}
	}
	return nil
}
