package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/transport/wake"
)

var errInDoubt = errors.New("the archive has several copies, and this node cannot tell yet which is whole")

// tending is a pass over the pinned spans, which starts again whenever the archive moves or the ledger's nodes change.
// It brings what the archive lacks from its former places, and leaves a manifest that the present nodes can open.
// It also pins a span that was lost, once that is back or has been written again.
type tending struct {
	Location, Readers string
	Formers           []string
	// Spans counts those that are done.
	Spans uint64

	// passed counts those that were tried, and lost are those of them that are whole in no place, or in doubt.
	passed uint64
	lost   []uint64
	// stalled says that the last copy got no answer. A former place may be gone, so the node's own blocks serve.
	stalled bool
}

func (h *History) resumeTending() error {
	t := &h.tending
	stored, err := h.pins.get(key(tendingKind, nil, 0))
	if stored != nil {
		err = json.Unmarshal(stored, t)
	}
	if err != nil {
		return err
	}
	location, readers := h.archive.Location, h.archive.Readers()
	if t.Location != location || t.Readers != readers {
		formers := slices.DeleteFunc(append(t.Formers, t.Location), func(former string) bool {
			return former == "" || former == location
		})
		*t = tending{Location: location, Readers: readers, Formers: formers}
	}
	t.passed, h.formers = t.Spans, t.Formers
	h.moving.Store(len(t.Formers) > 0)
	if err := h.saveTending(); err != nil {
		return err
	}
	// A crash must not take the archive's place, nor what the pins have inherited. A full disk need not stop the start.
	if err := h.pins.sync(); err != nil {
		h.logger.Warn("cannot record where the archive is", "error", err)
	}
	return nil
}

func (h *History) saveTending() error {
	encoded, err := json.Marshal(h.tending)
	if err != nil {
		return err
	}
	return h.pins.set(key(tendingKind, nil, 0), encoded)
}

// tend needs an archiver of its own. A span that is lost holds up no other, but the move is not over until it is back.
func (a *archiver) tend(ctx context.Context) error {
	t := &a.tending
	for ; t.passed < a.archived.Load(); t.passed++ {
		if err := a.tendSpan(ctx, t.passed); archive.IsLoss(err) {
			a.logger.Error("some blocks are whole neither in the archive nor in its former place: restore their "+
				"objects to either", "reason", spanError(t.passed, err))
			t.lost = append(t.lost, t.passed)
		} else if errors.Is(err, errInDoubt) {
			t.lost = append(t.lost, t.passed)
		} else if err != nil {
			return spanError(t.passed, err)
		}
		if len(t.lost) == 0 {
			t.Spans = t.passed + 1
			if err := a.saveTending(); err != nil {
				return err
			}
		}
	}
	a.moving.Store(false)
	for ; len(t.lost) > 0; t.lost = t.lost[1:] {
		a.unmovedFrom.Store(firstOf(slices.Min(t.lost)))
		span := t.lost[0]
		if err := a.tendSpan(ctx, span); err != nil {
			t.lost = append(t.lost[1:], span) // The next attempt starts with another.
			return spanError(span, err)
		}
	}
	a.unmovedFrom.Store(0)
	if len(t.Formers) == 0 {
		return nil
	}
	a.logger.Info("the archive has moved, and this node needs its former place no more", "former", t.Formers)
	t.Formers, t.Spans = nil, t.passed
	return errors.Join(a.saveTending(), a.pins.flush())
}

func (a *archiver) tendSpan(ctx context.Context, span uint64) error {
	manifest, err := a.pins.pinned(span)
	if errors.Is(err, errUnpinned) {
		if a.holdsWhole(span) {
			return a.store(ctx, span)
		}
		if manifest, err = a.vouched(ctx, span, true); err != nil {
			return err
		}
		err = a.pins.pin(span, manifest)
		wake.Raise(a.published)
	}
	if err == nil && len(a.tending.Formers) > 0 {
		if a.tending.stalled && a.holdsWhole(span) {
			return a.store(ctx, span)
		}
		err = a.archive.Bring(ctx, manifest, a.tending.Formers)
		a.tending.stalled = err != nil && !archive.IsLoss(err)
	} else if err == nil && !a.holdsWhole(span) {
		err = a.followRewrite(ctx, span, manifest)
	}
	switch {
	case err == nil:
		return a.publishPin(ctx, span)
	case !archive.IsLoss(err):
		return err
	case a.holdsWhole(span) && a.store(ctx, span) == nil:
		return nil
	}
	_ = a.repin(ctx, span, manifest) // A new copy is checked at the next attempt.
	return err
}

// followRewrite gives up a lost copy for one that another node has written. It cannot wait for a read to fail, since
// only the nodes of that time can open the new manifest, and they may all be replaced by then.
func (a *archiver) followRewrite(ctx context.Context, span uint64, pin archive.Manifest) error {
	copies, err := opened(a.archive.AnyonesManifests(ctx, firstOf(span), lastOf(span)))
	if !slices.ContainsFunc(copies, func(m archive.Manifest) bool { return !a.archive.SameParts(m, pin) }) {
		return err
	}
	if err = a.confirmWhole(ctx, span, pin); archive.IsLoss(err) {
		err = a.repin(ctx, span, pin)
	}
	if err != nil && !archive.IsLoss(err) {
		return fmt.Errorf("%w: %w", errInDoubt, err)
	}
	return nil
}
