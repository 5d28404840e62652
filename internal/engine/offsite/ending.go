package offsite

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"

	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/storage/archive"
	"tidewater.example/ferry/internal/wire/route"
)

// A walk is the one judge of where a generation's blocks end. Starts, restores, vouches, settlements and listings all
// go by it. It begins at a block that its caller trusts, and goes on from one set of validators to the next: it finds
// the last block that the seats prove, and follows that block's rotation if it has one. So the blocks fix who signs the
// next, and what anybody else has left there shows nothing. See journal/one-reader.md.
type walk struct {
	*Reader
	f folder
	// sets are the Reader's, and those to which this folder's blocks have led. Another history's bind nobody else.
	sets []route.TrustRoot
	// ofFolder takes only proof that a block is of the folder's generation. An attestation is that only for the first.
	ofFolder bool
}

func (r *Reader) walk(f folder) *walk {
	return &walk{Reader: r, f: folder{r.site, f.generation}, sets: r.trusted()}
}

// An ending is a walk's answer: the blocks end at last, unless there is a doubt.
type ending struct {
	// last is zero if no block is proved, and attested is the last of those whose attestation was read.
	last, attested route.Attested
	// doubt is why the walk cannot tell whether later blocks were made, and strangeMs the latest time that those
	// claim.
	doubt     error
	strangeMs int64
	// isClaimed says that a seat has left something for a later block. That proves nothing, but if the archive has lost
	// the other copies, the block may have been attested.
	isClaimed bool
}

// A stretch is what a walk has found under one list of sets.
type stretch struct {
	ending
	// knowsSeats says that the walk knows who attests the block after the last.
	knowsSeats bool
	// beyond has what proves nothing, by height.
	beyond map[uint64]evidence
}

// end looks for the blocks after a height. Its last is that height's or earlier, or zero, if there are none.
func (w *walk) end(after uint64) (ending, error) {
	s, err := w.climb(after)
	if err == nil && s.last.Height == 0 && len(s.beyond) > 0 && !w.ofFolder {
		// Only the caller's own blocks can say who follows them. Its last may have been decided and not copied.
		s, err = w.climb(max(after, 2) - 2)
	}
	if err != nil {
		return ending{}, err
	}
	next := max(s.last.Height, after) + 1
	var strange error
	for _, height := range slices.Sorted(maps.Keys(s.beyond)) {
		found := s.beyond[height]
		if height < next {
			continue
		}
		s.isClaimed = s.isClaimed || height == next && len(found.claimants) > 0
		// Every block of a ledger with no gaps has a copy from more seats than may lie.
		if found.sealed != nil && (!w.site.Gapless || w.areEnough(found.claimants)) {
			s.doubt = mayHave(height, found.sealed)
		}
		if found.strange != nil && (!s.knowsSeats || height > s.last.Height+1) {
			strange, s.strangeMs = mayHave(height, found.strange), max(s.strangeMs, found.strangeMs)
		}
	}
	if strange != nil && w.site.Gapless && !w.ofFolder {
		if isWhole, err := w.keepsAllFrom(next, s.knowsSeats); isWhole || err != nil {
			return s.ending, err
		}
	}
	s.doubt = cmp.Or(s.doubt, strange)
	return s.ending, nil
}

func mayHave(height uint64, why error) error {
	return fmt.Errorf("it may have a block %d: %w", height, why)
}

// keepsAllFrom reports whether a ledger with no gaps would have left a block here that its seats prove, had it made the
// one at a height. Its validators must have been writing here, and must not have pruned that block.
func (w *walk) keepsAllFrom(height uint64, hasWrittenHere bool) (bool, error) {
	gates, err := w.site.Gates(w.ctx, w.f.generation)
	hasWrittenHere = hasWrittenHere || slices.ContainsFunc(w.sets, gates.Covers)
	return hasWrittenHere && !w.areEnough(gates.prunedAt(height)), err
}

