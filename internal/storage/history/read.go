package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
)

// readPatience bounds the reading of one block from the archive.
const readPatience = 30 * time.Second

var (
	// ErrLost means that a block has left the node, and the archive lacks it or has it damaged.
	ErrLost = errors.New("lost from the archive")
	// ErrOutOfReach means that a block is not on the node, and the archive does not answer.
	ErrOutOfReach = errors.New("in an archive that cannot be read now")
	// ErrArchived means that a block is not on the node, and the reader will not wait for the archive.
	ErrArchived = errors.New("not on this node")
)

type withoutArchive struct{}

// WithoutArchive marks a request that others share, so that none of them waits for an archive that is slow.
func WithoutArchive(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutArchive{}, true)
}

// Block returns the record of a published block, from the node's disk or else from the archive.
func (h *History) Block(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	block, localErr := h.local.Block(height)
	if h.archive == nil || height == 0 || !errors.Is(localErr, store.ErrNoBlock) {
		return block, localErr
	}
	if ctx.Value(withoutArchive{}) != nil {
		return nil, ErrArchived
	}
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	block, err := h.archivedBlock(ctx, height)
	switch {
	case errors.Is(err, errWait):
		return nil, localErr // Another node has the block.
	case archive.IsLoss(err) && !h.moving.Load():
		return nil, fmt.Errorf("block %d is %w: %w", height, ErrLost, err)
	case err != nil:
		return nil, fmt.Errorf("block %d is %w: %w", height, ErrOutOfReach, err)
	}
	return block, nil
}

func (h *History) archivedBlock(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	span := spanOf(height)
	manifest, err := h.index.pinned(span)
	pinned := err == nil
	if errors.Is(err, errUnpinned) {
		manifest, err = h.vouched(ctx, span, true)
	}
	if err != nil {
		return nil, err
	}
	block, err := h.archive.Block(ctx, manifest, height)
	if pinned && archive.IsLoss(err) && h.repin(ctx, span, manifest) {
		return h.archivedBlock(ctx, height)
	} else if err != nil {
		return nil, err
	}
	return block, h.verify(block)
}

// archivedSummary stands in for the blocks of a span that the node does not have.
func (h *History) archivedSummary(ctx context.Context, span uint64) (*summary, error) {
	manifest, err := h.index.pinned(span)
	if err == nil && len(manifest.Note) == 0 {
		manifest.Note, err = h.summarize(ctx, span, manifest, h.verify)
	}
	if err != nil {
		return nil, err
	}
	return decodeSummary(manifest.Note)
}
