package offsite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/route"
)

// ErrEmpty means that no validator has written to a site.
var ErrEmpty = errors.New("it has no checkpoint and no copy of a block")

// Reader finds the history that a site's latest generation has kept. It is for one goroutine, and one job.
type Reader struct {
	site      *Site
	ctx       context.Context
	verifiers *route.Verifiers
	// roots are those that the machine knows, oldest first.
	roots []route.TrustRoot
	// lineage has the generations that validators have been in, from the latest down to the zero one.
	lineage  []folder
	listings sync.Map
	ahead    *ahead[[]lazyCopy]
}

type lazyCopy func() (*blockCopy, error)

// Read lists a site's generations. The caller ends the context when it has finished with the Reader.
func Read(ctx context.Context, site Site, verifiers *route.Verifiers, roots []route.TrustRoot) (*Reader, error) {
	r := &Reader{site: &site, ctx: ctx, verifiers: verifiers, roots: roots}
	listed, err := site.List(ctx, "g", site.Versioned)
	if err != nil {
		return nil, err
	} else if len(listed) == 0 {
		return nil, fmt.Errorf("%w of ledger %s", ErrEmpty, site.Ledger)
	}
	named := map[generation.Generation]bool{}
	for _, o := range listed {
		if g, err := generation.Parse(strings.TrimPrefix(o.Name, "g")); err == nil && !g.IsZero() {
			named[g] = true
		}
	}
	for _, g := range slices.Backward(slices.SortedFunc(maps.Keys(named), generation.Compare)) {
		if begun, err := r.hasBegun(folder{r.site, g}); err != nil {
			return nil, err
		} else if begun {
			r.lineage = append(r.lineage, folder{r.site, g})
		}
	}
	r.lineage = append(r.lineage, folder{Site: r.site})
	r.ahead = readAhead(func(height uint64) ([]lazyCopy, error) {
		copies, err := r.list(height)
		if len(copies) > 0 {
			_, _ = copies[0]() // The first is enough, unless it is damaged.
		}
		return copies, err
	})
	return r, nil
}

// hasBegun reports whether an honest validator has been in a generation, since any node can make a folder.
func (r *Reader) hasBegun(f folder) (bool, error) {
	manifests, heights, err := f.manifests(r.ctx)
	for _, height := range heights {
		_, _, err := f.vouchedCheckpoint(r.ctx, height, manifests[height], r.verifiers, r.roots)
		if !archive.IsLoss(err) {
			return err == nil, err
		}
	}
	copies, errList := r.listIn(f, f.generation.Height+1)
	var signers []identity.PublicKey
	for _, read := range copies {
		c, err := read()
		if archive.IsLoss(err) || err == nil && f.generation.Check(f.Network, f.Ledger, c.record) != nil {
			continue
		} else if err != nil {
			return false, err
		}
		if signers = append(signers, c.validator); r.isProved(c, signers) {
			return true, nil
		}
	}
	return false, cmp.Or(err, errList)
}

// list returns the copies of a block from the generation that made it, after any that later ones have added.
func (r *Reader) list(height uint64) (all []lazyCopy, _ error) {
	for _, f := range r.lineage {
		copies, err := r.listIn(f, height)
		if all = append(all, copies...); err != nil || f.generation.Height < height {
			return all, err
		}
	}
	return all, nil
}

func (r *Reader) listIn(f folder, height uint64) (copies []lazyCopy, _ error) {
	listed, err := r.listing(f.blocksPrefix(height / folderBlocks))
	for _, o := range listed[height] {
		copies = append(copies, sync.OnceValues(func() (*blockCopy, error) { return f.getBlock(r.ctx, o, height) }))
	}
	return copies, err
}

func (r *Reader) listing(prefix string) (map[uint64][]archive.Object, error) {
	list := sync.OnceValues(func() (map[uint64][]archive.Object, error) { return r.site.numbered(r.ctx, prefix) })
	first, _ := r.listings.LoadOrStore(prefix, list)
	return first.(func() (map[uint64][]archive.Object, error))()
}

// copies yields those of a block that can be read. It leaves in failure why another cannot, and ends if the archive
// does not answer.
func (r *Reader) copies(height uint64, failure *error) iter.Seq[*blockCopy] {
	return func(yield func(*blockCopy) bool) {
		listed, err := r.ahead.at(height)
		for i := 0; ; i++ {
			if err != nil && (*failure == nil || archive.IsLoss(*failure)) {
				*failure = err
			}
			if i == len(listed) || *failure != nil && !archive.IsLoss(*failure) {
				return
			}
			var c *blockCopy
			if c, err = listed[i](); err == nil && !yield(c) {
				return
			}
		}
	}
}

// attestation returns that of a block, from a copy of it or of the next, and the commitment that it attests.
func (r *Reader) attestation(height uint64, roots []route.TrustRoot, failure *error) ([]byte, route.Hash) {
	// A block's first copy nearly always settles it, and each further one costs a request.
	for _, most := range []int{1, -1} {
		for _, in := range []uint64{height, height + 1} {
			read := 0
			for c := range r.copies(in, failure) {
				untrusted := c.record.GetAttestation()
				if catchup.IsNote(untrusted) {
					_, untrusted = catchup.SplitNote(untrusted)
				}
				for _, root := range roots {
					if attested, err := r.verifiers.Attested(root, untrusted); err == nil && attested.Height == height {
						return untrusted, attested.Commitment
					}
				}
				if read++; read == most {
					break
				}
			}
		}
	}
	return nil, route.Hash{}
}

// Record returns an attested block whose events follow from the one before, which is nil for the first.
func (r *Reader) Record(height uint64, before *ledgerv1.Block) (_ *ledgerv1.Block, failure error) {
	attestation, commitment := r.attestation(height, r.roots, &failure)
	for c := range r.copies(height, &failure) {
		if attestation != nil && c.commitment == commitment && catchup.Follows(before, c.record) == nil {
			record := catchup.Alias(c.record)
			record.Attestation = attestation
			return record, nil
		}
	}
	return nil, cmp.Or(failure, fmt.Errorf("there is no proved copy of block %d: %w", height, archive.ErrMissing))
}

// furthest returns the last height of which the latest generation has a copy or a manifest, proved or not.
func (r *Reader) furthest() (height uint64, _ error) {
	f := r.lineage[0]
	last := func(prefix string) (uint64, error) {
		listed, err := r.listing(prefix)
		return slices.Max(slices.AppendSeq([]uint64{0}, maps.Keys(listed))), err
	}
	number, errFolders := last(f.name("b"))
	copied, errCopies := last(f.blocksPrefix(number))
	checkpointed, errManifests := last(f.name("c"))
	return max(copied, checkpointed, f.generation.Height), cmp.Or(errFolders, errCopies, errManifests)
}
