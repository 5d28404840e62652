package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/transport/wake"
)

// longestRetry bounds the wait between attempts at spans that stay short of a copy, or at an archive in doubt.
const longestRetry = time.Minute

// A shortage is why a span must be tended again. Its cause is nil until that has been tried.
type shortage struct{ cause error }

func (h *History) markDue(span uint64, cause error) error {
	defer wake.Raise(h.dueMore)
	return h.due.put(span, &shortage{cause}, nil)
}

// suspect has a span tended soon, unless it is known to be short already.
func (h *History) suspect(span uint64) {
	if h.disk != nil && h.due.get(span) == nil {
		_ = h.markDue(span, nil) // The table logs its own failure, and the span is due until the node stops.
	}
}

// ExpectHole comes before the node stores a hole. The block is then sought until it is found, even after a crash.
func (h *History) ExpectHole(height uint64) error {
	return errors.Join(h.markDue(catalog.SpanOf(height), nil), h.notes.sync())
}

// tendAndNote tends a span, and leaves it due if it is still short of a copy. It fails only if it cannot note that.
func (h *History) tendAndNote(ctx context.Context, span uint64) error {
	was := h.due.get(span)
	cause := h.tend(ctx, span)
	if archive.IsLoss(cause) && h.isDropped(span) && h.learnFormer(ctx, span) {
		cause = h.tend(ctx, span)
	}
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case cause == nil:
		return h.due.remove(span, was)
	case was == nil || was.cause == nil:
		h.logger.Warn("some old blocks have too few copies", "reason", spanError(span, cause))
		return h.markDue(span, cause)
	}
	return h.due.put(span, &shortage{cause}, nil)
}

func spanError(span uint64, err error) error {
	return fmt.Errorf("blocks %d to %d: %w", catalog.FirstOf(span), catalog.LastOf(span), err)
}

// tendDue works off the spans that are due, for ever.
func (h *History) tendDue(ctx context.Context) error {
	retry := wake.Backoff{First: retryAfter, Most: longestRetry}
	for {
		due := maps.Collect(h.due.all())
		spans := slices.Sorted(maps.Keys(due))
		// An old span with no pin is proved by the next, and a disk is filled from its oldest block.
		for _, span := range slices.Backward(spans) {
			if errors.Is(due[span].cause, errUnproved) && h.isComplete(span) {
				if s := h.search(ctx, span); !s.entered && s.unlisted == nil {
					_ = s.opine() // A failure shows below.
				}
			}
		}
		for _, span := range spans {
			if h.isBeingCopied(span) {
				continue
			}
			if err := h.tendAndNote(ctx, span); err != nil {
				return err
			}
		}
		// The patrol may have mended the last of them.
		if err := h.finishMove(); err != nil {
			return err
		}
		var again <-chan time.Time
		if len(spans) > 0 {
			again = time.After(retry.Next())
			if err := h.notes.flush(); err != nil {
				return err
			}
		}
		select {
		case <-h.dueMore:
			retry.Reset()
			wake.Sleep(ctx, settleTime)
		case <-again:
		case <-ctx.Done():
			return nil
		}
	}
}

// isBeingCopied reports whether the node has yet to fetch some of a span from its siblings.
func (h *History) isBeingCopied(span uint64) bool {
	lacking := h.disk.Lacking(max(catalog.FirstOf(span), h.covered.Load()+1))
	return lacking <= catalog.LastOf(span) && lacking < h.latest.Load().GetHeight()
}

// Troubles lists what an admin must see to, if the history is to stay whole.
func (h *History) Troubles() (reports []*ledgerv1.TroubleReport) {
	add := func(kind ledgerv1.Trouble, format string, arguments ...any) {
		reports = append(reports, &ledgerv1.TroubleReport{Kind: kind, Detail: fmt.Sprintf(format, arguments...)})
	}
	for _, kind := range []ledgerv1.Trouble{ledgerv1.Trouble_TROUBLE_LOST_BLOCK, ledgerv1.Trouble_TROUBLE_FEW_COPIES} {
		count, first, why := 0, uint64(math.MaxUint64), error(nil)
		for span, short := range h.due.all() {
			if short.cause != nil && archive.IsLoss(short.cause) == (kind == ledgerv1.Trouble_TROUBLE_LOST_BLOCK) {
				if count++; span < first {
					first, why = span, short.cause
				}
			}
		}
		if count > 0 {
			add(kind, "%v (spans like this: %d)", spanError(first, why), count)
		}
	}
	if h.archive == nil {
		return reports
	} else if h.isMoving() && len(reports) == 0 {
		add(ledgerv1.Trouble_TROUBLE_FEW_COPIES, "the archive's move is not over, so keep its former place")
	}
	if why := *h.unsafe.Load(); h.config.Versioned && why != nil && !errors.Is(why, errUnprobed) {
		add(ledgerv1.Trouble_TROUBLE_UNVERSIONED_ARCHIVE, "it keeps every block despite `archive_versioned`: %v", why)
	}
	if !h.hasCatalog() {
		if pinned, _ := h.notes.count(pinKind); h.isComplete(pinned) { // The table logs its own failure.
			add(ledgerv1.Trouble_TROUBLE_WAITING_ARCHIVE, "it archives nothing after block %d until rules %d",
				pinned*catalog.SpanBlocks, catalog.Rules)
		}
	}
	return reports
}
