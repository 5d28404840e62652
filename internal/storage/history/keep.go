package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	historyv1 "tidewater.example/ferry/api/ferry/history/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

var (
	errFetching = errors.New("is being fetched")
	// ErrProofLost means that the last search for a block's proof found no sound copy anywhere.
	ErrProofLost = errors.New("is lost")
)

// Keep returns the proof of a block that Config.Needed names: its statements and attestation. It never waits. If
// the node lacks the proof it fails, and has it fetched for a later call.
func (h *History) Keep(height uint64) (*ledgerv1.Block, error) {
	block, err := h.ownProof(height)
	if h.archive != nil && errors.Is(err, store.ErrNoBlock) || errors.Is(err, store.ErrCorrupt) {
		h.want(height)
		if _, lost := h.unfound.Load(height); lost {
			return nil, fmt.Errorf("the proof of block %d %w", height, ErrProofLost)
		}
		return nil, fmt.Errorf("the proof of block %d %w", height, errFetching)
	}
	return block, err
}

func (h *History) ownProof(height uint64) (*ledgerv1.Block, error) {
	block, absent := h.local.Block(height)
	if !lacks(absent) {
		return block, absent
	}
	encoded, err := h.notes.get(key(keptKind, nil, height))
	if encoded == nil {
		return nil, cmp.Or(err, absent)
	}
	block = new(ledgerv1.Block)
	return block, proto.Unmarshal(encoded, block)
}

// lacks reports whether the error of a local read says that the node has no sound copy.
func lacks(err error) bool {
	return errors.Is(err, store.ErrNoBlock) || errors.Is(err, store.ErrCorrupt)
}

func proofOf(block *ledgerv1.Block) *ledgerv1.Block {
	return &ledgerv1.Block{
		Height: block.GetHeight(), Statements: block.GetStatements(), Attestation: block.GetAttestation(),
	}
}

func (h *History) keep(block *ledgerv1.Block) error {
	encoded, err := proto.Marshal(proofOf(block))
	if err != nil {
		return err
	}
	return h.notes.set(key(keptKind, nil, block.GetHeight()), encoded)
}

// keepNeeded keeps the proofs that the ledger needs of the blocks up to a height, and deletes those that it no
// longer needs. They and all pins are on the disk when it returns, but for proofs that no sibling gives now.
func (h *History) keepNeeded(ctx context.Context, upTo uint64) error {
	h.keeping.Lock()
	defer h.keeping.Unlock()
	needed, errNeeded := h.config.Needed()
	kept, errKept := h.notes.numbers(keptKind)
	if err := errors.Join(errNeeded, errKept); err != nil {
		return err
	}
	// A rotation comes before the blocks that it is needed to verify.
	slices.Sort(needed)
	h.wanted.Clear()
	siblingsAnswer := true
	for _, height := range slices.Compact(needed) {
		if kept[height] || height > upTo {
			delete(kept, height)
			continue
		}
		block, err := h.local.Block(height)
		if lacks(err) {
			siblingsAnswer = siblingsAnswer && h.keepVouched(ctx, height) == nil
			if !siblingsAnswer {
				h.want(height)
			}
			continue
		}
		if err == nil {
			err = h.keep(block)
		}
		if err != nil {
			return err
		}
	}
	return h.notes.settle(keptKind, maps.Keys(kept))
}

// keepVouched keeps a proof whose statements enough siblings agree on.
func (h *History) keepVouched(ctx context.Context, height uint64) error {
	askProof := func(ctx context.Context, s sibling) (*historyv1.ProofResponse, error) {
		return s.Proof(ctx, &historyv1.ProofRequest{Height: height})
	}
	same := map[route.Hash][]string{}
	for answer, from := range askSiblings(ctx, h, askProof) {
		block := answer.GetBlock()
		if block.GetHeight() != height || h.verify(block) != nil {
			continue
		}
		commitment := event.CommitmentOf(block)
		same[commitment] = append(same[commitment], from)
		if h.config.Vouch(ctx, same[commitment]) {
			return h.keep(block)
		}
	}
	return fmt.Errorf("too few other nodes have the proof of block %d", height)
}

func (h *History) want(height uint64) {
	h.wanted.Store(height, true)
	wake.Raise(h.wantedMore)
}

// fetchWanted keeps the proofs that the node lacks, from its siblings or else from the archive.
func (h *History) fetchWanted(ctx context.Context) (failure error) {
	for wanted := range h.wanted.Range {
		height := wanted.(uint64)
		if h.keepVouched(ctx, height) != nil {
			block, err := h.search(ctx, catalog.SpanOf(height)).find(height)
			if err == nil {
				err = h.keep(block)
			} else if archive.IsLoss(err) || errors.Is(err, errUnproved) {
				h.unfound.Store(height, true)
			}
			if err != nil {
				failure = err
				continue
			}
		}
		h.wanted.Delete(height)
	}
	return cmp.Or(failure, h.notes.flush())
}
