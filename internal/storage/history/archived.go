package history

import (
	"context"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
)

// Archived returns the archive's copies of a block, which nobody has checked. It fails only if the archive does not
// answer, and needs no open History.
func (c Config) Archived(ctx context.Context, height uint64) (untrusted []*ledgerv1.Block, err error) {
	if c.Archive == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	manifests, err := offered(ctx, c.Archive, spanOf(height))
	for _, manifest := range manifests {
		if block, err := c.Archive.Block(ctx, manifest, height); err == nil {
			untrusted = append(untrusted, block)
		} else if !archive.IsLoss(err) {
			return untrusted, err
		}
	}
	return untrusted, err
}

// offered returns those of the archive's manifests for a span that this node can open.
func offered(ctx context.Context, from *archive.Archive, span uint64) (untrusted []archive.Manifest, err error) {
	for manifest, err := range from.Manifests(ctx, firstOf(span), lastOf(span)) {
		if err == nil {
			untrusted = append(untrusted, manifest)
		} else if !archive.IsLoss(err) {
			return nil, err
		}
	}
	return untrusted, nil
}
