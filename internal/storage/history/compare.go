package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
)

// note becomes a manifest's: the summary of a span. One with a hole has none, since a summary would hide its calls.
type note struct {
	whole *summary
	holed bool
}

func newNote() *note { return &note{whole: newSummary()} }

// add takes the span's next block, or nil for a hole.
func (n *note) add(block *ledgerv1.Block) error {
	n.holed = n.holed || block == nil
	return n.whole.add(block)
}

func (n *note) encode() []byte {
	if n.holed {
		return nil
	}
	return n.whole.encode()
}

// ownBlock returns nil for a hole: a block that is damaged here, and that no sibling has either.
func (h *History) ownBlock(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	block, err := h.local.Block(height)
	if errors.Is(err, store.ErrCorrupt) && h.noSiblingHas(ctx, height) {
		return nil, nil
	}
	return block, err
}

// check compares an archived span with this node's blocks.
func (h *History) check(ctx context.Context, span uint64, manifest archive.Manifest) error {
	own := newNote()
	for height := firstOf(span); height <= lastOf(span); height++ {
		block, err := h.checkBlock(ctx, manifest, height)
		if err == nil {
			err = own.add(block)
		}
		if err != nil {
			return err
		}
	}
	// A manifest with no summary hides nothing, since its readers make one from the blocks.
	if len(manifest.Note) > 0 && !bytes.Equal(own.encode(), manifest.Note) {
		return fmt.Errorf("%w summary of them than this node", errFalse)
	}
	return nil
}

// checkBlock returns the block that the node and the archive agree on, or nil if both have a hole.
func (h *History) checkBlock(ctx context.Context, manifest archive.Manifest, height uint64) (*ledgerv1.Block, error) {
	block, err := h.ownBlock(ctx, height)
	if err != nil {
		return nil, err
	}
	if block == nil {
		return h.checkHole(ctx, manifest, height)
	}
	kept, err := h.archive.Block(ctx, manifest.Allowing(int64(proto.Size(block))), height)
	switch {
	case err != nil:
		return nil, err
	case !alike(block, kept):
		return nil, fmt.Errorf("%w block %d than this node", errFalse, height)
	case !bytes.Equal(block.GetAttestation(), kept.GetAttestation()):
		return block, h.verify(kept)
	}
	return block, nil
}

// checkHole takes a block that was archived before the damage. Where siblings can write too, it must be attested, and
// follow the one before.
func (h *History) checkHole(ctx context.Context, manifest archive.Manifest, height uint64) (*ledgerv1.Block, error) {
	kept, err := h.unpinnedBlock(ctx, manifest, height)
	if errors.Is(err, archive.ErrHole) {
		return nil, nil
	} else if err != nil || len(h.links) == 0 {
		return kept, err
	}
	var previous *ledgerv1.Block
	if height > 1 {
		if previous, err = h.provedBlock(ctx, height-1); err != nil {
			return nil, err
		}
	}
	if err := h.follows(previous, kept); err != nil {
		return nil, err
	}
	return kept, h.verify(kept)
}
