package catchup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
)

// errFewCopies means that the state could be taken only on the word of peers that may all be faulty.
var errFewCopies = errors.New("too few nodes have later blocks than this one to vouch for their state")

var errParted = errors.New("the peers have another history")

// Level brings the store to at least a height, and as near the peers' tip as it can. It tries until it has,
// or the context ends. Meanwhile nothing else may write to the store, and no block may be sealed.
//
// Afterwards every block is attested, but for the last few if no peer has their attestations either.
// The history may have a gap, for Backfill.
func (n *Node) Level(ctx context.Context, atLeast uint64) error {
	if len(n.config.Peers.Get()) == 0 {
		if height := n.store.Height(); height < atLeast {
			return fmt.Errorf("%w: it had block %d, ends at block %d, and has no other node to catch up from",
				ErrBehind, atLeast, height)
		}
		return nil
	}
	parted := false
	err := n.persist(ctx, "catch up", func(s *session) error {
		err := s.level(ctx, atLeast)
		if parted = errors.Is(err, errParted) || err != nil && s.hasAnotherHistory(ctx); parted {
			return nil // No other attempt would end otherwise.
		}
		return err
	})
	if parted {
		return foreignError(n.store.Attested())
	}
	if err == nil {
		n.removeSpool() // A copy may have been begun, and not been needed after all.
	}
	return err
}

// hasAnotherHistory is true if this node's last block does not lead to the next one that enough peers agree on. Their
// writes would then never fit.
func (s *session) hasAnotherHistory(ctx context.Context) bool {
	height := s.store.Attested()
	if height == 0 {
		return false
	}
	next, err := s.agreedBlock(ctx, height+1)
	return err == nil && !s.ownLeadsTo(next)
}

// checkReplaceable fails unless the peers' history has this node's last block. Otherwise a copy could replace the only
// state of the true history.
func (s *session) checkReplaceable(ctx context.Context) error {
	own, err := s.lastSound()
	if own == nil {
		return err
	}
	holds, _, err := s.othersBearOut(ctx, seamAt(own), true)
	if err == nil && !holds {
		return errParted
	}
	return err
}

// survey is what the peers say of their tips.
type survey struct {
	tips map[*link]*catchupv1.TipResponse
	// agreed is attested on enough peers for one to be honest, and is the height to be level with.
	agreed uint64
	// rotated means that another trust root is in office or on some witness, so this node's may be retired.
	rotated bool
}

func (s *session) survey(ctx context.Context) (*survey, error) {
	own, err := s.tip()
	if err != nil {
		return nil, err
	}
	var spares map[*link]*catchupv1.TipResponse
	var asking sync.WaitGroup
	waiting, cancel := context.WithCancel(ctx)
	defer cancel()
	asking.Go(func() { spares, _ = askAll(waiting, s.spares(), 0, askTip) })
	tips, err := askAll(ctx, s.links, s.witnesses, askTip)
	defer time.AfterFunc(stragglerWait, cancel).Stop()
	asking.Wait()
	if err != nil {
		return nil, err
	}
	highest := slices.SortedFunc(maps.Values(tips), func(a, b *catchupv1.TipResponse) int {
		return cmp.Compare(b.GetAttested(), a.GetAttested())
	})
	found := &survey{tips: tips, agreed: highest[s.witnesses-1].GetAttested()}
	maps.Copy(found.tips, spares)
	found.rotated = !bytes.Equal(s.set.Root.Encode(), own.GetRoot()) ||
		slices.ContainsFunc(highest, func(tip *catchupv1.TipResponse) bool {
			return !bytes.Equal(tip.GetRoot(), own.GetRoot())
		})
	return found, nil
}

// spares are the peers whose word counts for nothing. They can still carry blocks that prove themselves.
func (s *session) spares() []*link {
	return slices.DeleteFunc(slices.Clone(s.all), func(peer *link) bool { return slices.Contains(s.links, peer) })
}

func askTip(ctx context.Context, peer *link) (*catchupv1.TipResponse, error) {
	return peer.Tip(ctx, &catchupv1.TipRequest{})
}

func (s *session) level(ctx context.Context, atLeast uint64) error {
	found, err := s.survey(ctx)
	if err != nil {
		return err
	}
	err = s.follow(ctx, found, atLeast)
	if errors.Is(err, errGone) && found.agreed > s.store.Height() {
		if err := s.checkReplaceable(ctx); err != nil {
			return err
		} else if err := s.copyState(ctx); err != nil {
			return err
		}
		return s.level(ctx, atLeast)
	}
	if errors.Is(err, errGone) {
		return fmt.Errorf("%w, and %d must. If the others' data is lost, stop the nodes and give `ferry restore` the "+
			"data of one that has it: %w",
			errFewCopies, s.witnesses, err)
	}
	return err
}

// follow takes blocks from each peer that has more, until the store is level.
func (s *session) follow(ctx context.Context, found *survey, atLeast uint64) error {
	if err := s.migrate(ctx, found.tips); err != nil {
		return err
	}
	var failures error
	for _, peer := range slices.Clone(s.all) {
		tip := found.tips[peer]
		if tip.GetAttested() <= s.store.Attested() && min(tip.GetCommitted(), atLeast) <= s.store.Height() {
			continue
		}
		if err := s.pull(ctx, peer, found, atLeast); err != nil {
			failures = errors.Join(failures, err)
			s.demote(peer)
		}
	}
	if s.store.Height() >= atLeast && s.store.Attested() >= found.agreed {
		return nil
	}
	return errors.Join(fmt.Errorf("block %d is wanted", max(atLeast, found.agreed)), failures)
}
