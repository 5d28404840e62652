package catchup

import (
	"slices"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// Witnesses is how many peers must now agree for one of them to be honest, on a state, a block or an archived span.
//
// That is one more than the validators and spares that may lie. Only a node that is level knows how many validators
// there are. Any other allows for every smaller set, and wants over a third of the nodes, since every spare may have
// been seated.
func (n *Node) Witnesses() int {
	peers := len(n.config.Peers)
	if seats := n.seats(); seats.Level {
		return max(quorum.Liars(peers+1, seats.validators())+1, min(peers/3+1, leastBesideSpares))
	}
	return n.witnessesAmong(peers)
}

// Seated reports whether some peers hold more of the present seats than may lie, whatever the spares do. Only a node
// that is level can tell.
func (n *Node) Seated(peers []string) bool {
	seats, held := n.seats(), 0
	for _, seated := range seats.Peers {
		if slices.Contains(peers, seated) {
			held++
		}
	}
	return seats.Level && held > quorum.Faulty(seats.validators())
}

// leastBesideSpares is how far the count may fall for spares.
const leastBesideSpares = 3

// witnessesAmong is Witnesses for a node that is behind, if it had only so many peers.
func (n *Node) witnessesAmong(peers int) int {
	byFile, byState := quorum.LiarsIfShrunk(peers+1, n.config.Validators), quorum.Liars(peers+1, n.seats().validators())
	return max(peers/3, byFile, byState) + 1
}
