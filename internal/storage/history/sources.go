package history

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/archive"
)

// An offer is a copy of a block, which has yet to be proved.
type offer struct {
	block *ledgerv1.Block
	// sibling names the node that gave it. Otherwise again reads the same copy in the archive.
	sibling string
	again   *shortcut
	// pinned says that it was read by the node's pin. undisputed says that the node itself wrote it before rules 5,
	// and no other blocks at those heights.
	pinned, undisputed bool
}

// A source yields each copy that it has of a block, or why it cannot.
type source func(ctx context.Context, height uint64) iter.Seq2[offer, error]

// archiveSources returns those that must be tried before the siblings, and those after.
func (s *search) archiveSources() (before, after []source) {
	var usual, rare []source
	for _, place := range s.reach {
		versioned := s.hasVersions(place)
		listed := func(versions bool) source {
			return s.inPlace(place, func() ([]source, error) {
				listed, err := s.list(place, versions)
				return []source{fromCopy(listed)}, err
			})
		}
		if s.entered {
			usual = append(usual, listed(false))
		}
		if s.entered && versioned {
			rare = append(rare, listed(true))
		}
		usual = append(usual, s.inPlace(place, func() ([]source, error) { return s.pinnedCopy(place) }))
		rare = append(rare,
			s.inPlace(place, func() ([]source, error) { return unlistedCopies(s.ctx, place, s.span, versioned) }),
			s.inPlace(place, func() (copies []source, _ error) {
				for pin := range s.siblingsPins(s.ctx, s.span) {
					copies = append(copies, fromOld(place, pin, versioned, offer{}))
				}
				return copies, nil
			}))
	}
	if s.isDropped(s.span) {
		return usual, rare
	}
	return nil, slices.Concat(usual, rare)
}

// list finds the span's objects in a place.
func (s *search) list(place *archive.Archive, versions bool) (*archive.Copy, error) {
	return place.Span(s.span, s.entry.Key).List(s.ctx, versions)
}

// hasVersions reports whether a place is said to keep them, and has not been seen to fail at that. The setting and the
// probe say nothing of a former place.
func (h *History) hasVersions(place *archive.Archive) bool {
	why := *h.unsafe.Load()
	return place != h.archive || h.config.Versioned && (why == nil || errors.Is(why, errUnprobed))
}

// inPlace joins the sources that are found in a place when the first block is wanted. A place that has once failed to
// answer is not waited for again.
func (s *search) inPlace(place *archive.Archive, find func() ([]source, error)) source {
	found := sync.OnceValue(func() []source {
		sources, err := find()
		return append([]source{failing(err)}, sources...)
	})
	return func(ctx context.Context, height uint64) iter.Seq2[offer, error] {
		if err := s.silent[place]; err != nil {
			return failing(err)(ctx, height)
		}
		return func(yield func(offer, error) bool) {
			for _, read := range found() {
				for offered, err := range read(ctx, height) {
					offered.again = &shortcut{s.span, place, read}
					if !yield(offered, s.noteSilence(place, err)) || s.silent[place] != nil {
						return
					}
				}
			}
		}
	}
}

func (s *search) noteSilence(place *archive.Archive, err error) error {
	if err != nil && !archive.IsLoss(err) {
		s.silent[place] = err
	}
	return err
}

// failing yields an error, unless that is nil.
func failing(err error) source {
	return func(context.Context, uint64) iter.Seq2[offer, error] {
		return func(yield func(offer, error) bool) {
			if err != nil {
				yield(offer{}, err)
			}
		}
	}
}

func fromCopy(listed *archive.Copy) source {
	return func(ctx context.Context, height uint64) iter.Seq2[offer, error] {
		return func(yield func(offer, error) bool) {
			for block, err := range listed.Blocks(ctx, height) {
				if !yield(offer{block: block}, err) {
					return
				}
			}
		}
	}
}

func fromOld(place *archive.Archive, manifest *archive.OldManifest, versions bool, standing offer) source {
	return func(ctx context.Context, height uint64) iter.Seq2[offer, error] {
		return func(yield func(offer, error) bool) {
			block, err := place.OldBlock(ctx, manifest, height, versions)
			yield(offer{block: block, pinned: standing.pinned, undisputed: standing.undisputed}, err)
		}
	}
}

func (s *search) pinnedCopy(place *archive.Archive) ([]source, error) {
	pin, err := s.ownPin(s.span)
	if pin == nil && !s.entered {
		pin, err = s.pin(s.ctx, s.span)
	}
	if pin == nil {
		return nil, err
	}
	return []source{fromOld(place, pin, s.hasVersions(place), offer{pinned: true})}, nil
}

// unlistedCopies finds the copies of a span that the node can open without the catalog. They may be of any history.
func unlistedCopies(
	ctx context.Context, place *archive.Archive, span uint64, versions bool,
) (copies []source, failure error) {
	for listed, err := range place.Copies(ctx, span, versions) {
		if err == nil {
			copies = append(copies, fromCopy(listed))
		} else if failure = err; !archive.IsLoss(err) {
			return nil, err
		}
	}
	var old []*archive.OldManifest
	for manifest, err := range place.OldManifests(ctx, span, versions) {
		if err == nil {
			old = append(old, manifest)
		} else if failure = err; !archive.IsLoss(err) {
			return nil, err
		}
	}
	for _, manifest := range old {
		disputed := slices.ContainsFunc(old, func(other *archive.OldManifest) bool {
			sameBlocks := other.SameParts(manifest) || len(other.Note) > 0 && bytes.Equal(other.Note, manifest.Note)
			return other.Own && !sameBlocks
		})
		copies = append(copies, fromOld(place, manifest, versions, offer{undisputed: manifest.Own && !disputed}))
	}
	return copies, failure
}
