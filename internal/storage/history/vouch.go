package history

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// mostCopiedBlockBytes is the heaviest block that nodes can copy from each other.
const mostCopiedBlockBytes = 512 << 20

var errUnchecked = errors.New("earlier blocks are yet to be checked")

// siblingPin is a manifest that a sibling says it has pinned.
type siblingPin struct {
	archive.Manifest
	from string
}

// vouched returns a true manifest of a span without the node's own blocks. Any one node can write what it likes to
// the archive, so enough siblings must have pinned the same. If they have pinned different copies, and the caller
// may wait for the archive, the copies are read and compared. See journal/archive-trust.md.
func (h *History) vouched(ctx context.Context, span uint64, mayRead bool) (none archive.Manifest, err error) {
	var pins []siblingPin
	answered, unarchived := 0, 0
	for answer, from := range h.askSpan(ctx, span) {
		answered++
		pin, err := archive.DecodeManifest(answer.GetManifest(), firstOf(span), lastOf(span))
		if err == nil {
			pins = append(pins, siblingPin{pin, from})
		} else if answer.GetHeld() {
			unarchived++
		}
		if err == nil && h.isAgreed(pin, pins, true) {
			return pin, nil
		}
	}
	for _, pin := range pins {
		if h.isAgreed(pin.Manifest, pins, false) {
			pin.Note = nil // The indexer reads the blocks instead.
			return pin.Manifest, nil
		}
	}
	switch {
	case mayRead && len(pins) >= h.witnesses():
		return h.agreeByContent(ctx, span, pins)
	case unarchived > 0:
		return none, errWait
	case mayRead && answered > len(h.links)-h.witnesses():
		return h.believeArchive(ctx, span)
	case mayRead && h.mayBeAllThatRun(answered):
		if manifest, proved := h.provedByChain(ctx, span); proved {
			return manifest, nil
		}
	}
	return none, fmt.Errorf("%d other nodes must vouch for them, and %d answered", h.witnesses(), answered)
}

// mayBeAllThatRun reports whether a ledger with spares could go on for good with this node and so many siblings, who
// are too few to vouch for anything.
func (h *History) mayBeAllThatRun(siblings int) bool {
	return siblings > 1 && siblings+1 >= h.witnesses()
}

// provedByChain is believeArchive while silent siblings may yet vouch. So no span is taken for lost, and none is
// believed whose blocks do not commit to each other.
func (h *History) provedByChain(ctx context.Context, span uint64) (archive.Manifest, bool) {
	manifest, err := h.believeArchive(ctx, span)
	if err != nil {
		return manifest, false
	}
	// The ledger's first block has none before it.
	second, err := h.unpinnedBlock(ctx, manifest, firstOf(span)+1)
	return manifest, err == nil && h.isChained(second)
}

// isAgreed reports whether enough pins have a manifest's parts, and if asked its note too.
func (h *History) isAgreed(manifest archive.Manifest, pins []siblingPin, withNote bool) bool {
	var same []string
	for _, pin := range pins {
		if h.archive.SameParts(manifest, pin.Manifest) && (!withNote || bytes.Equal(manifest.Note, pin.Note)) {
			same = append(same, pin.from)
		}
	}
	return h.areEnough(same)
}

func (h *History) agreeByContent(
	ctx context.Context, span uint64, pins []siblingPin,
) (none archive.Manifest, err error) {
	failures, same := errors.New("too few of the other nodes' copies are alike"), map[route.Hash]int{}
	for _, pin := range pins {
		digest := sha256.New()
		pin.Note, err = h.summarize(ctx, span, pin.Manifest, func(block *ledgerv1.Block) error {
			for _, field := range agreedFields(block) {
				digest.Write(codec.AppendUints(nil, uint64(len(field))))
				digest.Write(field)
			}
			return h.verify(block)
		})
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		content := route.Hash(digest.Sum(nil))
		same[content]++
		if same[content] >= h.witnesses() {
			return pin.Manifest, nil
		}
	}
	return none, failures
}

// believeArchive is for a span that no set of nodes can vouch for: the node is alone, or their pins are gone.
func (h *History) believeArchive(ctx context.Context, span uint64) (none archive.Manifest, err error) {
	copies, err := h.ancestors(ctx, span)
	if err != nil {
		return none, err
	}
	failure := archive.ErrMissing
	for _, manifest := range copies {
		if len(h.links) == 0 {
			return manifest, nil // Only this ledger's one node can have written it.
		}
		manifest.Note, failure = h.prove(ctx, span, manifest)
		if failure == nil {
			return manifest, nil
		}
	}
	return none, manifestError(span, failure)
}

func manifestError(span uint64, err error) error {
	return fmt.Errorf("the manifest of blocks %d to %d: %w", firstOf(span), lastOf(span), err)
}

