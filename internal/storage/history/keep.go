package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/route"
)

// Keep returns a block's statements and attestation, and keeps them on the node for good. It is for the
// few blocks that a node needs whenever it starts, even while the archive is down. It never waits for
// the archive: it fails, and has the block fetched for a later call.
func (h *History) Keep(height uint64) (*ledgerv1.Block, error) {
	if h.archive == nil {
		return h.local.Block(height)
	}
	encoded, err := h.index.get(key(keptKind, nil, height))
	if err != nil {
		return nil, err
	} else if encoded != nil {
		kept := new(ledgerv1.Block)
		return kept, proto.Unmarshal(encoded, kept)
	}
	block, err := h.local.Block(height)
	if errors.Is(err, store.ErrNoBlock) {
		h.wanted.Store(height, true)
		wake.Raise(h.wantedMore)
		return nil, fmt.Errorf("block %d is being fetched from the archive", height)
	} else if err != nil {
		return nil, err
	}
	return block, h.keep(block)
}

// keepIfNeeded keeps the blocks that prove a ledger's encryption key, before they leave the node.
func (h *History) keepIfNeeded(block *ledgerv1.Block) error {
	if slices.ContainsFunc(block.GetStatements(), route.KeyTopic.Matches) ||
		slices.ContainsFunc(block.GetStatements(), route.RotationTopic.Matches) {
		return h.keep(block)
	}
	return nil
}

func (h *History) keep(block *ledgerv1.Block) error {
	encoded, err := proto.Marshal(&ledgerv1.Block{
		Height: block.GetHeight(), Statements: block.GetStatements(), Attestation: block.GetAttestation(),
	})
	if err != nil {
		return err
	}
	return h.index.set(key(keptKind, nil, block.GetHeight()), encoded)
}

// fetchWanted keeps the blocks that Keep could not find.
func (h *History) fetchWanted(ctx context.Context) error {
	for height := range h.wanted.Range {
		block, err := h.Block(ctx, height.(uint64))
		if err == nil {
			err = h.keep(block)
		}
		if err != nil {
			return err
		}
		h.wanted.Delete(height)
	}
	return nil
}
