package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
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
	if len(a.links) > 0 && !a.config.Versioned {
		return a.coverDropped(ctx, height)
	}
	freeable, err := a.local.Cover(height)
	if err != nil || freeable <= a.forgotten {
		return err
	}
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

// coverDropped takes the place of freeing where any node could destroy the archive's copy. The node deletes nothing,
// and fetches every block that it lacks, but for those up to a height that its siblings have let go of too.
func (a *archiver) coverDropped(ctx context.Context, height uint64) error {
	spans := height / SpanBlocks
	for a.accounted < spans && a.holdsWhole(a.accounted) {
		a.accounted++
	}
	if a.accounted == spans {
		return nil
	}
	if !a.isDropped(ctx, a.accounted) {
		return errWait
	}
	// Nodes let go of their oldest blocks first.
	next := a.accounted + 1
	next += uint64(sort.Search(int(spans-next), func(i int) bool { return !a.isDropped(ctx, next+uint64(i)) }))
	if _, err := a.local.Cover(next * SpanBlocks); err != nil {
		return err
	}
	a.accounted = next
	return a.coverDropped(ctx, height)
}

// isDropped reports whether a sound sibling lacks a span, and none is known to have it.
func (a *archiver) isDropped(ctx context.Context, span uint64) bool {
	holding, lacking := a.countHolders(ctx, span)
	return holding < a.witnesses() && lacking >= a.witnesses()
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
	switch {
	case err != nil:
		return err
	case !slices.ContainsFunc(lost, a.holds):
		return a.archive.Publish(ctx, manifest)
	case a.holdsWhole(span):
		return a.store(ctx, span)
	}
	if a.repin(ctx, span, manifest) {
		return errWait // The new copy is confirmed in its turn.
	}
	return fmt.Errorf("the archive has lost block %d, so restore its objects: %w", lost[0], archive.ErrMissing)
}

// holds counts a block that cannot be read, so that a failing disk is never taken for a gap.
func (h *History) holds(height uint64) bool {
	_, err := h.local.Block(height)
	return !errors.Is(err, store.ErrNoBlock)
}

func (h *History) holdsWhole(span uint64) bool {
	return h.holds(firstOf(span)) && h.holds(lastOf(span))
}
