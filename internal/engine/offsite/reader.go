package offsite

import (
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
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/route"
)

// ErrEmpty means that no validator has written to a site.
var ErrEmpty = errors.New("it has no checkpoint and no copy of a block")

// Reader finds the history that a site has kept. It is for one goroutine, and one job.
type Reader struct {
	site      *Site
	ctx       context.Context
	verifiers *route.Verifiers
	// roots are where trust starts: the sets that the machine knows, oldest first. learned are those to which the
	// ledger's own blocks have led from there.
	roots, learned []route.TrustRoot
	owners         owners
	// folders has one for each generation, from the latest down to the zero one. Any node can make one.
	folders []folder
	// lineage is nil until a generation is chosen. It then has the folders from that one down.
	lineage  []folder
	listings sync.Map
	ahead    *ahead[[]lazyCopy]
	// onlyInOffice is as FollowInOffice has set it.
	onlyInOffice bool
	// joined and joinedAt are zero, or as Join has set them.
	joined   generation.Generation
	joinedAt uint64
}

type lazyCopy struct {
	archive.Object
	read func() (*blockCopy, error)
}

// Read lists a site's generations. The caller ends the context when it has finished with the Reader.
func Read(ctx context.Context, site Site, verifiers *route.Verifiers, roots []route.TrustRoot) (*Reader, error) {
	site = *site.in(site.Archive().Everywhere())
	r := &Reader{site: &site, ctx: ctx, verifiers: verifiers, roots: roots}
	listed, err := site.List(ctx, "g", site.Versioned)
	if err != nil {
		return nil, err
	} else if len(listed) == 0 {
		return nil, fmt.Errorf("%w of ledger %s", ErrEmpty, site.Ledger)
	}
	if site.Gapless && !site.Archive().IsWhole() {
		// A recovery announces its generation in every store, however few validators it seats.
		announced, err := site.List(ctx, site.fencesPrefix(), false)
		if listed = append(listed, announced...); err != nil {
			return nil, err
		}
	}
	named := map[generation.Generation][]archive.Object{}
	for _, o := range listed {
		name := strings.TrimPrefix(strings.TrimPrefix(o.Name, site.fencesPrefix()), "g")
		if g, err := generation.Parse(name); err == nil && !g.Rehearsal {
			named[g] = append(named[g], o)
		}
	}
	maps.DeleteFunc(named, func(_ generation.Generation, listed []archive.Object) bool { return !r.heeds(listed) })
	named[generation.Generation{}] = nil
	for _, g := range slices.Backward(slices.SortedFunc(maps.Keys(named), generation.Compare)) {
		r.folders = append(r.folders, folder{r.site, g})
	}
	r.ahead = readAhead(r.list)
	r.owners, err = site.readOwners(ctx, roots...)
	return r, err
}

func (r *Reader) trusted() []route.TrustRoot { return slices.Concat(r.roots, r.learned) }

// list returns the copies of a block that the lineage has. One from before the base may be in any folder, and so may
// one of a history that was left.
func (r *Reader) list(height uint64) (copies []lazyCopy, _ error) {
	folders := r.lineage
	if height > folders[0].generation.Height {
		folders = folders[:1]
	}
	for _, f := range folders {
		listed, err := r.listing(f.blocksPrefix(height / folderBlocks))
		if err != nil {
			return nil, err
		}
		for _, o := range listed[height] {
			copies = append(copies, lazyCopy{o, sync.OnceValues(func() (*blockCopy, error) {
				c, err := f.getBlockOfAnySize(r.ctx, o, height)
				if err == nil && c.layout != nil {
					c.joined = func() (*blockCopy, error) { return r.join(f, c, copies) }
				}
				return c, err
			})})
		}
	}
	if len(copies) > 0 {
		// The first is enough, unless it is damaged. No other is kept once joined, since a head costs a liar little.
		if first, err := copies[0].read(); err == nil && first.layout != nil {
			whole, err := first.whole()
			first.joined = func() (*blockCopy, error) { return whole, err }
		}
	}
	return copies, nil
}

func (r *Reader) listing(prefix string) (map[uint64][]archive.Object, error) {
	list := sync.OnceValues(func() (map[uint64][]archive.Object, error) { return r.site.numbered(r.ctx, prefix) })
	first, _ := r.listings.LoadOrStore(prefix, list)
	return first.(func() (map[uint64][]archive.Object, error))()
}

// copies yields those of a block that can be read. It leaves in failure why another cannot, and ends if the archive
// does not answer.
func (r *Reader) copies(height uint64, failure *error) iter.Seq[*blockCopy] {
	listed, err := r.ahead.at(height)
	note(failure, err)
	return r.readable(listed, failure)
}

func (r *Reader) readable(listed []lazyCopy, failure *error) iter.Seq[*blockCopy] {
	return func(yield func(*blockCopy) bool) {
		for _, lazy := range listed {
			if isSilence(*failure) {
				return
			}
			c, err := lazy.read()
			if err == nil && !yield(c) {
				return
			}
			isNoCopy := errors.Is(err, archive.ErrJunk) && !isNamedFor(lazy.Object, r.trusted()...) ||
				archive.IsLoss(err) && r.owners.isForeign(lazy.Object)
			if !isNoCopy {
				note(failure, err)
			}
		}
	}
}

// wholly yields each of some copies with all its events and writes. It leaves in failure why it cannot for another.
func wholly(copies iter.Seq[*blockCopy], failure *error) iter.Seq[*blockCopy] {
	return func(yield func(*blockCopy) bool) {
		for c := range copies {
			whole, err := c.whole()
			if note(failure, err); err == nil && !yield(whole) {
				return
			}
		}
	}
}

// isSilence reports whether an error leaves it open what the archive has.
func isSilence(err error) bool { return err != nil && !archive.IsLoss(err) }

// note keeps the first silence, or else the last loss.
func note(failure *error, err error) {
	if err != nil && !isSilence(*failure) {
		*failure = err
	}
}

// attestations yields what may be those of a block, from its copies and from the notes in the next one's.
func (r *Reader) attestations(height uint64, failure *error) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		// A block's first copy nearly always settles it, and each further one costs a request.
		for _, firstAlone := range []bool{true, false} {
			for _, in := range []uint64{height, height + 1} {
				for c := range r.copies(in, failure) {
					if untrusted, of := c.attestation(); of == height && len(untrusted) > 0 && !yield(untrusted) {
						return
					} else if firstAlone {
						break
					}
				}
			}
		}
	}
}

// Records follows Rebuild. It yields each copy of a block with each attestation that may be its own, and then with
// none. The caller must prove them.
func (r *Reader) Records(height uint64) iter.Seq2[*ledgerv1.Block, error] {
	return func(yield func(*ledgerv1.Block, error) bool) {
		var failure error
		with := func(attestation []byte) bool {
			for c := range wholly(r.copies(height, &failure), &failure) {
				record := catchup.Alias(c.record)
				if record.Attestation = attestation; !yield(record, nil) {
					return false
				}
			}
			return true
		}
		for attestation := range r.attestations(height, &failure) {
			if !with(attestation) {
				return
			}
		}
		if with(nil) && failure != nil {
			yield(nil, failure)
		}
	}
}
