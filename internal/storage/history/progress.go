package history

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
)

// progress is how far the scrubber has come, and for which archive.
type progress struct {
	// Location and Readers are the archive's. Formers are the Locations that may still be needed.
	Location, Readers string
	Formers           []string
	// Tended counts the spans that have been tended once since the archive came to its Location.
	Tended uint64
	// Unset says that the node has since run with no archive, and tended spans without it.
	Unset bool
	// Unshared counts the first spans, which may lack a manifest for the Readers.
	Unshared uint64
	// Patrol is the span at which the patrol goes on.
	Patrol uint64
}

// savedProgress is safe for concurrent use.
type savedProgress struct {
	notes table
	mu    sync.Mutex
	now   progress
}

func (p *savedProgress) get() progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.now
}

func (p *savedProgress) change(edit func(*progress)) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit(&p.now)
	encoded, err := json.Marshal(p.now)
	if err != nil {
		return err
	}
	return p.notes.set(key(progressKind, nil, 0), encoded)
}

func (h *History) resumeProgress() error {
	var p progress
	for _, kind := range []byte{oldProgressKind, progressKind} {
		stored, err := h.notes.get(key(kind, nil, 0))
		if stored != nil {
			err = json.Unmarshal(stored, &p)
		}
		if err != nil {
			return err
		}
	}
	h.progress.notes, h.progress.now = h.notes, p
	if h.archive == nil && p.Location != "" {
		return h.progress.change(func(p *progress) { p.Unset = true })
	} else if h.archive == nil {
		return nil
	}
	if p.Unset {
		p.Unset, p.Tended, p.Unshared = false, 0, 0
	}
	if location := h.archive.Location; p.Location != location {
		p.Formers = slices.DeleteFunc(append(p.Formers, p.Location), func(former string) bool {
			return former == "" || former == location
		})
		p.Location, p.Tended, p.Unshared = location, 0, 0
	}
	if readers := h.archive.Readers(); p.Readers != readers {
		p.Readers, p.Unshared = readers, p.Tended
	}
	var formers []*archive.Archive
	for _, location := range p.Formers {
		if former, err := h.archive.At(location); err == nil {
			formers = append(formers, former)
		} else {
			h.logger.Warn("cannot read a former place of the archive", "former", location, "error", err)
		}
	}
	h.formers.Set(formers)
	// A crash must not take the archive's place, nor the pins that were inherited. A full disk need not stop the start.
	if err := errors.Join(h.progress.change(func(saved *progress) { *saved = p }), h.notes.sync()); err != nil {
		h.logger.Warn("cannot record where the archive is", "error", err)
	}
	return nil
}

// Formers lists the places that the archive has left since the node started, or was leaving then.
func (h *History) Formers() []*archive.Archive { return h.formers.Get() }

func (h *History) isMoving() bool { return h.archive != nil && len(h.progress.get().Formers) > 0 }

// places lists the archive, and then the places from which it is moving, and the other nodes' stores.
func (h *History) places() []*archive.Archive {
	switch {
	case h.archive == nil:
		return nil
	case h.isMoving():
		return slices.Concat([]*archive.Archive{h.archive}, h.formers.Get(), h.archive.Others())
	}
	return append([]*archive.Archive{h.archive}, h.archive.Others()...)
}

// learnFormer reports whether a sound sibling has named another place that has a span. A new disk knows only the
// present one.
func (h *History) learnFormer(ctx context.Context, span uint64) bool {
	listed, err := h.listingOf(span)
	if err != nil || !listed.entered {
		return false
	}
	naming := map[string][]string{}
	for answer, from := range h.askSpan(ctx, span) {
		for _, location := range append(answer.GetFormerPlaces(), answer.GetArchivedIn()) {
			known := location == "" || location == h.archive.Location ||
				slices.Contains(h.progress.get().Formers, location)
			if known || slices.Contains(naming[location], from) {
				continue
			}
			naming[location] = append(naming[location], from)
			if h.config.Vouch(ctx, naming[location]) && h.adoptFormer(ctx, location, span, listed.entry) {
				return true
			}
		}
	}
	return false
}

// adoptFormer refuses a place that does not show the span, since a directory may have another path on each machine.
func (h *History) adoptFormer(ctx context.Context, location string, span uint64, entry catalog.Entry) bool {
	former, err := h.archive.At(location)
	if err != nil {
		return false
	}
	if listed, err := former.Span(span, entry.Key).List(ctx, true); err != nil || listed.IsEmpty() {
		return false
	}
	h.logger.Info("the other nodes have old blocks at a former place of the archive", "former", location)
	return errors.Join(h.progress.change(func(p *progress) {
		if !slices.Contains(p.Formers, location) {
			p.Formers = append(slices.Clip(p.Formers), location)
			h.formers.Set(append(slices.Clip(h.formers.Get()), former))
		}
	}), h.notes.flush()) == nil
}

// finishMove forgets the former places once the archive has every block that the node lacks, and is enough for
// a restore.
func (h *History) finishMove() error {
	if !h.isMoving() || h.isComplete(h.progress.get().Tended) {
		return nil
	}
	// An opinion becomes due before it is dropped, so in this order no span is missed.
	for span := range h.opinions.all() {
		if h.isDropped(span) {
			return nil
		}
	}
	for range h.due.all() {
		return nil
	}
	if h.config.Arrived != nil && !h.config.Arrived() {
		return errWait
	}
	h.logger.Info("the archive has moved, and this node needs its former place no more",
		"former", h.progress.get().Formers)
	return errors.Join(h.progress.change(func(p *progress) { p.Formers = nil }), h.notes.flush())
}
