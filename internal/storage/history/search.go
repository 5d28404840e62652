package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

var (
	errFalse = fmt.Errorf("a copy is not the ledger's block, so %w", archive.ErrDamaged)
	// errUnproved is no loss, since the blocks after this one may yet be proved.
	errUnproved = errors.New("there is a copy, but nothing proves it yet")
	errNoCopy   = fmt.Errorf("no other node has a copy, so %w", archive.ErrMissing)
)

// A search finds sound copies of one span's blocks. It remembers what it has listed, so it serves one short job.
type search struct {
	*History
	ctx  context.Context
	span uint64
	listing
	// unlisted is why the search lacks the state's entry, or the page that it names.
	unlisted error

	// reach has the places of the archive that it may read, and silent the failure of each that has not answered.
	reach  []*archive.Archive
	silent map[*archive.Archive]error
	// These are tried before the siblings, and after them. The last are the further ones that the caller has given.
	before, after, further []source
	// proved is the block that was last found, and gave its source.
	proved *ledgerv1.Block
	gave   offer
	// missed says that a copy was lacking or false.
	missed bool
}

// search asks nobody until a block is wanted, unless the node lacks the span's page.
func (h *History) search(ctx context.Context, span uint64) *search {
	return h.searchIn(ctx, span, h.places())
}

// searchSiblings is search, for a job that must not wait for the archive.
func (h *History) searchSiblings(ctx context.Context, span uint64) *search {
	return h.searchIn(ctx, span, nil)
}

func (h *History) searchIn(ctx context.Context, span uint64, reach []*archive.Archive, further ...source) *search {
	s := &search{History: h, ctx: ctx, span: span, reach: reach, further: further, silent: map[*archive.Archive]error{}}
	s.listing, s.unlisted = h.listingOf(span)
	s.before, s.after = s.archiveSources()
	if s.entered && s.page == nil {
		s.unlisted = s.fetchPage()
	}
	return s
}

// offers yields every copy of a block but the node's own.
func (s *search) offers(height uint64) iter.Seq2[offer, error] {
	return func(yield func(offer, error) bool) {
		siblings := &copying{History: s.History}
		defer siblings.end()
		sources := slices.Concat(s.before, []source{siblings.early}, s.after, s.further, []source{siblings.late})
		for _, read := range sources {
			for offered, err := range read(s.ctx, height) {
				if !yield(offered, err) {
					return
				}
			}
		}
	}
}

// anyCopy returns the node's own block, or else the first that it is offered.
func (s *search) anyCopy(height uint64) (untrusted *ledgerv1.Block, err error) {
	if untrusted, err = s.local.Block(height); err == nil {
		return untrusted, nil
	}
	for offered, err := range s.offers(height) {
		if err == nil {
			return offered.block, nil
		}
	}
	return nil, err
}

// find returns a proved and attested copy from anywhere but the node's own disk. Its failure is a loss only if every
// place that could have one has answered.
func (s *search) find(height uint64) (*ledgerv1.Block, error) {
	prove := s.proofOf(height)
	return s.findBy(height, func(offered offer) error {
		if err := prove(offered); err != nil {
			return err
		}
		return s.verify(offered.block)
	})
}

func (s *search) proofOf(height uint64) func(offer) error {
	if leaf, listed := s.leaf(height); listed {
		return func(offered offer) error { return matches(offered.block, leaf) }
	}
	return s.oldProof()
}

func matches(block *ledgerv1.Block, leaf route.Hash) error {
	if catalog.Leaf(block) != leaf {
		return errFalse
	}
	return nil
}

func (s *search) findBy(height uint64, prove func(offer) error) (_ *ledgerv1.Block, failure error) {
	if _, listed := s.leaf(height); !listed && s.page != nil {
		failure = archive.ErrHole
	}
	for offered, err := range s.offers(height) {
		if err == nil {
			err = prove(offered)
		}
		switch {
		case err == nil:
			event.Bound(offered.block)
			s.proved, s.gave = offered.block, offered
			return offered.block, nil
		case errors.Is(err, archive.ErrHole) && !offered.pinned && !s.isSole(offered):
			err = errFalse // Anybody can write a hole.
		case errors.Is(err, errSilentSibling) && s.isDropped(s.span):
			continue // The archive answers for these blocks, and a spare may be off for good.
		}
		failure, s.missed = worse(failure, err), s.missed || archive.IsLoss(err)
	}
	return nil, cmp.Or(s.ctx.Err(), failure, errNoCopy)
}

// worse returns the first of two failures that leaves a doubt, or else the first loss.
func worse(first, second error) error {
	if first == nil || archive.IsLoss(first) && second != nil && !archive.IsLoss(second) {
		return second
	}
	return first
}

// verify checks a block's attestation, unless the rotation to its validators is lost.
func (h *History) verify(block *ledgerv1.Block) error {
	if h.config.Verify == nil {
		return nil
	}
	switch err := h.config.Verify(block); {
	case err == nil || errors.Is(err, ErrProofLost):
		return nil
	case errors.Is(err, errFetching) || errors.Is(err, store.ErrNoBlock):
		return fmt.Errorf("its validators are not known yet: %s", err.Error())
	default:
		return fmt.Errorf("a copy has another attestation than the validators', so %w: %w", archive.ErrDamaged, err)
	}
}