// climb follows the blocks after a height through their rotations.
func (w *walk) climb(after uint64) (reached stretch, _ error) {
	for {
		s, seated, err := w.lastOfSets(max(after, reached.last.Height))
		if s.last.Height == 0 {
			s.ending, s.knowsSeats = reached.ending, reached.knowsSeats
		}
		if reached = s; err != nil || slices.ContainsFunc(w.sets, seated.Equal) {
			return reached, err
		}
		w.sets = append(w.sets, seated)
	}
}

// lastOfSets finds the last block after a height that the known seats prove. It also returns the set to which that
// block rotates, or else a known one.
func (w *walk) lastOfSets(after uint64) (s stretch, seated route.TrustRoot, failure error) {
	s.beyond, seated = map[uint64]evidence{}, w.sets[0]
	var isInOffice, hasStrange bool
	for height, isWorthReading := range w.heights(after, &failure) {
		if height < s.last.Height {
			break
		}
		found, err := w.glance(height, isWorthReading, hasStrange && height > s.last.Height)
		if err != nil {
			return s, seated, err
		}
		if s.attested.Height == 0 {
			s.attested = found.attested
		}
		if s.last.Height == 0 && found.proved.Height > 0 {
			s.last, isInOffice = found.proved, found.isInOffice
		} else if s.last.Height == 0 && found.attested.Height > after && !w.ofFolder {
			s.last, isInOffice = found.attested, true
		}
		if record := found.records[s.last.Commitment]; record != nil {
			next, err := catchup.RootAfter(record, seated)
			if err == nil {
				seated, s.knowsSeats = next, isInOffice
			}
			break
		}
		s.beyond[height], hasStrange = found, hasStrange || found.strange != nil
	}
	return s, seated, failure
}

// glance reads no more of a height than can change the answer. Once the walk has met strangers, that is only what
// enough seats may prove.
func (w *walk) glance(height uint64, isWorthReading, hasStrange bool) (evidence, error) {
	unread := evidence{strange: errStrangers}
	if !isWorthReading {
		return unread, nil
	}
	ofSeats, others, err := w.exhibits(height)
	var tags []string
	for _, x := range ofSeats {
		tags = append(tags, tagIn(x.Object))
	}
	if unread.claimants = tags; err != nil || hasStrange && !w.areEnough(tags) && len(tags)+len(others) > 0 {
		return unread, err
	}
	return w.examine(height, slices.Concat(ofSeats, others))
}

// heights yields those after one of which the folder has any object, from the last down. A node does not read what too
// few stores have to prove anything, unless it is near, and takes the last height of such a folder for all of it. So
// one faulty node's store costs it a bounded time.
func (w *walk) heights(after uint64, failure *error) iter.Seq2[uint64, bool] {
	const near = 4
	return func(yield func(uint64, bool) bool) {
		folders, errFolders := w.listing(w.f.name("b"))
		manifests, errManifests := w.listing(w.f.name("c"))
		if *failure = cmp.Or(errFolders, errManifests); *failure != nil {
			return
		}
		byFolder := map[uint64][]uint64{}
		for number := range folders {
			byFolder[number] = nil
		}
		for height := range manifests {
			byFolder[height/folderBlocks] = append(byFolder[height/folderBlocks], height)
		}
		for _, number := range slices.Backward(slices.Sorted(maps.Keys(byFolder))) {
			if number < (after+1)/folderBlocks {
				return
			}
			heights, copies := byFolder[number], map[uint64][]archive.Object(nil)
			if number > (after+near)/folderBlocks && !w.heeds(folders[number]) {
				heights = append(heights, number*folderBlocks+folderBlocks-1)
			} else if copies, *failure = w.listing(w.f.blocksPrefix(number)); *failure != nil {
				return
			}
			heights = slices.AppendSeq(heights, maps.Keys(copies))
			slices.Sort(heights)
			for _, height := range slices.Backward(slices.Compact(heights)) {
				isHeeded := height <= after+near || w.heeds(slices.Concat(copies[height], manifests[height]))
				if height > after && !yield(height, isHeeded) {
					return
				}
			}
		}
	}
}

// heeds is false only for a node of a ledger with no gaps, and for objects that a faulty node's store alone may have.
func (r *Reader) heeds(listed []archive.Object) bool {
	return !r.site.Gapless || r.site.Archive().IsWhole() || r.site.IsCorroborated(listed)
}
