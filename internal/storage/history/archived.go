package history

import (
	"context"
	"errors"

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
	var block *ledgerv1.Block
	manifest, err := c.Archive.Manifest(ctx, firstOf(spanOf(height)))
	if err == nil {
		block, err = c.Archive.Block(ctx, manifest, height)
	}
	if errors.Is(err, archive.ErrMissing) || errors.Is(err, archive.ErrDamaged) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return []*ledgerv1.Block{block}, nil
}