// prove checks a span by its attestations, and that it continues the span before. It returns the manifest's note.
func (h *History) prove(ctx context.Context, span uint64, manifest archive.Manifest) (note []byte, err error) {
	var previous *ledgerv1.Block
	if span > h.archived.Load() {
		return nil, errUnchecked
	} else if span > 0 {
		if previous, err = h.blockBefore(ctx, span, manifest); err != nil {
			return nil, err
		}
	}
	return h.proveAfter(ctx, previous, span, manifest)
}

// proveAfter is prove, given the block before the span.
func (h *History) proveAfter(
	ctx context.Context, previous *ledgerv1.Block, span uint64, manifest archive.Manifest,
) (note []byte, err error) {
	return h.summarize(ctx, span, manifest, func(block *ledgerv1.Block) error {
		err := errors.Join(h.verify(block), h.follows(previous, block))
		if errors.Is(err, ErrProofLost) {
			return fmt.Errorf("%w, so %w", err, archive.ErrMissing)
		} else if err != nil {
			return err
		}
		previous = block
		if slices.ContainsFunc(block.GetStatements(), route.RotationTopic.Matches) {
			return h.keep(block) // The next block is verified by it.
		}
		return nil
	})
}

// blockBefore returns the block that a span's first must follow. If its own span is lost, a copy that nobody vouches
// for will do, since the later block commits to it.
func (h *History) blockBefore(ctx context.Context, span uint64, manifest archive.Manifest) (*ledgerv1.Block, error) {
	if _, err := h.pins.pinned(span - 1); !errors.Is(err, errUnpinned) || h.holds(lastOf(span-1)) {
		return h.provedBlock(ctx, lastOf(span-1))
	}
	first, err := h.unpinnedBlock(ctx, manifest, firstOf(span))
	if err != nil {
		return nil, err
	}
	return h.anyBlockBefore(ctx, first)
}

// anyBlockBefore returns the block that a span's first follows, from any copy of the span before.
func (h *History) anyBlockBefore(ctx context.Context, first *ledgerv1.Block) (*ledgerv1.Block, error) {
	height, failure := first.GetHeight()-1, fmt.Errorf("the block before them is lost, so %w", archive.ErrMissing)
	for earlier, err := range h.everyCopy(ctx, spanOf(height)) {
		var block *ledgerv1.Block
		if err == nil {
			block, err = h.unpinnedBlock(ctx, earlier, height)
		}
		if err == nil && h.config.Follows(block, first) == nil {
			return block, nil
		} else if err != nil && !archive.IsLoss(err) {
			failure = err
		}
	}
	return nil, failure
}

// summarize reads a span from the archive, shows each block to accept, and returns the note for its manifest.
func (h *History) summarize(
	ctx context.Context, span uint64, manifest archive.Manifest, accept func(*ledgerv1.Block) error,
) ([]byte, error) {
	whole := newSummary()
	for height := firstOf(span); height <= lastOf(span); height++ {
		block, err := h.unpinnedBlock(ctx, manifest, height)
		if err != nil {
			return nil, err
		}
		if err := errors.Join(accept(block), whole.add(block)); err != nil {
			return nil, err
		}
	}
	return whole.encode(), nil
}

// unpinnedBlock reads by a manifest that any node may have written.
func (h *History) unpinnedBlock(ctx context.Context, m archive.Manifest, height uint64) (*ledgerv1.Block, error) {
	return h.archive.Block(ctx, m.Allowing(mostCopiedBlockBytes), height)
}

func (h *History) follows(previous, block *ledgerv1.Block) error {
	if err := h.config.Follows(previous, block); err != nil {
		return fmt.Errorf("%w block %d than the ledger made: %w", errFalse, block.GetHeight(), err)
	}
	return nil
}

func (h *History) verify(block *ledgerv1.Block) error {
	if h.config.Verify == nil {
		return nil
	}
	err := h.config.Verify(block)
	if err == nil || errors.Is(err, errFetching) || errors.Is(err, ErrProofLost) {
		return err
	}
	return fmt.Errorf("%w attestation than the validators': %w", errFalse, err)
}

// agreedFields lists what all nodes have alike of a block. Each has an attestation and timings of its own.
func agreedFields(block *ledgerv1.Block) [][]byte {
	fields := [][]byte{
		codec.AppendUints(nil, uint64(block.GetTimeUnixMs()), uint64(len(block.GetStatements()))), block.GetSeed(),
	}
	for _, section := range ledger.Sections(block) {
		fields = append(fields, *section)
	}
	return append(fields, block.GetStatements()...)
}

func alike(a, b *ledgerv1.Block) bool {
	return slices.EqualFunc(agreedFields(a), agreedFields(b), bytes.Equal)
}
