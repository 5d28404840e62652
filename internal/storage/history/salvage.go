package history

import (
	"context"
	"errors"
	"fmt"
	"iter"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/wire/route"
)

// Copies yields what may be the records of a block, or why one cannot be read.
type Copies func(height uint64) iter.Seq2[*ledgerv1.Block, error]

// A Salvage reads the blocks before a state that came from the archive. It takes each from its span or from the copies
// beside the checkpoints, whichever is sound, and proves it as any search does. It is for one goroutine.
type Salvage struct {
	history *History
	ctx     context.Context
	copies  source
	latest  *search
	// chained has the leaves of the blocks that only the next one proves.
	chained map[uint64]route.Hash
}

// Salvage does no I/O.
func (h *History) Salvage(ctx context.Context, copies Copies) *Salvage {
	offers := func(_ context.Context, height uint64) iter.Seq2[offer, error] {
		return func(yield func(offer, error) bool) {
			copies(height)(func(block *ledgerv1.Block, err error) bool { return yield(offer{block: block}, err) })
		}
	}
	return &Salvage{history: h, ctx: ctx, copies: offers, chained: map[uint64]route.Hash{}}
}

func (v *Salvage) searchAt(height uint64) *search {
	if span := catalog.SpanOf(height); v.latest == nil || v.latest.span != span {
		v.latest = v.history.searchIn(v.ctx, span, v.history.places(), v.copies)
	}
	return v.latest
}

// Chain proves those blocks of a range that the catalog cannot, from the last down. It fails only if the archive does
// not answer.
func (v *Salvage) Chain(first, last uint64) error {
	var heir *ledgerv1.Block
	for height := last; height >= max(first, 1); height-- {
		s := v.searchAt(height)
		if _, listed := s.leaf(height); listed {
			continue
		}
		s.proved = heir
		block, err := s.findBy(height, s.proofOf(height))
		if heir = block; err == nil {
			v.chained[height] = catalog.Leaf(block)
		} else if !archive.IsLoss(err) && !errors.Is(err, errUnproved) {
			return err
		}
	}
	return nil
}

// Block returns a proved copy that passes every check. Its failure is a loss only if the archive has answered.
func (v *Salvage) Block(height uint64, checks ...func(*ledgerv1.Block) error) (*ledgerv1.Block, error) {
	s := v.searchAt(height)
	prove := s.proofOf(height)
	if leaf, found := v.chained[height]; found {
		prove = func(offered offer) error { return matches(offered.block, leaf) }
	}
	block, err := s.findBy(height, func(offered offer) error {
		err := prove(offered)
		if errors.Is(err, errUnproved) {
			return fmt.Errorf("nothing that is left proves its copy, so %w", archive.ErrMissing)
		}
		for _, check := range checks {
			if err == nil {
				err = check(offered.block)
			}
		}
		return err
	})
	if err != nil && !errors.Is(s.unlisted, errNoPage) {
		err = worse(err, s.unlisted)
	}
	return block, blockError(height, err)
}
