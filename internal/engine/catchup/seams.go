package catchup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	historyv1 "tidewater.example/ferry/api/ferry/history/v1"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/files"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// A seam is the last block that a node had before it copied a state. The copy says nothing of the blocks up to there,
// which may be of a false history. It stays on the disk until they prove true, since the gap after it may close first.
type seam struct {
	Height     uint64
	TimeMs     int64
	Commitment route.Hash
	Digest     historyDigest
}

func seamAt(record *ledgerv1.Block) seam {
	at := seam{Height: record.GetHeight(), TimeMs: record.GetTimeUnixMs(), Commitment: event.CommitmentOf(record)}
	at.Digest.add(record)
	return at
}

func (n *Node) seams() ([]seam, error) {
	stored, err := files.Read(n.store.Seams())
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(stored) == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	seams := make([]seam, (len(stored)-1)/binary.Size(seam{})+1)
	if _, err := binary.Decode(stored, binary.BigEndian, seams); err != nil {
		_, path := n.store.Seams()
		return nil, fmt.Errorf("%w: %s is cut short", store.ErrCorrupt, path)
	}
	return seams, nil
}

func (n *Node) setSeams(seams []seam) error {
	disk, path := n.store.Seams()
	encoded, _ := binary.Append(nil, binary.BigEndian, seams) // every field has a fixed size
	return files.Replace(disk, path, encoded)
}

// lastSound returns the last attested block that is not damaged, or nil.
func (n *Node) lastSound() (*ledgerv1.Block, error) {
	height := n.store.Attested()
	own, err := n.store.Block(height)
	for ; errors.Is(err, store.ErrCorrupt); own, err = n.store.Block(height) {
		height--
	}
	if errors.Is(err, store.ErrNoBlock) {
		return nil, nil
	}
	return own, err
}

// noteSeam comes before a copy of the state.
func (n *Node) noteSeam() error {
	own, err := n.lastSound()
	if own == nil {
		return err
	}
	seams, err := n.seams()
	if err != nil || slices.Contains(seams, seamAt(own)) {
		return err
	}
	return n.setSeams(append(seams, seamAt(own)))
}

// CheckSeams follows Backfill, which may have gone by a block's time alone. It returns once every seam has proved true,
// or one false.
func (n *Node) CheckSeams(ctx context.Context) error { return n.checkSeams(ctx, false) }

// CheckTip returns once enough peers have the store's last attested block, or one of its blocks has proved false. Level
// is content with a store that is ahead of them, as one of a history that they have left may be.
func (n *Node) CheckTip(ctx context.Context) error {
	var foreign error
	err := n.persist(ctx, "confirm its last block", func(s *session) error {
		found, err := s.survey(ctx)
		if err != nil {
			return err
		}
		height := min(found.agreed, n.store.Attested())
		own, err := n.store.Block(height)
		if err != nil {
			return err
		}
		holds, err := seamAt(own).fits(ctx, s.agreedBlock)
		if err == nil && !holds {
			foreign = foreignError(height)
		} else if err == nil && height < n.store.Attested() {
			return fmt.Errorf("the nodes end at block %d", height)
		}
		return err
	})
	return cmp.Or(foreign, err)
}

// checkSeams forgets the seams if all prove true. A ledger's only node has the only history.
func (n *Node) checkSeams(ctx context.Context, timeWillDo bool) error {
	seams, err := n.seams()
	if err != nil || len(seams) == 0 || len(n.config.Peers.Get()) == 0 {
		return err
	}
	proved := true
	for _, own := range seams {
		var holds, exact bool
		if err := n.persist(ctx, "check its own blocks", func(s *session) (err error) {
			holds, exact, err = s.bearsOut(ctx, own, timeWillDo)
			return err
		}); err != nil {
			return err
		}
		if !holds {
			return foreignError(own.Height)
		}
		proved = proved && exact
	}
	if !proved {
		return nil
	}
	return n.setSeams(nil)
}

