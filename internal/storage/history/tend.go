package history

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// tending is a pass over the pinned spans, which starts again whenever the archive moves or the ledger's nodes change.
// It brings what the archive lacks from its former places, and leaves a manifest that the present nodes can open.
type tending struct {
	Location, Readers string
	Formers           []string
	// Spans counts those that are done.
	Spans uint64
}

func (h *History) resumeTending() error {
	t := &h.tending
	stored, err := h.index.get(key(tendingKind, nil, 0))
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
	h.moving.Store(len(t.Formers) > 0)
	return h.saveTending()
}

func (h *History) saveTending() error {
	encoded, err := json.Marshal(h.tending)
	if err != nil {
		return err
	}
	return h.index.set(key(tendingKind, nil, 0), encoded)
}

func (h *History) tend(ctx context.Context) error {
	t := &h.tending
	for t.Spans < h.archived.Load() {
		if err := h.tendSpan(ctx, t.Spans); err != nil {
			return spanError(t.Spans, err)
		}
		t.Spans++
		if err := h.saveTending(); err != nil {
			return err
		}
	}
	if len(t.Formers) > 0 {
		h.logger.Info("the archive has moved, and this node needs its former place no more", "former", t.Formers)
		t.Formers = nil
		h.moving.Store(false)
		return errors.Join(h.saveTending(), h.index.flush())
	}
	return nil
}

func (h *History) tendSpan(ctx context.Context, span uint64) error {
	manifest, err := h.index.pinned(span)
	if err != nil {
		return err
	}
	for _, location := range h.tending.Formers {
		if err := h.archive.Bring(ctx, manifest, location); err != nil {
			return fmt.Errorf("copy what is missing from %s: %w", location, err)
		}
	}
	return h.archive.Publish(ctx, manifest)
}
