package history

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/kv"
)

// opine makes the page of a whole span that the state has not entered, and offers its digest to the engine. It goes
// from the last block to the first, since each may prove the one before.
//
// A hole is entered for good. So a block that the archive has lost is none, since its object may be restored.
func (s *search) opine() error {
	lines := make([]catalog.Line, catalog.SpanBlocks)
	for i := range slices.Backward(lines) {
		height := catalog.FirstOf(s.span) + uint64(i)
		block, err := s.local.Block(height)
		damaged := errors.Is(err, store.ErrCorrupt)
		if err != nil {
			block, err = s.findBy(height, s.proofOf(height))
		}
		if errors.Is(err, archive.ErrHole) || damaged && archive.IsLoss(err) {
			continue
		}
		if err != nil {
			return blockError(height, err)
		}
		lines[i] = catalog.LineOf(block)
		for t := range lines[i].Topics {
			topic := &lines[i].Topics[t] // Its names must not keep the block in memory.
			topic.Service, topic.Peer = strings.Clone(topic.Service), strings.Clone(topic.Peer)
		}
	}
	page := &catalog.Page{Span: s.span}
	for _, line := range lines {
		page.Add(line)
	}
	digest := page.Digest()
	known := s.page != nil && s.opinions.get(s.span) == digest
	if s.page = page; known {
		return nil
	}
	return errors.Join(s.savePage(page, digest), s.opinions.put(s.span, digest, digest[:]))
}

// checkNotes starts the scrubber afresh if the blocks were put back without the notes, whose opinions may then be of
// another history. Two histories differ from some block on, so the last opinion answers for all. It must therefore come
// before any is made again.
func (h *History) checkNotes() (err error) {
	h.checking.Lock()
	defer h.checking.Unlock()
	if h.checked.Load() {
		return nil
	}
	opinions := maps.Collect(h.opinions.all())
	stale := h.progress.get().Tended > catalog.SpanOf(h.latest.Load().GetHeight())
	if len(opinions) > 0 {
		span := slices.Max(slices.Collect(maps.Keys(opinions)))
		l, err := h.listingOf(span)
		if err != nil {
			return err
		}
		own, _ := h.disk.Block(catalog.LastOf(span)) // One that is damaged or has left the node shows nothing.
		stale = stale || !h.isComplete(span) ||
			own != nil && (l.page == nil || matches(own, l.page.Leaves[catalog.SpanBlocks-1]) != nil)
	}
	if stale {
		// In this order, a crash leaves the last opinion for the next start to check.
		err = h.progress.change(func(p *progress) { p.Tended = 0 })
		for _, span := range slices.Sorted(maps.Keys(opinions)) {
			err = errors.Join(err, h.notes.db.Delete(key(pageKind, nil, span), pebble.NoSync),
				h.opinions.remove(span, opinions[span]))
			h.pages[span%cachedSpans].Store(nil)
		}
	}
	h.checked.Store(err == nil)
	return err
}

// Opinions returns some of the node's opinions on old spans, drawn anew each time, for a block that it proposes.
func (h *History) Opinions() (opinions []catalog.Opinion) {
	if !h.checked.Load() {
		return nil
	}
	for span, digest := range h.opinions.all() {
		opinions = append(opinions, catalog.Opinion{Span: span, Digest: digest})
		if len(opinions) == catalog.MostOpinions {
			break
		}
	}
	return opinions
}

// dropEntered drops the opinions on spans that the state has entered. Those can now be archived.
func (h *History) dropEntered() error {
	for {
		opinions := h.Opinions()
		if len(opinions) == 0 || !h.hasCatalog() {
			return nil
		}
		err := h.disk.View(func(state kv.Reader) {
			opinions = slices.DeleteFunc(opinions, func(o catalog.Opinion) bool {
				_, entered := catalog.EntryOf(state, o.Span)
				return !entered
			})
		})
		if err != nil || len(opinions) == 0 {
			return err
		}
		for _, o := range opinions {
			if err := errors.Join(h.markDue(o.Span, nil), h.opinions.remove(o.Span, o.Digest)); err != nil {
				return err
			}
		}
	}
}
