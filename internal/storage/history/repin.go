package history

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/wake"
)

var (
	errHeirLost  = fmt.Errorf("the block after them is lost, so %w", archive.ErrMissing)
	errUnchained = fmt.Errorf("its blocks do not commit to each other, so %w", archive.ErrMissing)
)

// repin takes another copy of a span in place of a lost one: the one that the siblings vouch for, or else one that the
// blocks around it prove. It fails with a loss if there is none, and otherwise if it cannot tell yet.
// See journal/bug-replaced-nodes-forget-a-rewritten-span.md.
func (h *History) repin(ctx context.Context, span uint64, lost archive.Manifest) error {
	if span < h.archived.Load() {
		manifest, err := h.vouched(ctx, span, false)
		if err == nil && !h.archive.SameParts(manifest, lost) && h.pinIfWhole(ctx, span, manifest) == nil {
			return nil
		}
	}
	return h.searches.run(ctx, span, func(ctx context.Context) (uint64, error) {
		if pin, err := h.pins.pinned(span); err == nil && !h.archive.SameParts(pin, lost) {
			return span, nil // An earlier search has found one.
		}
		return h.repinFromAfter(ctx, span, lost)
	})
}

// pinIfWhole keeps the node's pin otherwise: the other may be of an earlier copy that is lost for good, and this node's
// the only one that can be restored.
func (h *History) pinIfWhole(ctx context.Context, span uint64, manifest archive.Manifest) error {
	if err := h.confirmWhole(ctx, span, manifest); err != nil {
		return err
	}
	defer wake.Raise(h.published) // The indexer may wait for this pin.
	return h.pins.pin(span, manifest)
}

func (h *History) confirmWhole(ctx context.Context, span uint64, manifest archive.Manifest) error {
	missing, err := h.archive.Lost(ctx, manifest.Allowing(math.MaxUint32), firstOf(span), lastOf(span))
	if len(missing) > 0 {
		return archive.ErrMissing
	}
	return err
}

// repinFromAfter is a search. Spans that were lost together prove each other, so it goes on to the last of them and
// works back. It returns the span at which it stopped.
func (h *History) repinFromAfter(ctx context.Context, first uint64, lost archive.Manifest) (uint64, error) {
	try := func(span uint64) error {
		if span == first {
			return h.repinProved(ctx, span, lost)
		}
		pin, _ := h.pins.pinned(span) // Without one, no copy is left out.
		if _, err := h.heirOf(ctx, span-1); !errors.Is(err, errHeirLost) {
			return err // Another search may have come this way.
		}
		return h.repinProved(ctx, span, pin)
	}
	span, err := first, try(first)
	for errors.Is(err, errHeirLost) {
		span++
		err = try(span)
	}
	for err == nil && span > first {
		span--
		err = try(span)
	}
	return span, err
}

// repinProved pins the first copy of a span that the blocks around it prove.
func (h *History) repinProved(ctx context.Context, span uint64, lost archive.Manifest) error {
	failure := archive.ErrMissing
	for manifest, err := range h.everyCopy(ctx, span, lost) {
		if err != nil {
			return err
		}
		if span >= h.archived.Load() {
			return errUnchecked
		}
		heir, err := h.heirOf(ctx, span)
		if err != nil {
			return err
		}
		if manifest.Note, err = h.proveBefore(ctx, manifest, heir); err == nil {
			err = h.pinIfWhole(ctx, span, manifest)
		}
		if err == nil {
			return h.pins.flush()
		} else if !isUntrue(err) {
			failure = err
		}
	}
	return failure
}

// everyCopy yields once each copy of a span that is not yet known, whoever wrote it. The siblings' pins come last,
// since one that hangs holds up the end.
func (h *History) everyCopy(
	ctx context.Context, span uint64, known ...archive.Manifest,
) iter.Seq2[archive.Manifest, error] {
	return func(yield func(archive.Manifest, error) bool) {
		offer := func(manifest archive.Manifest) bool {
			if h.isAmong(manifest, known) || !h.archive.HasKey(manifest) {
				return true
			}
			known = append(known, manifest)
			return yield(manifest, nil)
		}
		if pin, err := h.pins.pinned(span); err == nil && !offer(pin) {
			return
		}
		for manifest, err := range h.archive.AnyonesManifests(ctx, firstOf(span), lastOf(span)) {
			if err == nil && !offer(manifest) {
				return
			} else if err != nil && !archive.IsLoss(err) {
				yield(manifest, err)
				return
			}
		}
		h.siblingsPins(ctx, span)(offer)
	}
}

// heirOf returns the block after a span, from the node's disk or by its pin.
func (h *History) heirOf(ctx context.Context, span uint64) (*ledgerv1.Block, error) {
	heir, err := h.local.Block(firstOf(span + 1))
	if !lacks(err) {
		return heir, err
	} else if span+1 >= h.archived.Load() {
		return nil, errNoHeir
	}
	pin, err := h.pins.pinned(span + 1)
	if err == nil {
		heir, err = h.blockIn(ctx, pin, firstOf(span+1))
	}
	if archive.IsLoss(err) || errors.Is(err, errUnpinned) {
		return nil, errHeirLost
	}
	return heir, err
}

// proveBefore checks a copy that anybody may have written, given the true block after it. It returns the manifest's
// note, which no block commits to.
//
// A block's statements commit to those of the block before, and only together with them to its own time and events. So
// the heir proves everything but the attestations, and the time and events of the first block.
func (h *History) proveBefore(
	ctx context.Context, manifest archive.Manifest, heir *ledgerv1.Block,
) (note []byte, err error) {
	span, first := spanOf(manifest.First), heir
	for height := lastOf(span); height >= firstOf(span) && h.isChained(first); height-- {
		block, err := h.unpinnedBlock(ctx, manifest, height)
		if err == nil {
			err = h.follows(block, first)
		}
		if err != nil {
			return nil, err
		}
		first = block
	}
	if !h.isChained(first) {
		return nil, errUnchained
	}
	var previous *ledgerv1.Block
	if span > 0 {
		if previous, err = h.ownProof(lastOf(span - 1)); lacks(err) {
			previous, err = h.anyBlockBefore(ctx, first)
		}
		if err != nil {
			return nil, err
		}
	}
	return h.proveAfter(ctx, previous, span, manifest)
}
