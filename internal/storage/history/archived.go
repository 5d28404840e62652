package history

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/wake"
)

// furthestSpan is how far past a lost span the archive is searched. It cannot be listed, so the steps double.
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
		heights = append(heights, firstOf(spanOf(height+1)+ahead))
	}
	return func(yield func(*ledgerv1.Block, error) bool) {
		if c.Archive == nil {
			return
		}
		for _, wanted := range heights {
			for manifest, err := range c.Archive.Manifests(ctx, firstOf(spanOf(wanted)), lastOf(spanOf(wanted))) {
				var block *ledgerv1.Block
				if err == nil {
					block, err = c.Archive.Block(ctx, manifest, wanted)
				}
				if !yield(block, err) || err != nil && !archive.IsLoss(err) {
					return
				}
			}
		}
	}
}

// Cover covers in a stopped node's store the blocks that it has already answered without, and those up to a height. The
// node then answers without them too, however new they are.
func (c Config) Cover(local Local, height uint64, logger *slog.Logger) (err error) {
	h := &History{local: local, coveredMore: wake.NewSignal()}
	if h.pins, err = openPins(c, cmp.Or(logger, slog.Default())); err != nil {
		return err
	}
	if err = h.resumeCover(); err == nil && height > 0 {
		_, err = h.cover(height)
	}
	return errors.Join(err, h.pins.close())
}

// offered returns those of the archive's manifests for a span that this node can open.
func offered(ctx context.Context, from *archive.Archive, span uint64) ([]archive.Manifest, error) {
	return opened(from.Manifests(ctx, firstOf(span), lastOf(span)))
}

func opened(manifests iter.Seq2[archive.Manifest, error]) (untrusted []archive.Manifest, err error) {
	for manifest, err := range manifests {
		if err == nil {
			untrusted = append(untrusted, manifest)
		} else if !archive.IsLoss(err) {
			return nil, err
		}
	}
	return untrusted, nil
}
