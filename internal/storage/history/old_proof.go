package history

import (
	"errors"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/wire/route"
)

// oldProof is for the copies of one block that has no line in the catalog. A copy is true if the node has pinned it,
// if a sound sibling gives it, or if the next block commits to it. Its attestation is not enough, since another history
// may have had the same keys.
func (s *search) oldProof() func(offer) error {
	givers := map[route.Hash][]string{}
	return func(offered offer) error {
		if offered.pinned {
			return nil
		}
		if offered.sibling != "" {
			leaf := catalog.Leaf(offered.block)
			if givers[leaf] = append(givers[leaf], offered.sibling); s.config.Vouch(s.ctx, givers[leaf]) {
				return nil
			}
		}
		return s.proveByChain(offered)
	}
}

// proveByChain needs both neighbours. The next block commits to a block's statements, and those to its time and events
// only together with the block before.
func (s *search) proveByChain(offered offer) error {
	block := offered.block
	if !s.isChained(block) {
		return s.proveUnchained(offered)
	}
	heir, err := s.heirOf(block.GetHeight())
	switch {
	case errors.Is(err, archive.ErrHole):
		return s.proveUnchained(offered)
	case err != nil || !s.isChained(heir):
		return errUnproved
	case s.config.Follows(block, heir) != nil:
		return errFalse
	}
	before := block.GetHeight() - 1
	if previous, err := s.ownProof(before); err == nil || before == 0 {
		if s.config.Follows(previous, block) != nil {
			return errFalse
		}
		return nil
	}
	for previous, err := range s.near(before).offers(before) {
		if err == nil && s.config.Follows(previous.block, block) == nil {
			return nil
		}
	}
	return errUnproved
}

// proveUnchained is for a block that no other commits to: a simulated ledger's, one of rules 1, or one before a hole.
func (s *search) proveUnchained(offered offer) error {
	if s.isSole(offered) {
		return nil
	}
	return errUnproved
}

// isSole reports whether a copy is the only one that a ledger's only node has written.
func (s *search) isSole(offered offer) bool {
	return offered.undisputed && len(s.config.Siblings.Get()) == 0 && !s.entered
}

// isChained reports whether a block commits to the one before. One that follows just any other does not.
func (h *History) isChained(block *ledgerv1.Block) bool {
	other := &ledgerv1.Block{Height: block.GetHeight(), Statements: [][]byte{[]byte("of no ledger")}}
	return h.config.Follows != nil && h.config.Follows(other, block) != nil
}

// heirOf returns the block after one, if that is known without a further walk along the chain.
func (s *search) heirOf(height uint64) (*ledgerv1.Block, error) {
	if height++; s.proved.GetHeight() == height {
		return s.proved, nil
	}
	if own, err := s.local.Block(height); err == nil {
		return own, nil
	}
	next := s.near(height)
	return next.findBy(height, func(offered offer) error {
		if leaf, listed := next.leaf(height); listed {
			return matches(offered.block, leaf)
		} else if !offered.pinned {
			return errUnproved
		}
		return nil
	})
}

// near returns the search for a block that may be in a neighbouring span.
func (s *search) near(height uint64) *search {
	if span := catalog.SpanOf(height); span != s.span {
		return s.searchIn(s.ctx, span, s.reach, s.further...)
	}
	return s
}
