package offsite

import (
	"cmp"
	"fmt"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/wire/route"
)

// Later returns a block after a height that an honest validator has run, or zero if there is none. It fails if it
// cannot tell. It heeds a generation before one that the caller knows of only as overlooked does.
func (r *Reader) Later(height uint64, known generation.Generation) (uint64, error) {
	latest, end, err := r.begunAfter(known)
	if err == nil && latest == known {
		end, err = r.walk(folder{r.site, known}).end(height)
	}
	switch {
	case err != nil:
		return 0, err
	case end.last.Height > height:
		return end.last.Height, nil
	case latest != known:
		return 0, fmt.Errorf("it has blocks of generation %s, which began after this data's", latest)
	case end.doubt != nil:
		return 0, end.doubt
	}
	if known.Inherits(height) && !known.Lossy {
		if later, err := r.overlooked(known); later > 0 || err != nil {
			return later, err
		}
	}
	moved, err := r.elsewhere(known, r.roots[len(r.roots)-1], height)
	return 0, cmp.Or(err, moved)
}

// LastNear returns a generation's last proved block, or zero, unless that is before those which data that ends at a
// height may have left unattested.
func (r *Reader) LastNear(height uint64, in generation.Generation) (route.Attested, error) {
	end, err := r.walk(folder{r.site, in}).end(max(height-min(height, generation.MostUnattested), in.Height))
	return end.last, err
}

// CheckUnclaimed fails if one of the validators has left anything for a block, which follows the last.
func (r *Reader) CheckUnclaimed(height uint64, in generation.Generation) error {
	end, err := r.walk(folder{r.site, in}).end(height - 1)
	if end.isClaimed {
		return fmt.Errorf("block %d may have been attested, though %w", height, errUnproved)
	}
	return err
}

// CheckBegun fails with ErrEmpty if the site has no checkpoint. Its copies may then all be from a node that has just
// moved there, and that is now asking what came after them. A ledger that is young may have yet to make its first, so a
// copy of its first block will do.
func (r *Reader) CheckBegun(young bool) error {
	for _, f := range r.folders {
		if manifests, err := r.listing(f.name("c")); err != nil || len(manifests) > 0 {
			return err
		}
		if young {
			if first, _, err := r.walk(f).exhibits(1); err != nil || len(first) > 0 {
				return err
			}
		}
	}
	return fmt.Errorf("%w that ledger %s made while it ran there", ErrEmpty, r.site.Ledger)
}

// InOffice lists the generations in which some very validators have made a block.
func (r *Reader) InOffice(root route.TrustRoot) (in []generation.Generation, _ error) {
	for _, f := range r.folders {
		w := r.ownBlocks(f)
		w.sets = []route.TrustRoot{root}
		s, _, err := w.lastOfSets(f.generation.Height)
		if err != nil {
			return nil, err
		} else if s.knowsSeats {
			in = append(in, f.generation)
		}
	}
	return in, nil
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
		w := r.walk(f)
		end, err := w.end(after)
		if err != nil || end.last.Height > after {
			return end.last.Height, err
		} else if end.doubt != nil {
			return 0, end.doubt
		}
		if other, err := w.attestsOtherThan(by); other {
			return by.Height, nil
		} else if err != nil || f.generation.Lossy {
			return 0, err
		}
	}
	return 0, nil
}

// attestsOtherThan reports whether the folder has another block of a generation's base. A reseating takes the place of
// the first block that its data lacked. Copies alone do not count, since a dispute leaves two results.
func (w *walk) attestsOtherThan(g generation.Generation) (bool, error) {
	for _, height := range []uint64{g.Height, g.Height + 1} {
		ofSeats, others, err := w.exhibits(height)
		if err != nil {
			return false, err
		}
		for _, x := range append(ofSeats, others...) {
			found, err := w.examine(height, []exhibit{x})
			if said := found.attested; err != nil || said.Height == g.Height && said.Commitment != g.Commitment {
				return err == nil, err
			}
		}
	}
	return false, nil
}
