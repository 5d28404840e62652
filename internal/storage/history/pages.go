package history

import (
	"context"
	"errors"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
)

var (
	errNoPage   = errors.New("neither a node nor the archive gives their page of the catalog")
	errUnlisted = errors.New("the catalog has no line for it")
)

// listing is what a node has of the catalog for one span.
type listing struct {
	entry   catalog.Entry
	entered bool
	// page is nil if the node lacks it. It matches the entry, or else is the node's own opinion.
	page *catalog.Page
}

type digestedPage struct {
	*catalog.Page
	digest route.Hash
}

// listingOf asks nobody.
func (h *History) listingOf(span uint64) (l listing, err error) {
	if h.disk == nil {
		return l, nil
	}
	if err := h.disk.View(func(state kv.Reader) { l.entry, l.entered = catalog.EntryOf(state, span) }); err != nil {
		return l, err
	}
	slot := &h.pages[span%cachedSpans]
	own := slot.Load()
	if own == nil || own.Span != span {
		encoded, err := h.notes.get(key(pageKind, nil, span))
		if encoded == nil {
			return l, err
		}
		page, err := catalog.DecodePage(span, encoded)
		if err != nil {
			return l, nil //nolint:nilerr // It is fetched or made again, like one that the node lacks.
		}
		read := &digestedPage{page, page.Digest()}
		slot.CompareAndSwap(own, read)
		own = read
	}
	if !l.entered || own.digest == l.entry.Digest {
		l.page = own.Page
	}
	return l, nil
}

func (h *History) savePage(page *catalog.Page, digest route.Hash) error {
	if err := h.notes.set(key(pageKind, nil, page.Span), page.Encode()); err != nil {
		return err
	}
	h.pages[page.Span%cachedSpans].Store(&digestedPage{page, digest})
	return nil
}

// recentLine returns a hole unless the state still has a block's line.
func (h *History) recentLine(height uint64) (line catalog.Line) {
	if h.disk != nil {
		// A state that cannot be read stops the ledger by itself.
		_ = h.disk.View(func(state kv.Reader) { line, _ = catalog.RecentLine(state, height) })
	}
	return line
}

// hasCatalog reports whether the ledger's rules keep one.
func (h *History) hasCatalog() bool {
	last := h.latest.Load().GetHeight()
	return !h.recentLine(last).IsHole() || !h.recentLine(last-1).IsHole()
}

// copyRecentPage saves the last whole page while the state still has its lines, whatever has become of its blocks.
func (h *History) copyRecentPage() error {
	open := catalog.SpanOf(max(h.latest.Load().GetHeight(), 1))
	if open == 0 {
		return nil
	}
	l, err := h.listingOf(open - 1)
	if err != nil || !l.entered || l.page != nil {
		return err
	}
	if page := h.pageFrom(open-1, h.local.Block); page != nil && page.Digest() == l.entry.Digest {
		return errors.Join(h.savePage(page, l.entry.Digest), h.notes.flush())
	}
	return nil
}

// pageFrom makes a page of the state's recent lines, and of blocks for the rest. It returns nil if one is lacking.
func (h *History) pageFrom(span uint64, blockAt func(uint64) (*ledgerv1.Block, error)) *catalog.Page {
	page := &catalog.Page{Span: span}
	for height := catalog.FirstOf(span); height <= catalog.LastOf(span); height++ {
		line := h.recentLine(height)
		if line.IsHole() {
			block, err := blockAt(height)
			if err != nil {
				return nil
			}
			line = catalog.LineOf(block)
			if h.disk.View(func(state kv.Reader) { line = catalog.AsListed(state, line) }) != nil {
				return nil
			}
		}
		page.Add(line)
	}
	return page
}

// fetchPage gets the page of a span that the state has entered, from wherever it can.
func (s *search) fetchPage() error {
	failure := errNoPage
	for page, err := range s.offeredPages {
		if page != nil && page.Digest() == s.entry.Digest {
			s.page = page
			return s.savePage(page, s.entry.Digest)
		} else if err != nil && !archive.IsLoss(err) {
			failure = err
		}
	}
	return failure
}

// offeredPages yields what may be the span's page, the cheapest first. Any may be nil.
func (s *search) offeredPages(yield func(*catalog.Page, error) bool) {
	offer := func(encoded []byte, err error) bool {
		page, _ := catalog.DecodePage(s.span, encoded)
		return yield(page, err)
	}
	if !yield(s.pageFrom(s.span, s.local.Block), nil) {
		return
	}
	for answer := range s.askSpan(s.ctx, s.span) {
		if !offer(answer.GetPage(), nil) {
			return
		}
	}
	for _, place := range s.reach {
		listed, err := s.list(place, s.hasVersions(place))
		if !yield(nil, s.noteSilence(place, err)) {
			return
		}
		for encoded, err := range listed.Pages(s.ctx) {
			if !offer(encoded, s.noteSilence(place, err)) {
				return
			}
		}
	}
	yield(s.pageFrom(s.span, s.anyCopy), nil)
}

// line returns a hole if the catalog has none for that block, or the node cannot get it.
func (s *search) line(height uint64) catalog.Line {
	if s.page == nil {
		return s.recentLine(height)
	}
	return s.page.Lines()[height-catalog.FirstOf(s.span)]
}

// leaf is that of a block's line.
func (s *search) leaf(height uint64) (leaf route.Hash, listed bool) {
	if s.page == nil {
		leaf = s.recentLine(height).Leaf
	} else {
		leaf = s.page.Leaves[height-catalog.FirstOf(s.span)]
	}
	return leaf, leaf != route.Hash{}
}

// summary is ownSummary, but adopts the siblings' pin of an old span.
func (s *search) summary() (_ *catalog.Summary, known bool) {
	if !s.entered && s.page == nil {
		_, _ = s.pin(s.ctx, s.span) // Without one, the blocks are read.
	}
	return s.ownSummary(s.span)
}

// ownSummary returns that of a span with no hole, from its page or its pin.
func (h *History) ownSummary(span uint64) (_ *catalog.Summary, known bool) {
	if l, _ := h.listingOf(span); l.page != nil {
		return &l.page.Summary, !slices.Contains(l.page.Leaves, route.Hash{})
	}
	pin, _ := h.ownPin(span)
	if pin == nil {
		return nil, false
	}
	whole, err := catalog.DecodeSummary(pin.Note)
	return &whole, err == nil
}

// Leaf returns the hash that the ledger's state has for a block, whatever the node's disk has. It waits for no archive.
func (h *History) Leaf(ctx context.Context, height uint64) (route.Hash, error) {
	line := h.recentLine(height)
	if s := h.searchSiblings(ctx, catalog.SpanOf(height)); s.entered {
		line = s.line(height)
	}
	if line.IsHole() {
		return line.Leaf, errUnlisted
	}
	return line.Leaf, nil
}
