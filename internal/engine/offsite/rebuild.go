package offsite

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// ErrNotOffSite is the doubt about a last block that its validators attested before they copied it.
var ErrNotOffSite = errors.New("its blocks were copied only after they were attested, so later ones may be missing, " +
	"with calls that apps were told are saved")

// errUnproved is the doubt about a next block that may have been attested, if the archive has lost its other copies.
var errUnproved = errors.New("too few validators have left a copy of it")

// Rerun checks that a root's validators have decided the block after a store's last, runs it without storing it, and
// returns its commitment.
type Rerun func(
	blocks *store.Store, last *ledgerv1.Block, g generation.Generation, root route.TrustRoot, untrusted []byte,
) (route.Hash, error)

// Rebuilt is where a rebuilt store ends.
type Rebuilt struct {
	Generation generation.Generation
	// Checkpoint is the height whose state was read, or zero. The history has a gap before it.
	Checkpoint, Height uint64
	// Current says that the machine's latest set of validators has been in office.
	Current bool
	// Doubt, if set, says why the ledger may have attested later blocks.
	Doubt error
	// Abandoned is zero, or the block after the last or after the one at which the Reader joins a generation.
	Abandoned Abandoned
	// commitment is the last block's, and root attests the next.
	commitment route.Hash
	root       route.TrustRoot
}

// IsDamaged reports whether there is a doubt, and of more than whether the last blocks have reached the archive.
func (r Rebuilt) IsDamaged() bool {
	return r.Doubt != nil && !errors.Is(r.Doubt, ErrNotOffSite) && !errors.Is(r.Doubt, errUnproved)
}

// IsNextUnproved reports whether the doubt is of a next block that a validator has begun to copy.
func (r Rebuilt) IsNextUnproved() bool { return errors.Is(r.Doubt, errUnproved) }

// rebuilding is one try, from one checkpoint.
type rebuilding struct {
	*Reader
	blocks *store.Store
	last   *ledgerv1.Block
	// root attests the next block.
	root   route.TrustRoot
	proved *catchup.Ancestry
	// unproved is set if a validator has signed the next block, and nothing proves it.
	unproved error
	// hasNextHead says that a seat has begun a shard of that block, which is then unproved or abandoned.
	hasNextHead bool
}

// Signed reports whether the machine knows by itself that a block is the ledger's, as from a watermark. One validator's
// copy is then enough.
type Signed func(height uint64, commitment route.Hash) bool

// RebuildThen makes a store at a path from the latest checkpoint that can be read, and all the blocks that follow it.
// It lends the store before it closes that, since to open it again would read those blocks again.
func (r *Reader) RebuildThen(path string, signed Signed, then func(Rebuilt, *store.Store) error) (Rebuilt, error) {
	done, blocks, err := r.rebuildOpen(path, signed)
	if err != nil {
		return done, err
	}
	err = then(done, blocks)
	return done, errors.Join(err, blocks.Close())
}

// rebuildOpen leaves the store open, unless it fails.
func (r *Reader) rebuildOpen(path string, signed Signed) (done Rebuilt, blocks *store.Store, failure error) {
	if err := r.chooseLineage(); err != nil {
		return done, nil, err
	}
	// A ledger that still runs adds folders meanwhile, which must not seem to lie beyond a gap.
	if _, err := r.listing(r.lineage[0].name("b")); err != nil {
		return done, nil, err
	}
	var untraced error
	for _, f := range r.lineage {
		manifests, err := r.listing(f.name("c"))
		if err != nil {
			return done, nil, err
		}
		for _, height := range slices.Backward(slices.Sorted(maps.Keys(manifests))) {
			if f != r.lineage[0] && height > r.lineage[0].generation.Height {
				continue // A later generation has left that history.
			} else if r.joined.Rehearsal && height > r.joinedAt {
				continue
			}
			c, root, err := r.provedCheckpoint(f, height, manifests[height], &untraced)
			if err == nil {
				done, blocks, err = r.rebuildFrom(path, c, root, signed)
			}
			if !archive.IsLoss(err) {
				return done.after(failure), blocks, err
			} else if c != nil || failure == nil {
				failure = err
			}
		}
	}
	done, blocks, err := r.rebuildFrom(path, nil, r.roots[0], signed)
	if archive.IsLoss(err) && r.owners.isShared() && len(r.owners.marks) == 0 {
		err = fmt.Errorf("its marks are another ledger's, and were written with another key: %w", cmp.Or(failure, err))
	} else if archive.IsLoss(err) {
		err = cmp.Or(failure, err)
	}
	return done.after(failure), blocks, err
}

