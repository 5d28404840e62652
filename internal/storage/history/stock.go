package history

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/transport/wake"
)

// A node's turn to write a new span lasts a quarter of the span's own time, within these bounds.
const shortestTurn, longestTurn = time.Second, time.Minute

var errUnkept = errors.New("the archive does not give back what this node has just written")

// stock gives the archive whatever it lacks of a span that has an entry and a page, and reads that back. It fails with
// a loss only if the archive then has every block of which there is a copy.
func (s *search) stock() error {
	place := s.archive.Span(s.span, s.entry.Key)
	lacking, shared, err := s.takeStock(place)
	if turn := s.turn(); err == nil && (lacking != nil || !shared) && turn > 0 {
		wake.Sleep(s.ctx, turn)
		lacking, shared, err = s.takeStock(place)
	}
	if err != nil {
		return err
	}
	whole := lacking == nil && shared
	if s.wrote.Store(!whole); whole {
		return nil
	}
	var failure error
	writer, written := place.Writer(), map[uint64]bool{}
	for _, height := range lacking {
		block, err := s.toArchive(height)
		if failure = worse(failure, blockError(height, err)); err != nil {
			continue
		}
		if err := writer.Add(s.ctx, block); err != nil {
			return err
		}
		written[height] = true
	}
	if err := writer.Flush(s.ctx); err != nil {
		return err
	}
	if !shared {
		err = place.PutManifest(s.ctx, s.page.Encode())
	}
	if err != nil || len(written) == 0 {
		return cmp.Or(err, failure)
	}
	lacking, _, err = s.lackedBy(place)
	if slices.ContainsFunc(lacking, func(height uint64) bool { return written[height] }) {
		return errUnkept
	}
	if len(written) == catalog.SpanBlocks {
		s.suspectIfAbsent(s.span - 1)
		s.suspectIfAbsent(s.span + 1)
	}
	return cmp.Or(err, failure)
}

// suspectIfAbsent is for a neighbour of a span that the archive had nothing of. If the archive has been emptied, each
// span leads to the next, and none waits for the patrol.
func (s *search) suspectIfAbsent(span uint64) {
	if l, err := s.listingOf(span); err == nil && l.entered && s.isArchived(span) {
		if listed, err := s.archive.Span(span, l.entry.Key).List(s.ctx, false); err == nil && listed.IsEmpty() {
			s.suspect(span)
		}
	}
}

// takeStock is lackedBy, and also reports whether the archive has a manifest that the present nodes can open.
func (s *search) takeStock(place archive.Span) (lacking []uint64, shared bool, _ error) {
	lacking, listed, err := s.lackedBy(place)
	if err == nil && listed.ListsManifest() {
		shared, err = place.HasManifest(s.ctx, s.page.Encode())
	}
	return lacking, shared, err
}

// lackedBy returns the heights of which the archive has no sound copy now, whatever was read before.
func (s *search) lackedBy(place archive.Span) (heights []uint64, _ *archive.Copy, _ error) {
	listed, err := place.List(s.ctx, false)
	if err != nil {
		return nil, nil, err
	}
	for i, leaf := range s.page.Leaves {
		height, failure := catalog.FirstOf(s.span)+uint64(i), error(nil)
		for block, err := range listed.Blocks(s.ctx, height) {
			if err == nil {
				err = matches(block, leaf)
			}
			if err == nil {
				err = s.verify(block)
			}
			if failure = err; !archive.IsLoss(err) {
				break
			}
		}
		if archive.IsLoss(failure) {
			heights = append(heights, height)
		} else if failure != nil {
			return nil, nil, failure
		}
	}
	return heights, listed, nil
}

// toArchive returns the node's own block if that is sound, and else another copy.
func (s *search) toArchive(height uint64) (*ledgerv1.Block, error) {
	block, err := s.disk.Block(height)
	if err != nil {
		block, err = s.find(height)
	}
	switch leaf, listed := s.leaf(height); {
	case err != nil:
		return nil, err
	case !listed:
		return nil, errors.New("it was entered in the catalog as lost, so it can only stay on the nodes")
	case matches(block, leaf) != nil:
		return nil, errForeign
	}
	return block, nil
}

// turn is how long the node leaves a span to those before it in the list.
func (s *search) turn() time.Duration {
	each := shortestTurn
	if isNewest := !s.isComplete(s.span + 1); isNewest {
		timesMs := s.page.Summary.TimesMs
		lasted := time.Duration(timesMs[len(timesMs)-1]-timesMs[0]) * time.Millisecond
		each = min(max(lasted/4, shortestTurn), longestTurn)
	} else if s.wrote.Load() {
		return 0
	}
	return time.Duration(s.config.Rank()) * each
}

// shareKey makes sure that the archive has a manifest of the span which the present nodes can open.
func (s *search) shareKey() error {
	place, page := s.archive.Span(s.span, s.entry.Key), s.page.Encode()
	if shared, err := place.HasManifest(s.ctx, page); shared || err != nil {
		return err
	}
	return place.PutManifest(s.ctx, page)
}

// shareKeys follows a change of the ledger's nodes, so that a new one's identity opens the whole archive.
func (h *History) shareKeys(ctx context.Context) error {
	for began := h.progress.get(); began.Unshared > 0; began = h.progress.get() {
		left := began.Unshared
		var err error
		if s := h.search(ctx, left-1); s.unlisted != nil {
			err = h.markDue(s.span, nil)
		} else if s.entered {
			err = s.shareKey()
		}
		if err = cmp.Or(err, ctx.Err()); err == nil {
			err = h.progress.change(func(p *progress) {
				if p.Readers == began.Readers && p.Unshared == left {
					p.Unshared = left - 1
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
