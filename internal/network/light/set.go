package light

import (
	"cmp"
	"maps"
	"slices"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/route"
)

// Node is a server of a ledger, as its reader lists it. One that is moving may be listed twice under its name.
type Node struct {
	Name string
	Key  identity.PublicKey
}

// Self is the name of a reader that is a node too. No network file can have it.
const Self = "this node"

// A Set is a ledger's seats, and the nodes that are known to hold them. A node has one seat at most, and nodes that
// share a seat count once. A Set never changes.
type Set struct {
	// Root has the seats' keys. It is empty for a named set.
	Root         route.TrustRoot
	size, enough int
	seats        map[string]int
}

// SetOf returns a root's validators, with no known holder.
func SetOf(root route.TrustRoot) Set {
	size := len(quorum.Validators(root.Data))
	return Set{Root: root, size: size, enough: quorum.Faulty(size) + 1, seats: map[string]int{}}
}

// Named returns a set in which each name is a seat. It is for nodes that hold no seat's key of their own: adapters, a
// simulated ledger's node, or one node whose own word is wanted.
func Named(nodes ...string) Set {
	seats := map[string]int{}
	for _, name := range nodes {
		if _, listed := seats[name]; !listed {
			seats[name] = len(seats)
		}
	}
	size := len(seats)
	return Set{size: size, enough: EnoughNamed(size), seats: seats}
}

// EnoughNamed is Enough for a named set of some size. One of them may lie even among two or three.
func EnoughNamed(size int) int { return max(quorum.Faulty(size)+1, min(size, 2)) }

// With returns the set in which a node has the first seat that its proofs of possession show, if they show any.
func (s Set) With(node Node, proofs [][]byte) Set {
	for seat, key := range quorum.Validators(s.Root.Data) {
		if identity.Possesses(node.Key, identity.PublicKey(key), proofs) {
			s.seats = maps.Clone(s.seats)
			s.seats[node.Name] = seat
			break
		}
	}
	return s
}

// Enough is the fewest seats among which one must be sound.
func (s Set) Enough() int { return max(s.enough, 1) }

// Quorum is how many seats are sure to be at work while the ledger makes blocks.
func (s Set) Quorum() int { return max(s.size-s.enough+1, s.enough) }

// Holds reports whether a node has a seat.
func (s Set) Holds(node string) bool {
	_, seated := s.seats[node]
	return seated
}

// Distinct returns, in order, the nodes that have a seat which no earlier one has.
func (s Set) Distinct(nodes ...string) (seated []string) {
	taken := map[int]bool{}
	for _, node := range nodes {
		if seat, holds := s.seats[node]; holds && !taken[seat] {
			seated, taken[seat] = append(seated, node), true
		}
	}
	return seated
}

// Count is how many seats some nodes hold between them.
func (s Set) Count(nodes ...string) int { return len(s.Distinct(nodes...)) }

// Vouch reports whether one of some nodes must be sound. A ledger that tolerates no faulty validator tolerates no
// faulty spare either, so its spares can stand in for a validator that has lost its data.
func (s Set) Vouch(nodes ...string) bool {
	return s.Count(nodes...) >= s.Enough() || s.enough == 1 && len(nodes) > 0
}

// Reached returns the greatest of the nodes' figures that a sound one is sure to have reached, if enough gave one.
func (s Set) Reached(figures map[string]int64) (_ int64, known bool) {
	highest := s.Distinct(slices.SortedFunc(maps.Keys(figures), func(a, b string) int {
		return cmp.Compare(figures[b], figures[a])
	})...)
	if len(highest) < s.Enough() {
		return 0, false
	}
	return figures[highest[s.Enough()-1]], true
}
