package catchup

import (
	"bytes"
	"context"
	"maps"
	"slices"

	catchupv1 "tidewater.example/ferry/api/ferry/catchup/v1"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

// Seats is what a node knows of the validators.
type Seats struct {
	Root route.TrustRoot
	// Peers have each proved that they hold another key of the root.
	Peers []string
	// Level says that the root is the present one: the node has caught up with a quorum, and is in touch with one.
	Level bool
}

func (s Seats) validators() int { return len(quorum.Validators(s.Root.Data)) }

func (n *Node) seats() Seats {
	if n.config.Seats == nil {
		return Seats{}
	}
	return n.config.Seats()
}

// takingTheWordOf returns a session that believes so many of these peers.
func (s *session) takingTheWordOf(enough int, links []*link) *session {
	return &session{Node: s.Node, links: links, witnesses: enough}
}

// amongStocked returns a session that leaves out the peers which say that they have no block, or nil if that asks for
// no fewer witnesses. Such a peer is a spare or counts as faulty, so the same rule serves for the rest.
func (s *session) amongStocked(ctx context.Context) *session {
	least := min(len(s.links)/3+1, max(leastBesideSpares, quorum.Threshold(s.config.Validators)))
	if s.config.Validators == 0 || least >= s.witnesses {
		return nil
	}
	tips, _ := askAll(ctx, s.links, least, askTip) // A peer that is silent stays in.
	stocked := slices.DeleteFunc(slices.Clone(s.links), func(peer *link) bool {
		return tips[peer] != nil && tips[peer].GetCommitted() == 0
	})
	if enough := max(least, s.witnessesAmong(len(stocked))); enough < s.witnesses {
		return s.takingTheWordOf(enough, stocked)
	}
	return nil
}

// amongValidators returns a session in which the validators alone are enough, or nil. It is for a ledger
// whose spares are away or behind: all the nodes that can tell name the same validators.
// See journal/bug-absent-spares-keep-ledger-halted.md.
func (s *session) amongValidators(ctx context.Context) *session {
	seats := s.seats()
	// A validator that has become a spare still has its key.
	enough := quorum.LiarsIfShrunk(seats.validators(), seats.validators()) + 1
	if s.store.Height() == 0 {
		// It knows only the first validators, whose keys may have been retired long ago.
		enough = quorum.Threshold(seats.validators())
	} else if signers := quorum.Threshold(seats.validators()); len(seats.Peers)+1 >= signers {
		// A quorum is in touch, and may share no more validators with the one that made the last block.
		enough = min(enough, 2*signers-seats.validators())
	}
	if enough >= s.witnesses || len(seats.Peers) < enough {
		return nil
	}
	tips, err := askAll(ctx, s.links, enough, askTip)
	if err != nil {
		return nil
	}
	own, err := s.tip()
	if err != nil {
		return nil
	}
	// A peer that is no further than this node can neither confirm nor contradict anything. But once this node has
	// copied a rotation, its seats are retired, and every peer that has that rotation too must be heard.
	retired := !bytes.Equal(own.GetRoot(), seats.Root.Encode())
	maps.DeleteFunc(tips, func(_ *link, tip *catchupv1.TipResponse) bool {
		return tip.GetCommitted() <= own.GetCommitted() && (!retired || !bytes.Equal(tip.GetRoot(), own.GetRoot()))
	})
	var seated, answering []*link
	named, answeringSeats := map[string]bool{}, 0
	for _, peer := range s.links {
		isSeated := slices.Contains(seats.Peers, peer.name)
		if isSeated {
			seated = append(seated, peer)
		}
		if tip := tips[peer]; tip != nil {
			answering, named[string(tip.GetRoot())] = append(answering, peer), true
			if isSeated {
				answeringSeats++
			}
		}
	}
	switch {
	case len(named) > 1:
		return nil
	case named[string(seats.Root.Encode())], len(named) == 0 && !retired:
		return s.takingTheWordOf(enough, seated)
	case answeringSeats < enough:
		return nil
	}
	// This node has missed a rotation, so the keys that they have proved are retired, and all that answer must agree.
	// If all of those lie, they could as well have said that there was none.
	return s.takingTheWordOf(len(answering), answering)
}
