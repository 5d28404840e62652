package history

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"

	historyv1 "tidewater.example/ferry/api/ferry/history/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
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

type withoutArchive struct{}

// WithoutArchive marks a request that others share, so that none of them waits for an archive that is slow.
func WithoutArchive(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutArchive{}, true)
}

// Block returns the record of a published block, from the node's disk or else from the archive.
func (h *History) Block(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	block, err := h.provedBlock(ctx, height)
	if errors.Is(err, ErrLost) && errors.Is(err, errNoHeir) {
		return nil, fmt.Errorf("block %d is %w: it has another copy, but %w", height, ErrOutOfReach, errNoHeir)
	}
	return block, err
}

// provedBlock is Block for the node's own work. It takes a copy that only a later span can prove for lost, since the
// pin of that span may wait for this read.
func (h *History) provedBlock(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	block, localErr := h.local.Block(height)
	if errors.Is(localErr, store.ErrCorrupt) {
		return h.otherCopy(ctx, height, localErr)
	}
	if h.archive == nil || height == 0 || !errors.Is(localErr, store.ErrNoBlock) {
		return block, localErr
	}
	if ctx.Value(withoutArchive{}) != nil {
		return nil, ErrArchived
	}
	block, err := h.archivedBlock(ctx, height)
	switch {
	case errors.Is(err, errWait):
		return nil, localErr // Another node has the block.
	case archive.IsLoss(err) && h.isHeldElsewhere(ctx, height):
		return nil, localErr
	case archive.IsLoss(err) && !h.moving.Load():
		return nil, fmt.Errorf("block %d is %w: %w", height, ErrLost, err)
	case err != nil:
		return nil, fmt.Errorf("block %d is %w: %w", height, ErrOutOfReach, err)
	}
	return block, nil
}

// otherCopy reads from the archive a block that is damaged here. While a sibling may have it, the failure stays this
// node's own, so that the reader turns to another.
func (h *History) otherCopy(ctx context.Context, height uint64, damage error) (*ledgerv1.Block, error) {
	if spanOf(height) < h.archived.Load() {
		if ctx.Value(withoutArchive{}) != nil {
			return nil, ErrArchived
		}
		if block, err := h.archivedBlock(ctx, height); err == nil {
			return block, nil
		} else if !archive.IsLoss(err) || h.moving.Load() {
			return nil, errors.Join(damage, err)
		}
	}
	if !h.noSiblingHas(ctx, height) {
		return nil, damage
	}
	return nil, fmt.Errorf("block %d is %w: %w", height, ErrDamaged, damage)
}

// noSiblingHas reports whether every sibling says that it has no sound copy of a block.
func (h *History) noSiblingHas(ctx context.Context, height uint64) bool {
	lacking := 0
	for range askSiblings(ctx, h, func(ctx context.Context, s sibling) (*struct{}, error) {
		_, err := s.Proof(ctx, &historyv1.ProofRequest{Height: height})
		if connect.CodeOf(err) != connect.CodeNotFound {
			return nil, err
		}
		return &struct{}{}, nil
	}) {
		lacking++
	}
	return lacking == len(h.links)
}

// isHeldElsewhere reports whether a sound sibling has a block on its own disk.
func (h *History) isHeldElsewhere(ctx context.Context, height uint64) bool {
	holding, _ := h.countHolders(ctx, spanOf(height))
	return holding >= h.witnesses()
}

func (h *History) archivedBlock(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	span := spanOf(height)
	manifest, err := h.pins.pinned(span)
	if errors.Is(err, errUnpinned) {
		manifest, err = h.vouched(ctx, span, true)
	}
	if err != nil {
		return nil, err
	}
	block, err := h.blockIn(ctx, manifest, height)
	if archive.IsLoss(err) {
		if errOther := h.repin(ctx, span, manifest); errOther == nil {
			return h.archivedBlock(ctx, height)
		} else if errors.Is(errOther, errNoHeir) {
			return nil, errors.Join(err, errOther)
		} else if !archive.IsLoss(errOther) {
			return nil, fmt.Errorf("%s, but there may be another copy: %w", err.Error(), errOther)
		}
	}
	if err != nil {
		return nil, err
	}
	// If the rotation to the block's validators is lost, the manifest's digests must do.
	if err := h.verify(block); err != nil && !errors.Is(err, ErrProofLost) {
		return nil, err
	}
	return block, nil
}

func (h *History) blockIn(ctx context.Context, manifest archive.Manifest, height uint64) (*ledgerv1.Block, error) {
	var formers []string
	if h.moving.Load() {
		formers = h.formers
	}
	return h.archive.Block(ctx, manifest, height, formers...)
}

// Vouched returns the archive's block that the siblings vouch for. It goes by neither the node's own block of that
// height nor its pin, which may be of another history.
func (h *History) Vouched(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	if h.archive == nil {
		return nil, errNoArchive
	}
	manifest, err := h.vouched(ctx, spanOf(height), true)
	if err != nil {
		return nil, err
	}
	return h.blockIn(ctx, manifest, height)
}

// VouchedTime returns the time of the block that Vouched would, from the siblings' pins alone.
func (h *History) VouchedTime(ctx context.Context, height uint64) (timeMs int64, err error) {
	if h.archive == nil {
		return 0, errNoArchive
	}
	span := spanOf(height)
	manifest, err := h.vouched(ctx, span, false)
	if err != nil {
		return 0, err
	}
	whole, err := decodeSummary(manifest.Note)
	return whole.timesMs[height-firstOf(span)], err
}
