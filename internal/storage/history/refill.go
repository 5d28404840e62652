package history

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// refillBytes is how much is read from the archive for each write to the disk.
	refillBytes = 4 << 20
	// After a pass that met a loss, the node rests so many times as long, up to longestRest.
	restFactor, longestRest = 9, time.Minute
)

func restAfter(began time.Time) time.Duration { return min(restFactor*time.Since(began), longestRest) }

// refillable is a Local that can take blocks back. The chain behind an adapter cannot.
type refillable interface {
	// First is the height before which it has no block, and Lacking the first that it lacks from a height on.
	First() uint64
	Lacking(from uint64) uint64
	// Refill takes covered blocks, oldest first. It fails if the disk is short of room, even for none.
	Refill([]*ledgerv1.Block) error
}

// coverForgotten covers the blocks before the node's first, so that it goes on answering while it refills them.
func (h *History) coverForgotten() error {
	height := h.covered.Load()
	if disk, can := h.local.(refillable); can && disk.First()-1 <= h.archived.Load()*SpanBlocks {
		height = max(height, disk.First()-1)
	}
	if height == 0 {
		return nil
	}
	_, err := h.cover(height)
	return err
}

// refill brings back from the archive what a node that keeps all lacks: the blocks that were let go of under an earlier
// release, or while the archive kept versions. A span that the archive has lost holds up no other.
func (h *History) refill(ctx context.Context, disk refillable) error {
	covered, began := h.covered.Load(), time.Now()
	// A block that came back now would hide from coverForgotten where the node's own begin.
	if disk.Lacking(1) > covered || disk.First() > covered+1 {
		return h.pins.flush()
	}
	// A disk that has come back empty covers nothing until it has a later block.
	for h.latest.Load().GetHeight() <= covered {
		if !wake.Sleep(ctx, settleTime) {
			return ctx.Err()
		}
	}
	if _, err := h.local.Cover(covered); err != nil {
		return err
	}
	// The first block that comes back opens a gap, which a restart must find covered.
	if err := h.pins.sync(); err != nil {
		return err
	}
	var loss error
	for height := disk.Lacking(1); height <= covered; height = disk.Lacking(lastOf(spanOf(height)) + 1) {
		span := spanOf(height)
		if err := h.refillBlocks(ctx, disk, height, min(lastOf(span), covered)); archive.IsLoss(err) {
			loss = cmp.Or(loss, spanError(span, err))
		} else if err != nil {
			return spanError(span, err)
		}
	}
	if loss != nil {
		wake.Sleep(ctx, restAfter(began))
	}
	return loss
}

func (h *History) refillBlocks(ctx context.Context, disk refillable, from, to uint64) error {
	var blocks []*ledgerv1.Block
	size, err := 0, disk.Refill(nil)
	for height := from; height <= to && err == nil; height = disk.Lacking(height + 1) {
		block, errRead := h.archivedBlock(ctx, height)
		if errors.Is(errRead, archive.ErrHole) {
			block = store.Hole(height)
		} else if errRead != nil {
			return errors.Join(errRead, disk.Refill(blocks))
		}
		blocks, size = append(blocks, block), size+proto.Size(block)
		if size >= refillBytes {
			blocks, size, err = nil, 0, disk.Refill(blocks)
		}
	}
	return cmp.Or(err, disk.Refill(blocks))
}
