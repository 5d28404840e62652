package hindsight

import (
	"context"
	"fmt"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// A bucket may have gone back with the disks. So a cold start that it has spared the wait for a peer stays in doubt
// about that peer, across restarts, until it has answered. See journal/unheard-peers.md.

// peersAmong leaves out the members that the data has never approved, and so cannot have called.
func (t Tip) peersAmong(unheard []Unheard) []Unheard {
	return Only(unheard, func(u Unheard) bool {
		_, isPeer := t.Heads[u.Name]
		return u.Role == Member && u.ID == "" && isPeer
	})
}

// IsInDoubt reports whether the last search that had such peers has yet to hear them all.
func (s *Search) IsInDoubt() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.memory.InDoubt
}

// TakeUpDoubt returns once a node that shares its siblings' doubt would remember that. Its next start might otherwise
// doubt nobody, and pass for one that has heard all.
func (s *Search) TakeUpDoubt(tip Tip) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.setDoubt(tip, true)
}

// noteDoubt returns the names of the peers that the node goes on without, once it would remember that there are any.
func (s *Search) noteDoubt(tip Tip, unheard []Unheard) (names []string, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if tip.CheckFence != nil && tip.IsCold() || tip.Running || s.memory.InDoubt {
		for _, peer := range tip.peersAmong(unheard) {
			names = append(names, peer.Name)
		}
	}
	return names, s.setDoubt(tip, names != nil)
}

// setDoubt needs the lock.
func (s *Search) setDoubt(tip Tip, isInDoubt bool) error {
	if s.memory.InDoubt == isInDoubt {
		return nil
	}
	if s.memory.InDoubt, s.memory.DoubtedAfter, s.memory.DoubtedRoot = isInDoubt, 0, nil; isInDoubt {
		s.memory.DoubtedAfter, s.memory.DoubtedRoot = tip.soundUpTo(), tip.Root.Encode()
	}
	return s.memory.store(s.disk, s.dir)
}

// earlier lists the first block of each set of validators. The ledger may have gone past a lost block, which is
// then the last that a keeper has of one of those. No note says where, if the node is new or has booted.
func (s *Search) earlier(tip Tip) (heights []uint64) {
	if tip.CheckWitness == nil || tip.Registry == nil || !tip.IsCold() && !tip.Running && !s.IsInDoubt() {
		return nil
	}
	heights = []uint64{1}
	for _, rotation := range tip.Registry.Rotations {
		heights = append(heights, rotation+1)
	}
	return heights
}

// soundUpTo is where a doubt seems to begin. A node that takes up its siblings' doubt, or their blocks, cannot tell.
func (t Tip) soundUpTo() uint64 {
	if t.Running {
		return 0
	}
	return min(t.Height, t.Found)
}

// doubted returns where the node's data ended when its doubt began, if it has one.
func (s *Search) doubted() (_ Tip, isInDoubt bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	root, err := route.DecodeTrustRoot(s.memory.DoubtedRoot)
	return Tip{Height: s.memory.DoubtedAfter, Root: root}, s.memory.InDoubt && err == nil
}

// CheckTaken fails if a peer has taken a segment that a state has not made. A restored peer has no attestations, and
// the ledger may have made other segments of those numbers since, so only the link tells. A zero link is not compared.
func CheckTaken(state *broker.View, peer string, taken route.Cursor) error {
	head, made, known := state.Outgoing(peer)
	if !known || state.Gone(peer) || taken.Segment < made.Segment {
		return nil
	}
	if unacked, isKept := state.Segment(peer, taken.Segment); isKept {
		made = unacked.Head
	}
	if taken.Segment > head.Segment || taken.Link != (route.Hash{}) && taken != made {
		return fmt.Errorf("%w, number %d", sighting.ErrLostSegment, taken.Segment)
	}
	return nil
}

// CheckWitness fails if a member shows a search another block of this generation than the node's own. The ledger may
// have gone on in doubt, so that a lost block is no longer a later one, and the node may have no note of that. Where it
// knows of no doubt, only a block that came before its own counts. Validators that had left before the doubt may have
// lost their keys, so their word only keeps that member unheard.
func (s *Search) CheckWitness(ctx context.Context, tip Tip, own Chain, source string, untrusted [][]byte) error {
	began, isInDoubt := s.doubted()
	if !isInDoubt {
		began = Tip{Height: tip.soundUpTo(), Root: tip.Root}
	}
	// A block that the node has yet to copy may be any. One that its own data has lost is taken for the one shown.
	mayLack := began.Height
	if own.Partial {
		mayLack = 0
	}
	base := own.Generation.Height
	retired, err := own.RetiredAfter(base)
	if err != nil {
		return err
	}
	for _, root := range append(retired, own.Root) {
		proofs, err := s.Weigh(Tip{Height: base, GenesisMs: own.GenesisMs, Root: root}, source, untrusted)
		if err != nil {
			return err
		}
		isInOffice := root.Equal(own.Root)
		for _, proof := range proofs {
			isFirst := proof.timeMs <= own.TimeMs
			if proof.Height <= own.Height {
				block, err := own.Block(ctx, proof.Height)
				isFirst = err == nil && proof.precedes(block)
				isOwn := err == nil && event.CommitmentOf(block) == proof.commitment
				if err != nil && proof.Height > mayLack {
					return fmt.Errorf("%w: %w", errUnread, err)
				} else if isOwn || proof.Height <= began.Height && !isFirst {
					continue
				}
			} else if isInOffice {
				continue // The search finds a later block.
			}
			if isFirst && (isInOffice || root.Equal(began.Root)) {
				return s.rival(proof)
			}
			return anotherBlock(proof)
		}
	}
	return s.checkBeforeBase(ctx, own, mayLack, source, untrusted)
}

// checkBeforeBase fails if a member shows a block whose place the generation's own has taken. A restore may have begun
// it on data that had gone on in doubt. Only an operator can tell whether that block was given up, so no node stops.
func (s *Search) checkBeforeBase(
	ctx context.Context, own Chain, mayLack uint64, source string, untrusted [][]byte,
) error {
	if own.Generation.Height == 0 {
		return nil
	}
	retired, _ := own.RetiredAfter(0) // A restore may have given up the block of a rotation.
	tip := Tip{GenesisMs: max(own.GenesisMs, own.Generation.VouchedMs)}
	for _, tip.Root = range append(retired, own.Root) {
		proofs, err := s.Weigh(tip, source, untrusted)
		if err != nil {
			return err
		}
		for _, proof := range proofs {
			if proof.Height > min(own.Generation.Height, own.Height) {
				continue
			} else if block, err := own.Block(ctx, proof.Height); err == nil && proof.precedes(block) {
				return anotherBlock(proof)
			} else if err != nil && proof.Height > mayLack {
				return fmt.Errorf("%w: %w", errUnread, err)
			}
		}
	}
	return nil
}

func anotherBlock(proof *Proof) error {
	return fmt.Errorf("it holds an attestation of another block %d than this node's", proof.Height)
}
