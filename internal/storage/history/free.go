package history

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/wake"
)

// keptBlocks is how many the node has when the oldest span of them leaves. The rest stay though they are archived, for
// the readers that are only a little behind.
const keptBlocks = 3 * SpanBlocks

// free deletes the node's copy of archived blocks. That may be days after it checked them, so it first makes sure
// that the archive has them still. A span goes all at once, so that one reading does for it.
func (a *archiver) free(ctx context.Context) error {
	old := max(a.latest.Load().GetHeight()+SpanBlocks, keptBlocks) - keptBlocks
	height := min(a.archived.Load(), old/SpanBlocks) * SpanBlocks
	if height == 0 {
		return nil
	}
	if !a.gathered {
		// The node answers once its gap is covered, and other nodes may then rely on it.
		if err := a.keepNeeded(ctx, a.archived.Load()*SpanBlocks); err != nil {
			return err
		}
		a.gathered = true
	}
	if a.keepsAll() {
		return errors.Join(a.coverForgotten(), a.coverDropped(ctx, height))
	}
	freeable, err := a.cover(height)
	if err != nil || freeable <= a.forgotten {
		return err
	}
	return a.forget(ctx, freeable)
}

// confirmCovered confirms the spans that wait for their file to fill. A node that comes back empty does not fetch
// them, so replacing the nodes in turn would delete them as surely. One that fails waits behind all the others.
func (a *archiver) confirmCovered(ctx context.Context) error {
	if a.keepsAll() {
		return nil
	}
	for a.confirmed = max(a.confirmed, a.forgotten/SpanBlocks); ; {
		span := a.confirmed
		switch {
		case lastOf(span) <= min(a.covered.Load(), a.archived.Load()*SpanBlocks):
			a.confirmed++
		case len(a.unconfirmed) > 0:
			span, a.unconfirmed = a.unconfirmed[0], a.unconfirmed[1:]
		default:
			return nil
		}
		if !a.holdsWhole(span) {
			continue
		}
		if err := a.confirm(ctx, span, lastOf(span)); err != nil {
			a.unconfirmed = append(a.unconfirmed, span)
			return spanError(span, err)
		}
	}
}

func (a *archiver) forget(ctx context.Context, freeable uint64) error {
	for span := spanOf(a.forgotten + 1); span <= spanOf(freeable); span++ {
		if err := a.confirm(ctx, span, freeable); err != nil {
			a.lostFrom.Store(firstOf(span))
			return spanError(span, err)
		}
	}
	a.lostFrom.Store(0)
	if err := a.keepNeeded(ctx, freeable); err != nil {
		return err
	}
	if err := a.local.Forget(freeable); err != nil {
		return err
	}
	a.forgotten = freeable
	return nil
}

// keepsAll reports whether any of the node's siblings could destroy the archive's copy.
func (h *History) keepsAll() bool { return len(h.links) > 0 && !h.config.Versioned }

// cover is Local.Cover, and outlasts a restart. A node that has answered without some blocks need then wait for
// no sibling and no archive to do so again.
func (h *History) cover(height uint64) (freeable uint64, err error) {
	if height > h.covered.Load() {
		if err := h.pins.set(key(coveredKind, nil, 0), number(height)); err != nil {
			return 0, err
		}
		defer wake.Raise(h.coveredMore)
		defer h.covered.Store(height)
	}
	return h.local.Cover(height)
}

func (h *History) resumeCover() error {
	stored, err := h.pins.get(key(coveredKind, nil, 0))
	if stored == nil {
		return err
	}
	h.covered.Store(binary.BigEndian.Uint64(stored))
	_, err = h.local.Cover(h.covered.Load())
	return err
}

// coverDropped takes the place of freeing on a node that keeps all. It answers only once it has every block that its
// siblings have. The rest is left to refill.
func (a *archiver) coverDropped(ctx context.Context, height uint64) error {
	spans := height / SpanBlocks
	a.accounted = max(a.accounted, a.covered.Load()/SpanBlocks)
	for a.accounted < spans && a.holdsWhole(a.accounted) {
		a.accounted++
	}
	if a.accounted >= spans {
		return nil
	}
	if !a.isDropped(ctx, a.accounted) {
		return errWait
	}
	// Nodes let go of their oldest blocks first.
	next := a.accounted + 1
	next += uint64(sort.Search(int(spans-next), func(i int) bool { return !a.isDropped(ctx, next+uint64(i)) }))
	if _, err := a.cover(next * SpanBlocks); err != nil {
		return err
	}
	return a.coverDropped(ctx, height)
}

// isDropped reports whether a sound sibling lacks a span, or all that may ever run do, and none is known to have it.
func (a *archiver) isDropped(ctx context.Context, span uint64) bool {
	holding, lacking := a.countHolders(ctx, span)
	return holding < a.witnesses() && lacking >= a.witnesses() || holding == 0 && a.mayBeAllThatRun(lacking)
}

// confirm succeeds once the archive has every block of a span that the node is about to delete.
func (a *archiver) confirm(ctx context.Context, span, freeable uint64) error {
	if !a.holds(firstOf(span)) && !a.holds(min(lastOf(span), freeable)) {
		return nil
	}
	manifest, err := a.pins.pinned(span)
	if err != nil {
		return err
	}
	// A span may end in a file that stays. All of it is read before any goes, while it could still be stored afresh.
	from, to := a.forgotten+1, freeable
	if from <= firstOf(span) {
		to = lastOf(span)
	}
	lost, err := a.archive.Lost(ctx, manifest, from, to)
	if err == nil && len(manifest.Note) == 0 {
		lost, err = a.withMendedHoles(ctx, span, manifest, lost)
	}
	switch {
	case err != nil:
		return err
	case !slices.ContainsFunc(lost, a.holds):
		return a.publishPin(ctx, span)
	case a.holdsWhole(span):
		return a.store(ctx, span)
	}
	if a.repin(ctx, span, manifest) == nil {
		return errWait // The new copy is confirmed in its turn.
	}
	return fmt.Errorf("the archive has lost block %d, so restore its objects: %w", lost[0], archive.ErrMissing)
}

// withMendedHoles adds to a span's lost blocks its holes that the node can read by now. The store keeps the file of
// any block that fails this read.
func (h *History) withMendedHoles(
	ctx context.Context, span uint64, m archive.Manifest, lost []uint64,
) ([]uint64, error) {
	for height := firstOf(span); height <= lastOf(span); height++ {
		if _, err := h.local.Block(height); err != nil {
			continue
		}
		if _, err := h.archive.Block(ctx, m, height); errors.Is(err, archive.ErrHole) {
			lost = append(lost, height)
		} else if err != nil && !archive.IsLoss(err) {
			return nil, err
		}
	}
	return lost, nil
}

// holds counts a block that cannot be read, so that a failing disk is never taken for a gap.
func (h *History) holds(height uint64) bool {
	_, err := h.local.Block(height)
	return !errors.Is(err, store.ErrNoBlock)
}

func (h *History) holdsWhole(span uint64) bool {
	if disk, can := h.local.(refillable); can {
		return disk.Lacking(firstOf(span)) > lastOf(span)
	}
	return h.holds(firstOf(span)) && h.holds(lastOf(span))
}