// Confirms reports whether the site ends with the very block to which an earlier Reader has rebuilt without a doubt,
// and no seat has begun a later one. Rebuild would then give the same store. It reads only the last block's copies.
func (r *Reader) Confirms(earlier Rebuilt) bool {
	if earlier.Height == 0 || earlier.Doubt != nil || !r.joined.IsZero() || r.chooseLineage() != nil ||
		r.lineage[0].generation != earlier.Generation {
		return false
	}
	r.learn(earlier.root)
	end, unjudged := r.walk(r.lineage[0]).end(earlier.Height - 1)
	moved, unread := r.elsewhere(earlier.Generation, earlier.root, earlier.Height)
	return cmp.Or(unjudged, end.doubt, moved, unread) == nil && !end.isClaimed &&
		end.last.Commitment == earlier.commitment
}

// provedCheckpoint is vouchedCheckpoint, but also takes validators that the machine knows only by their successors.
// untraced keeps why the way back to those has failed, as it would again for any earlier checkpoint.
func (r *Reader) provedCheckpoint(
	f folder, height uint64, manifests []archive.Object, untraced *error,
) (*checkpoint, route.TrustRoot, error) {
	c, root, err := f.vouchedCheckpoint(r.ctx, height, manifests, r.verifiers, r.trusted())
	if !errors.Is(err, errStrangers) || *untraced != nil || r.onlyInOffice {
		return c, root, err
	}
	if *untraced = r.learnValidators(height); *untraced != nil {
		return nil, root, fmt.Errorf("find the validators of block %d, whom the admin's network file may list: %w",
			height, *untraced)
	}
	return f.vouchedCheckpoint(r.ctx, height, manifests, r.verifiers, r.trusted())
}

// after adds to a doubt why a later checkpoint could not be used, which would have spanned the damage.
func (r Rebuilt) after(failure error) Rebuilt {
	if failure != nil && r.IsDamaged() {
		r.Doubt = fmt.Errorf("%w; and without that, %w", failure, r.Doubt)
	}
	return r
}

// rebuildFrom starts before the first block if it has no checkpoint.
func (r *Reader) rebuildFrom(
	path string, c *checkpoint, root route.TrustRoot, signed Signed,
) (_ Rebuilt, _ *store.Store, err error) {
	b, done := &rebuilding{Reader: r, root: root}, Rebuilt{Generation: r.lineage[0].generation}
	if c != nil {
		b.last, done.Checkpoint = c.record, c.record.GetHeight()
	}
	if err := b.proveStart(); err != nil {
		return done, nil, err
	}
	if err := os.RemoveAll(path); err != nil {
		return Rebuilt{}, nil, err
	}
	if b.blocks, err = store.Open(path, store.Options{FS: files.SyncedOnClose{FS: vfs.Default}}); err != nil {
		return Rebuilt{}, nil, err
	}
	if done, err = b.fill(done, c, signed); err != nil {
		return done, nil, errors.Join(err, b.blocks.Close())
	}
	return done, b.blocks, nil
}

// fill gives the empty store any checkpoint, and the blocks that follow.
func (b *rebuilding) fill(done Rebuilt, c *checkpoint, signed Signed) (_ Rebuilt, err error) {
	r := b.Reader
	b.blocks.Share()
	if c != nil {
		if err := c.importInto(r.ctx, b.blocks); err != nil {
			return done, err
		}
	}
	var damage error
	for more := true; err == nil; {
		r.learn(b.root)
		if done.Current = done.Current || b.root.Equal(r.roots[len(r.roots)-1]); !more || b.isAtJoin() {
			break
		}
		damage = nil
		more, err = b.takeNext(signed, &damage)
	}
	done.Height, done.commitment, done.root = b.last.GetHeight(), event.CommitmentOf(b.last), b.root
	switch {
	case err != nil:
		return done, err
	case isSilence(damage):
		return done, damage
	case done.Height < max(done.Generation.Height, 1):
		return done, cmp.Or(damage, fmt.Errorf("block %d is not in the archive: %w", done.Height+1, archive.ErrMissing))
	}
	if !b.isAtJoin() {
		if done.Abandoned, err = b.judgeShards(); err == nil {
			done.Doubt, err = b.doubt(damage)
		}
	}
	if err == nil && done.Abandoned.Height == 0 && !r.joined.IsZero() {
		done.Abandoned, err = r.abandonedAtJoin()
	}
	return done, err
}

// proveStart fails with a loss unless the block that it starts from leads to the generation's base.
func (b *rebuilding) proveStart() (err error) {
	height, f := b.last.GetHeight(), b.lineage[0]
	if b.proved = new(catchup.Ancestry); height < f.generation.Height {
		b.proved, err = b.ancestry(height)
	}
	isLeft := b.proved.Denies(height, event.CommitmentOf(b.last)) ||
		f.generation.Check(f.Network, f.Ledger, b.last) != nil
	if err == nil && isLeft {
		err = fmt.Errorf("the checkpoint of block %d is of a history that was left, so %w", height, archive.ErrMissing)
	}
	return err
}