// bearsOut compares a seam with the block that has been copied after it, the catalog, the peers' block, or else the
// archive's. If its time will do, that is compared in the archive's place, since no live call may wait for the archive.
func (s *session) bearsOut(ctx context.Context, own seam, timeWillDo bool) (holds, exact bool, failures error) {
	if next, _ := s.store.Block(own.Height + 1); chained(next) {
		return reports(own.Commitment, next), true, nil
	}
	if s.config.Past != nil {
		if leaf, err := s.config.Past.Leaf(ctx, own.Height); err == nil {
			return own.hasLeaf(leaf), true, nil
		}
	}
	return s.othersBearOut(ctx, own, timeWillDo)
}

// othersBearOut is the part of bearsOut that goes by nothing of the node's own, and so can come before a copy.
func (s *session) othersBearOut(ctx context.Context, own seam, timeWillDo bool) (holds, exact bool, failures error) {
	if holds, failures = own.fits(ctx, s.agreedBlock); failures == nil {
		return holds, true, nil
	}
	leaf, unlisted := s.agreedLeaf(ctx, own.Height)
	if unlisted == nil {
		return own.hasLeaf(leaf), true, nil
	}
	failures = errors.Join(failures, unlisted)
	if timeWillDo && s.config.Dated != nil {
		if timeMs, err := s.config.Dated(ctx, own.Height); err == nil {
			return timeMs == own.TimeMs, false, nil
		}
	}
	if s.config.Vouched != nil {
		holds, err := own.fits(ctx, s.config.Vouched)
		if err == nil {
			return holds, true, nil
		}
		failures = errors.Join(failures, err)
	}
	return false, false, fmt.Errorf("nothing shows that its block %d is of the other nodes' history. If their copies "+
		"of that block and the next are lost for good, %s: %w", own.Height, startAfresh, failures)
}

func (own seam) hasLeaf(leaf route.Hash) bool {
	var listed historyDigest
	listed.addLeaf(leaf)
	return listed == own.Digest
}

// agreedLeaf returns a block's hash in the catalog of enough peers, which they keep when they let go of the block.
func (s *session) agreedLeaf(ctx context.Context, height uint64) (route.Hash, error) {
	span := catalog.SpanOf(height)
	read := func(ctx context.Context, peer *link) ([]byte, error) {
		// A span has no page until it is complete.
		tip, err := peer.Tip(ctx, &catchupv1.TipRequest{LeafOf: height})
		if err != nil || len(tip.GetLeaf()) == len(route.Hash{}) {
			return tip.GetLeaf(), err
		}
		answer, err := peer.past.Span(ctx, &historyv1.SpanRequest{Span: span})
		if err != nil {
			return nil, err
		}
		page, err := catalog.DecodePage(span, answer.GetPage())
		if err != nil || page.Leaves[height-catalog.FirstOf(span)] == (route.Hash{}) {
			return nil, fmt.Errorf("its catalog lacks block %d", height)
		}
		return page.Leaves[height-catalog.FirstOf(span)][:], nil
	}
	return fromAny(ctx, s, func(ctx context.Context, source *link) (route.Hash, error) {
		leaf, err := read(ctx, source)
		if err != nil {
			return route.Hash{}, err
		}
		return route.Hash(leaf), s.confirm(ctx, source, claim{leaf, read})
	})
}

// fits compares a seam with a source's block of that height or the next.
func (own seam) fits(ctx context.Context, read func(context.Context, uint64) (*ledgerv1.Block, error)) (bool, error) {
	same, errSame := read(ctx, own.Height)
	if errSame == nil {
		return seamAt(same) == own, nil
	}
	next, errNext := read(ctx, own.Height+1)
	if errNext == nil && chained(next) {
		return reports(own.Commitment, next), nil
	}
	return false, errors.Join(errSame, errNext)
}

func (s *session) agreedBlock(ctx context.Context, height uint64) (*ledgerv1.Block, error) {
	records, err := s.history(ctx, height, height)
	if err != nil {
		return nil, err
	}
	return records[0], nil
}
