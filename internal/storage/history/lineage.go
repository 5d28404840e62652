package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
)

var (
	// errForeign is a loss: the archive has these heights, but of another history.
	errForeign = fmt.Errorf("its blocks do not lead to this node's own, so %w", archive.ErrMissing)
	errNoHeir  = errors.New("this node has no later block to check them by")
)

// lineage is a walk back through the archive from the node's own blocks, each of which commits to the one before.
// Attestations cannot tell this history from that of an earlier ledger or a drill with the same keys.
type lineage struct {
	// turn is held to use the rest.
	turn chan struct{}
	// copies has, by span, the manifests whose blocks lead to the node's own.
	copies map[uint64][]archive.Manifest
	// heirs has the first block of each copy of the earliest of those spans. At least one is true.
	heirs []*ledgerv1.Block
}

func newLineage() lineage {
	return lineage{turn: make(chan struct{}, 1), copies: map[uint64][]archive.Manifest{}}
}

// ancestors returns the copies of a span whose statements are this history's. A call that fails keeps its progress.
func (h *History) ancestors(ctx context.Context, span uint64) ([]archive.Manifest, error) {
	latest := h.latest.Load()
	if latest == nil {
		return nil, errNoHeir
	}
	chained := h.isChained(latest)
	if !chained && len(h.links) > 0 {
		return h.copiesOf(ctx, span)
	}
	l := &h.lineage
	select {
	case l.turn <- struct{}{}:
		defer func() { <-l.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !chained && l.copies[span] == nil {
		return h.ancestorsByTime(ctx, span)
	}
	for l.copies[span] == nil {
		if l.heirs == nil || l.heirs[0].GetHeight() <= lastOf(span) {
			own, err := h.firstOwnAfter(span)
			if err != nil {
				return nil, err
			}
			l.heirs = []*ledgerv1.Block{own}
		}
		if err := h.stepBack(ctx, spanOf(l.heirs[0].GetHeight())-1); err != nil {
			return nil, err
		}
	}
	return l.copies[span], nil
}

// isChained reports whether a block commits to the one before. One that follows just any other does not.
func (h *History) isChained(block *ledgerv1.Block) bool {
	other := &ledgerv1.Block{Height: block.GetHeight(), Statements: [][]byte{[]byte("of no ledger")}}
	return h.config.Follows != nil && h.config.Follows(other, block) != nil
}

// firstOwnAfter returns the first block on the node's disk that starts a later span.
func (h *History) firstOwnAfter(span uint64) (*ledgerv1.Block, error) {
	for span++; firstOf(span) <= h.latest.Load().GetHeight(); span++ {
		if block, err := h.local.Block(firstOf(span)); !lacks(err) {
			return block, err
		}
	}
	return nil, errNoHeir
}

func (h *History) stepBack(ctx context.Context, span uint64) error {
	copies, err := h.copiesOf(ctx, span)
	if err != nil {
		return err
	}
	var sound []archive.Manifest
	var heirs []*ledgerv1.Block
	failure := archive.ErrMissing
	for _, manifest := range copies {
		first, err := h.leadsOn(ctx, span, manifest, len(h.links) == 0 && len(copies) == 1)
		if err == nil {
			sound, heirs = append(sound, manifest), append(heirs, first)
		} else if failure = err; !archive.IsLoss(err) {
			return err
		}
	}
	if sound == nil {
		return manifestError(span, failure)
	}
	h.lineage.copies[span], h.lineage.heirs = sound, heirs
	return nil
}

// leadsOn returns the first block of a copy whose blocks follow each other, and are followed by an heir. Nothing shows
// what came before a hole, so the walk crosses one only in a sole copy: the only one, of a ledger with one node.
func (h *History) leadsOn(ctx context.Context, span uint64, m archive.Manifest, sole bool) (*ledgerv1.Block, error) {
	next := h.lineage.heirs
	for height := lastOf(span); height >= firstOf(span); height-- {
		block, err := h.unpinnedBlock(ctx, m, height)
		follows := func(heir *ledgerv1.Block) bool {
			if store.IsHole(heir) {
				return sole
			}
			return h.config.Follows(block, heir) == nil
		}
		switch {
		case sole && errors.Is(err, archive.ErrHole):
			block = store.Hole(height)
		case err != nil:
			return nil, err
		case !slices.ContainsFunc(next, follows):
			return nil, errForeign
		}
		next = []*ledgerv1.Block{block}
	}
	return next[0], nil
}

// copiesOf lists the siblings' pins of a span and the archive's manifests, the latest first, since a later one was
// written because the first is wrong.
func (h *History) copiesOf(ctx context.Context, span uint64) ([]archive.Manifest, error) {
	copies, err := offered(ctx, h.archive, span)
	if err != nil {
		return nil, err
	}
	for pin := range h.siblingsPins(ctx, span) {
		if !h.isAmong(pin, copies) {
			copies = append(copies, pin)
		}
	}
	slices.Reverse(copies)
	return copies, nil
}

func (h *History) isAmong(manifest archive.Manifest, copies []archive.Manifest) bool {
	return slices.ContainsFunc(copies, func(m archive.Manifest) bool { return h.archive.SameParts(m, manifest) })
}