// attestation returns that of the next block, if the archive has one, and the commitment that it attests.
func (b *rebuilding) attestation(height uint64, damage *error) ([]byte, route.Hash) {
	succession := catchup.Succession{Verifiers: b.verifiers, Proved: b.proved.Reseating}
	for untrusted := range b.attestations(height, damage) {
		attested, err := succession.Attested(b.root, height, untrusted)
		if err == nil && attested.Height == height && !b.proved.Denies(height, attested.Commitment) {
			return untrusted, attested.Commitment
		}
	}
	return nil, route.Hash{}
}

// takeNext commits the next block if the archive proves one, and reports whether another may follow.
func (b *rebuilding) takeNext(signed Signed, damage *error) (more bool, _ error) {
	height := b.last.GetHeight() + 1
	attestation, commitment := b.attestation(height, damage)
	if attestation == nil {
		var proved bool
		if commitment, proved = b.vouchedLast(height, signed, damage); !proved {
			return false, nil
		}
	}
	var unjoined error
	for c := range b.copies(height, damage) {
		if f := b.lineage[0]; c.commitment != commitment || f.generation.Check(f.Network, f.Ledger, c.record) != nil {
			continue
		}
		c, err := c.whole()
		if isSilence(err) {
			return false, err
		} else if err != nil {
			unjoined, b.hasNextHead = err, true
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
	if attestation != nil || unjoined == nil { // Otherwise it is for judgeShards.
		*damage = cmp.Or(*damage, unjoined,
			fmt.Errorf("block %d was attested, and of its copy %w", height, archive.ErrMissing))
	}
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
	for c := range b.copies(height, damage) {
		if signers[c.commitment] == nil || c.layout != nil {
			continue
		}
		err := b.rerun(c)
		if b.unproved = nil; err == nil {
			return c.commitment, true
		}
		b.unproved = fmt.Errorf("block %d may have been attested: %w, and its object %s %w", height, errUnproved,
			c.name, err)
	}
	return route.Hash{}, false
}

// rerun returns nil if a copy of the next block has its decision, and what that gives.
func (b *rebuilding) rerun(c *blockCopy) error {
	if b.site.Rerun == nil || c.decided() == nil {
		return errors.New("has no decision")
	}
	// A generation's base was decided in an earlier one. The last of the lineage has no base.
	at := slices.IndexFunc(b.lineage, func(f folder) bool { return f.generation.Height <= b.last.GetHeight() })
	commitment, err := b.site.Rerun(b.blocks, b.last, b.lineage[max(at, 0)].generation, b.root, c.decided())
	if err != nil {
		return fmt.Errorf("cannot be run again: %w", err)
	} else if commitment != c.commitment {
		return errors.New("has another result than this program gives, which may lack the nodes' contracts")
	}
	return nil
}

// doubt judges the end of the blocks. Only the next one may have begun to reach the archive.
func (b *rebuilding) doubt(damage error) (doubt, failure error) {
	height := b.last.GetHeight()
	if moved, err := b.elsewhere(b.lineage[0].generation, b.root, height); moved != nil || err != nil {
		return moved, err
	}
	end, err := b.walk(b.lineage[0]).end(height)
	if err != nil {
		return nil, err
	}
	if b.hasNextHead && end.last.Height == height+1 && end.attested.Height <= height {
		end.last.Height = height // Heads prove that the block was run, and not that it was copied.
	}
	if damage == nil && end.last.Height > height {
		damage = fmt.Errorf("it has objects of block %d, and too few copies of block %d", end.last.Height, height+1)
	} else if damage == nil && end.doubt != nil {
		damage = fmt.Errorf("it has too few copies of block %d, and %w", height+1, end.doubt)
	}
	if damage != nil {
		return fmt.Errorf("it is damaged after block %d: %w", height, damage), nil
	} else if b.unproved != nil {
		return b.unproved, nil
	}
	if isOffSite, err := b.wasCopiedFirst(); isOffSite || err != nil {
		return nil, err
	}
	return ErrNotOffSite, nil
}

// wasCopiedFirst reports whether the validators copied the last block before they signed it. That takes the word of
// more seats than may lie, or of all that have left its writes.
func (b *rebuilding) wasCopiedFirst() (_ bool, failure error) {
	w, commitment := b.walk(b.lineage[0]), event.CommitmentOf(b.last)
	var before []identity.PublicKey
	var after bool
	for c := range b.copies(b.last.GetHeight(), &failure) {
		o := archive.Object{Name: c.name}
		if c.commitment != commitment || tagIn(o) != publicTag(c.validator[:]) || !isNamedFor(o, w.sets...) {
			continue
		}
		if !catchup.IsNote(c.record.GetAttestation()) {
			after = after || hasWrites(o)
		} else if before = append(before, c.validator); w.vouches(before) {
			return true, nil
		}
	}
	if isSilence(failure) {
		return false, failure
	}
	return len(before) > 0 && !after, nil
}
