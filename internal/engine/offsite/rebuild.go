package offsite

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/route"
)

// ErrNotOffSite is the doubt about a last block that its validators attested before they copied it.
var ErrNotOffSite = errors.New("its blocks were copied only after they were attested, so later ones may be missing, " +
	"with calls that apps were told are saved")

// Rebuilt is where a rebuilt store ends.
type Rebuilt struct {
	Generation generation.Generation
	// Checkpoint is the height whose state was read, or zero. The history has a gap before it.
	Checkpoint, Height uint64
	// Doubt, if set, says why the ledger may have attested later blocks.
	Doubt error
}

// rebuilding is one try, from one checkpoint.
type rebuilding struct {
	*Reader
	blocks *store.Store
	last   *ledgerv1.Block
	// root attests the next block, and current says that the machine's latest root has been in office.
	root    route.TrustRoot
	current bool
}

// Signed reports whether the machine knows by itself that a block is the ledger's, as from a watermark. One validator's
// copy is then enough.
type Signed func(height uint64, commitment route.Hash) bool

// Rebuild makes a store at a path from the latest checkpoint that can be read, and all the blocks that follow it.
func (r *Reader) Rebuild(path string, signed Signed) (done Rebuilt, failure error) {
	end := ^uint64(0)
	for _, f := range r.lineage {
		manifests, heights, err := f.manifests(r.ctx)
		if err != nil {
			return done, err
		}
		for _, height := range heights {
			if height > end {
				continue // A later generation has left that history.
			}
			c, root, err := f.vouchedCheckpoint(r.ctx, height, manifests[height], r.verifiers, r.roots)
			if err == nil {
				done, err = r.rebuildFrom(path, c, root, signed)
			}
			if !archive.IsLoss(err) {
				return done.after(failure), err
			} else if c != nil || failure == nil {
				failure = err
			}
		}
		end = min(end, f.generation.Height)
	}
	done, err := r.rebuildFrom(path, nil, r.roots[0], signed)
	if archive.IsLoss(err) {
		err = cmp.Or(failure, err)
	}
	return done.after(failure), err
}

// after adds to a doubt why a later checkpoint could not be used, which would have spanned the damage.
func (r Rebuilt) after(failure error) Rebuilt {
	if failure != nil && r.Doubt != nil && !errors.Is(r.Doubt, ErrNotOffSite) {
		r.Doubt = fmt.Errorf("%w; and without that, %w", failure, r.Doubt)
	}
	return r
}

// rebuildFrom starts before the first block if it has no checkpoint.
func (r *Reader) rebuildFrom(path string, c *checkpoint, root route.TrustRoot, signed Signed) (_ Rebuilt, err error) {
	b := &rebuilding{Reader: r, root: root}
	if err := os.RemoveAll(path); err != nil {
		return Rebuilt{}, err
	}
	if b.blocks, err = store.Open(path, store.Options{}); err != nil {
		return Rebuilt{}, err
	}
	defer func() { err = errors.Join(err, b.blocks.Close()) }()
	b.blocks.Share()
	done := Rebuilt{Generation: r.lineage[0].generation}
	if c != nil {
		if err := c.importInto(r.ctx, b.blocks); err != nil {
			return done, err
		}
		b.last, done.Checkpoint = c.record, c.record.GetHeight()
	}
	var damage error
	for more := true; more && err == nil; {
		b.current = b.current || b.root.Equal(r.roots[len(r.roots)-1])
		damage = nil
		more, err = b.takeNext(signed, &damage)
	}
	done.Height = b.last.GetHeight()
	switch {
	case err != nil:
		return done, err
	case damage != nil && !archive.IsLoss(damage):
		return done, damage
	case done.Height < max(done.Generation.Height, 1):
		return done, cmp.Or(damage, fmt.Errorf("block %d is not in the archive: %w", done.Height+1, archive.ErrMissing))
	case !b.current && !b.root.Equal(r.roots[len(r.roots)-1]):
		return done, fmt.Errorf("it ends at block %d, before the validators that this machine knows took office",
			done.Height)
	}
	done.Doubt, err = b.doubt(damage)
	return done, err
}

// takeNext commits the next block if the archive proves one, and reports whether another may follow.
func (b *rebuilding) takeNext(signed Signed, damage *error) (more bool, _ error) {
	height := b.last.GetHeight() + 1
	roots := []route.TrustRoot{b.root}
	if slices.ContainsFunc(b.lineage, func(f folder) bool { return f.generation.Height-height <= 1 }) {
		roots = append(roots, b.roots...) // A generation.Reseating may have seated those that attested it.
	}
	attestation, commitment := b.attestation(height, roots, damage)
	if attestation == nil {
		var proved bool
		if commitment, proved = b.vouchedLast(height, signed, damage); !proved {
			return false, nil
		}
	}
	for c := range b.copies(height, damage) {
		if f := b.lineage[0]; c.commitment != commitment || f.generation.Check(f.Network, f.Ledger, c.record) != nil {
			continue
		}
		record := catchup.Alias(c.record)
		record.Attestation = attestation
		next, err := catchup.Replay(b.blocks, b.last, b.root, record, c.writes)
		if err == nil {
			b.last, b.root = record, next
			if attestation == nil && archive.IsLoss(*damage) {
				*damage = nil // Other copies have made up for it.
			}
			return attestation != nil, nil
		} else if b.blocks.Err() != nil {
			return false, err
		}
		*damage = fmt.Errorf("the archive's object %s: %w, so %w", c.name, err, archive.ErrDamaged)
	}
	*damage = cmp.Or(*damage, fmt.Errorf("block %d was attested, and of its copy %w", height, archive.ErrMissing))
	return false, nil
}

// vouchedLast returns the commitment of a block that an honest validator has run, and so a quorum has decided.
func (b *rebuilding) vouchedLast(height uint64, signed Signed, damage *error) (_ route.Hash, proved bool) {
	signers := map[route.Hash][]identity.PublicKey{}
	for c := range b.copies(height, damage) {
		if count, _ := seated(b.root, []identity.PublicKey{c.validator}); count == 0 {
			continue
		}
		if signers[c.commitment] = append(signers[c.commitment], c.validator); vouched(b.root, signers[c.commitment]) {
			return c.commitment, true
		}
	}
	for commitment := range signers {
		if signed(height, commitment) {
			return commitment, true
		}
	}
	return route.Hash{}, false
}

// doubt judges the end of the blocks. Only the next one may have begun to reach the archive.
func (b *rebuilding) doubt(damage error) (doubt, failure error) {
	height := b.last.GetHeight()
	furthest, err := b.furthest()
	if err != nil {
		return nil, err
	}
	if damage == nil && furthest > height+1 {
		damage = fmt.Errorf("it has objects of block %d, and too few copies of block %d", furthest, height+1)
	}
	if damage != nil {
		return fmt.Errorf("it is damaged after block %d: %w", height, damage), nil
	}
	for c := range b.copies(height, &failure) {
		if catchup.IsNote(c.record.GetAttestation()) {
			return nil, nil
		}
	}
	if archive.IsLoss(failure) {
		failure = nil
	}
	return ErrNotOffSite, failure
}
