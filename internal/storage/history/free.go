package history

import (
	"context"
	"errors"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/transport/wake"
)

// keptBlocks is how many the node has when the oldest span of them leaves. The rest stay though they are archived, for
// the readers that are only a little behind.
const keptBlocks = 3 * catalog.SpanBlocks

var (
	errUnprobed     = errors.New("the node has yet to see the archive keep a version")
	errOnlyArchived = errors.New("this node lacks them, though any node could overwrite the archive's copy")
)

// free deletes the node's copy of archived blocks. That may be days after it wrote them, so it first makes sure
// that the archive has them still, and would keep them.
func (h *History) free(ctx context.Context) error {
	old := (max(h.latest.Load().GetHeight()+catalog.SpanBlocks, keptBlocks) - keptBlocks) / catalog.SpanBlocks
	if old == 0 || h.keepsAll() || !h.hasCatalog() {
		return nil
	}
	spans := min(old, h.progress.get().Tended, catalog.SpanOf(h.disk.Lacking(h.covered.Load()+1)))
	if spans == 0 || *h.unsafe.Load() != nil {
		return errWait
	}
	freeable, err := h.disk.Cover(spans * catalog.SpanBlocks)
	if err == nil && freeable >= h.disk.First() {
		err = h.forget(ctx, freeable)
	}
	if err == nil && spans < old {
		return errWait
	}
	return err
}

func (h *History) forget(ctx context.Context, last uint64) error {
	for span := catalog.SpanOf(h.disk.First()); span <= catalog.SpanOf(last); span++ {
		if !h.holdsAny(span, last) {
			continue
		}
		s := h.search(ctx, span)
		if s.unlisted != nil {
			return spanError(span, s.unlisted)
		} else if !s.entered {
			return errWait
		}
		// A block that is lost keeps no other on the node. The store keeps the file in which it is damaged.
		if err := s.stock(); archive.IsLoss(err) {
			h.suspect(span)
		} else if err != nil {
			return spanError(span, err)
		}
	}
	if err := h.probeBucket(ctx); err != nil {
		wake.Raise(h.doubtsBucket)
		return err
	}
	if err := h.keepNeeded(ctx, last); err != nil {
		return err
	}
	if err := h.Cover(last); err != nil {
		return err
	}
	return h.disk.Forget(last)
}

// holdsAny reports whether the disk has a block of a span, up to a height, if only damaged.
func (h *History) holdsAny(span, last uint64) bool {
	for height := catalog.FirstOf(span); height <= min(catalog.LastOf(span), last); height++ {
		if h.disk.Lacking(height) != height {
			return true
		}
	}
	return false
}

// firstDoubt is why a node that starts may not let go of blocks. That leaves the archive's copy as the only one, so it
// always takes the operator's word. A lone node needs no probe, since no other can destroy what it has written.
func (c Config) firstDoubt() error {
	switch {
	case !c.Versioned:
		return archive.ErrDestructible
	case len(c.Siblings.Get()) == 0:
		return nil
	}
	return errUnprobed
}

// keepsAll reports whether the archive is not said to keep versions, or a sibling could destroy them.
func (h *History) keepsAll() bool { return errors.Is(*h.unsafe.Load(), archive.ErrDestructible) }

// probeBucket returns why the node may not let go of blocks now, if so.
func (h *History) probeBucket(ctx context.Context) error {
	before := h.unsafe.Load()
	why := h.config.firstDoubt()
	if errors.Is(why, errUnprobed) {
		why = h.archive.KeepsVersions(ctx)
		h.unsafe.CompareAndSwap(before, &why) // The node may be alone by now.
	}
	return why
}

// watchBucket probes the archive for as long as that is in doubt. If it is unsafe, the node takes its blocks back.
func (h *History) watchBucket(ctx context.Context) error {
	retry := wake.Backoff{First: retryAfter, Most: longestRetry}
	for ctx.Err() == nil {
		why := h.probeBucket(ctx)
		if why == nil {
			select {
			case <-h.doubtsBucket:
				retry.Reset()
			case <-ctx.Done():
			}
			continue
		}
		if h.config.Versioned && ctx.Err() == nil {
			h.logger.Warn("this node keeps every block, though `archive_versioned` is set", "reason", why)
		}
		if err := h.markDropped(); err != nil {
			return err
		}
		if h.keepsAll() {
			wake.Sleep(ctx, patrolPause)
		} else {
			retry.Wait(ctx)
		}
	}
	return nil
}

// markDropped has a node that must keep every block take back those that it lacks.
func (h *History) markDropped() error {
	for height := h.disk.Lacking(1); h.keepsAll() && height <= h.covered.Load(); {
		span := catalog.SpanOf(height)
		if was := h.due.get(span); was == nil || was.cause == nil {
			if err := h.markDue(span, errOnlyArchived); err != nil {
				return err
			}
		}
		height = h.disk.Lacking(catalog.LastOf(span) + 1)
	}
	return nil
}
