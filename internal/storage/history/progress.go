package history

import (
	"encoding/json"
	"errors"
	"slices"
	"sync"

	"tidewater.example/ferry/internal/storage/archive"
)

// progress is how far the scrubber has come, and for which archive.
type progress struct {
	// Location and Readers are the archive's. Formers are the Locations that may still be needed.
	Location, Readers string
	Formers           []string
	// Tended counts the spans that have been tended once since the archive came to its Location.
	Tended uint64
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
	h.progress.notes, h.progress.now, h.formers = h.notes, p, nil
	if h.archive == nil {
		return nil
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
	for _, location := range p.Formers {
		if former, err := h.archive.At(location); err == nil {
			h.formers = append(h.formers, former)
		} else {
			h.logger.Warn("cannot read a former place of the archive", "former", location, "error", err)
		}
	}
	// A crash must not take the archive's place, nor the pins that were inherited. A full disk need not stop the start.
	if err := errors.Join(h.progress.change(func(saved *progress) { *saved = p }), h.notes.sync()); err != nil {
		h.logger.Warn("cannot record where the archive is", "error", err)
	}
	return nil
}

// Formers lists the places that the archive has left since the node started, or was leaving then.
func (h *History) Formers() []*archive.Archive { return h.formers }

func (h *History) isMoving() bool { return h.archive != nil && len(h.progress.get().Formers) > 0 }

// places lists the archive, and then the places from which it is moving.
func (h *History) places() []*archive.Archive {
	switch {
	case h.archive == nil:
		return nil
	case h.isMoving():
		return append([]*archive.Archive{h.archive}, h.formers...)
	}
	return []*archive.Archive{h.archive}
}

// finishMove forgets the former places once the archive has every block that the node lacks.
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
	h.logger.Info("the archive has moved, and this node needs its former place no more",
		"former", h.progress.get().Formers)
	return errors.Join(h.progress.change(func(p *progress) { p.Formers = nil }), h.notes.flush())
}
