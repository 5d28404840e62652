package history

import (
	"context"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
)

// ancestorsByTime is ancestors for a lone node whose blocks form no chain. Only that node has written the archive, so a
// span's one copy is true. A second is from when the ledger was put back. The false history may then be the later
// copy, but only of blocks that the true one had gone past, and so it ends after the next true block.
//
// It needs the lineage's turn. See journal/pins.md.
func (h *History) ancestorsByTime(ctx context.Context, span uint64) ([]archive.Manifest, error) {
	copies, err := h.copiesOf(ctx, span)
	if err != nil || len(copies) < 2 {
		return copies, err
	}
	later, heir, err := h.disputedAfter(ctx, span)
	if err != nil {
		return nil, err
	}
	for ahead, rivals := range slices.Backward(append([][]archive.Manifest{copies}, later...)) {
		disputed := span + uint64(ahead)
		chosen, err := h.latestBefore(ctx, disputed, rivals, heir)
		if err == nil {
			h.lineage.copies[disputed] = []archive.Manifest{chosen}
		}
		if err == nil && ahead > 0 {
			heir, err = h.unpinnedBlock(ctx, chosen, firstOf(disputed))
		}
		if err != nil {
			return nil, manifestError(disputed, err)
		}
	}
	return h.lineage.copies[span], nil
}

// disputedAfter returns the copies of the spans after one, for as long as they have several, and the next block.
func (h *History) disputedAfter(
	ctx context.Context, span uint64,
) (disputed [][]archive.Manifest, heir *ledgerv1.Block, err error) {
	for span++; ; span++ {
		if own, err := h.local.Block(firstOf(span)); !lacks(err) {
			return disputed, own, err
		}
		copies, err := h.copiesOf(ctx, span)
		switch {
		case err != nil:
			return nil, nil, err
		case len(copies) == 0:
			return nil, nil, manifestError(span, archive.ErrMissing)
		case len(copies) == 1:
			heir, err = h.unpinnedBlock(ctx, copies[0], firstOf(span))
			return disputed, heir, err
		}
		disputed = append(disputed, copies)
	}
}

// latestBefore returns the first of the copies that ends no later than a block. One that cannot be read may be that.
func (h *History) latestBefore(
	ctx context.Context, span uint64, copies []archive.Manifest, heir *ledgerv1.Block,
) (archive.Manifest, error) {
	for _, manifest := range copies {
		last, err := h.unpinnedBlock(ctx, manifest, lastOf(span))
		if err != nil || last.GetTimeUnixMs() <= heir.GetTimeUnixMs() {
			return manifest, err
		}
	}
	return archive.Manifest{}, errForeign
}
