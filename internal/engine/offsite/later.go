package offsite

import (
	"cmp"
	"errors"
	"fmt"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/wire/route"
)

// Later returns a block after a height that an honest validator has run, or zero if there is none. It fails if it
// cannot tell. It heeds a generation before one that the caller knows of only as overlooked does.
func (r *Reader) Later(height uint64, known generation.Generation) (uint64, error) {
	latest, last, err := r.begunAfter(known)
	if err == nil && latest == known {
		last, err = r.lastInReach(folder{r.site, known}, height)
	}
	if err == nil && last.unknown != nil {
		// The validators may have changed since, and any node can add to the end.
		if next, _ := r.judge(folder{r.site, known}, height+1, false); next.isProof() && next.Height > height {
			return next.Height, nil
		}
		err = fmt.Errorf("it may have a block %d: %w", last.Height, last.unknown)
	}
	switch {
	case err != nil:
		return 0, err
	case last.Height > height:
		return last.Height, nil
	case latest != known:
		return 0, fmt.Errorf("it has blocks of generation %s, which began after this data's", latest)
	}
	if known.Inherits(height) && !known.Lossy {
		if later, err := r.overlooked(known); later > 0 || err != nil {
			return later, err
		}
	}
	moved, err := r.moved(r.roots[len(r.roots)-1])
	return 0, cmp.Or(err, moved)
}

// lastInReach is lastFinding, less unproved copies that no blocks lead to. Any node can write those. True blocks are
// copied in order and pruned from the oldest, so a folder that still proves one and has nothing of the next ends there.
// That does not hold of a ledger that goes on through an outage of its archive.
func (r *Reader) lastInReach(f folder, after uint64) (finding, error) {
	last, failure := r.lastFinding(f, after)
	if !r.site.Gapless || !errors.Is(last.unknown, errStrangers) {
		return last, failure
	}
	if next, err := r.listing(f.blocksPrefix((after + 1) / folderBlocks)); err != nil || len(next[after+1]) > 0 {
		return last, err
	}
	// The data's own last block may have been decided and not copied.
	for found := range r.findings(f, max(after, 2)-2, false, &failure) {
		if found.isProof() && found.Height <= after {
			return finding{}, nil
		} else if !errors.Is(found.unknown, errStrangers) {
			break
		}
	}
	return last, failure
}

// overlooked is Later for the generations from which one may have been restored. It leaves out those that a vouch has
// disowned, and those whose last blocks an operator has given up.
func (r *Reader) overlooked(by generation.Generation) (uint64, error) {
	after := by.Height
	if r.isWhole(by) {
		after++
	}
	for _, f := range r.folders {
		if f.generation.Number >= by.Number || f.generation.VouchedMs != by.VouchedMs || by.Height == 0 {
			continue
		}
		last, err := r.lastFinding(f, after)
		if err == nil && last.Height == 0 {
			last.Attested, err = r.attestedInPlaceOf(f, by)
		}
		switch {
		case err != nil:
			return 0, err
		case last.isProof():
			return last.Height, nil
		case last.unknown != nil:
			return 0, fmt.Errorf("it may have a block %d: %w", last.Height, last.unknown)
		case f.generation.Lossy:
			return 0, nil
		}
	}
	return 0, nil
}

// attestedInPlaceOf returns a folder's other block of a generation's base, or zero. A reseating takes the place of the
// first block that its data lacked. Copies alone do not count, since validators that disagreed have left two results.
func (r *Reader) attestedInPlaceOf(f folder, g generation.Generation) (other route.Attested, failure error) {
	for _, height := range []uint64{g.Height, g.Height + 1} {
		listed, err := r.listing(f.blocksPrefix(height / folderBlocks))
		failure = cmp.Or(failure, err)
		for _, o := range listed[height] {
			c, err := f.getBlock(r.ctx, o, height)
			if isSilence(err) {
				return other, err
			} else if err != nil {
				continue
			}
			if said, _ := r.attestedIn(c); said.Height == g.Height && said.Commitment != g.Commitment {
				return said, nil
			}
		}
	}
	return other, failure
}

// CheckUnclaimed fails if one of the validators has left a copy of a block. That proves nothing, but if the archive
// has lost the other copies, the block may have been attested.
func (r *Reader) CheckUnclaimed(height uint64, in generation.Generation) (failure error) {
	f := folder{r.site, in}
	listed, failure := r.listing(f.blocksPrefix(height / folderBlocks))
	for _, o := range listed[height] {
		if !isNamedFor(o, r.trusted()...) {
			continue
		}
		if _, err := f.getBlock(r.ctx, o, height); err == nil {
			return fmt.Errorf("block %d may have been attested, though %w", height, errUnproved)
		} else if isSilence(err) {
			failure = err
		}
	}
	return failure
}
