package decide

import "tidewater.example/ferry/internal/wire/attest/quorum"

// Seats says which nodes stand for the validators in office. Every threshold is taken from it, so that a spare counts
// for nothing, and two nodes with one key count once. It does not change once it is made.
type Seats struct {
	Validators int
	// Own says that this node has one, and Peers has the place of one peer for each other seat that is known.
	Own   bool
	Peers []int
}

// Seats prefers a peer that is connected to another with the same key.
func (n *Node) Seats() Seats {
	seats := Seats{Validators: len(n.turns), Own: n.selves() > 0}
	connected, taken := n.others(isConnected), make([]bool, len(n.turns))
	for place, p := range n.peers {
		if p.turn != noTurn && !taken[p.turn] && p.connected == connected[p.turn] {
			seats.Peers, taken[p.turn] = append(seats.Peers, place), true
		}
	}
	return seats
}

// Quorum is how many of them decide a block.
func (s Seats) Quorum() int { return quorum.Threshold(s.Validators) }

// BySeat returns one figure for each seat whose figure is known.
func BySeat[Figure any](s Seats, own Figure, of func(peer int) (_ Figure, known bool)) []Figure {
	figures := make([]Figure, 0, s.Validators)
	if s.Own {
		figures = append(figures, own)
	}
	for _, peer := range s.Peers {
		if figure, known := of(peer); known {
			figures = append(figures, figure)
		}
	}
	return figures
}

// TakeOverSeat comes before the Seat of a spare that has found the key of a validator in office. Another machine may
// have signed with it, which is a loss of memory like any start. So the node forgets all testimony, and catches up
// again. The caller must pass on no more reports from the links that are now open.
func (n *Node) TakeOverSeat() {
	if n.cleared {
		n.cleared, n.searching, n.searchedFrom = false, false, unasked
	}
	for _, p := range n.peers {
		p.Report, p.testimony, p.turn, p.heard, p.connected = Report{}, nil, noTurn, false, false
	}
}
