// Package rank orders a roster's relays for each route by rendezvous hashing.
//
// Every relay computes the same order from names alone, so relays never talk
// to each other. A relay that joins or leaves changes no other relays' order
// among themselves, and a ledger that joins changes nothing at all.
//
// The unit that is ranked is a source with a group of its destinations. The
// routes of one unit share their relays, so a block reaches an owner in one
// message and its header is verified once for all of them.
package rank

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// groups is the number of groups into which destinations fall. Fewer groups
// save messages and signatures; more spread a source over more relays.
const groups = 4

// A Unit stands for the routes that share one order of relays.
type Unit uint64

// Route returns the unit of the route from source to destination.
func Route(source, destination string) Unit {
	return Unit(mix(hash("source", source) + hash("destination", destination)%groups))
}

// A Roster is an immutable set of relays.
type Roster struct {
	names []string // sorted
	seeds map[string]uint64
}

// NewRoster returns the roster of the named relays, in whatever order they come.
func NewRoster(names []string) *Roster {
	r := &Roster{
		names: slices.Compact(slices.Sorted(slices.Values(names))),
		seeds: make(map[string]uint64, len(names)),
	}
	for _, name := range r.names {
		r.seeds[name] = hash("relay", name)
	}
	return r
}

// Len returns the number of relays.
func (r *Roster) Len() int { return len(r.names) }

// Equal reports whether two rosters name the same relays.
func (r *Roster) Equal(other *Roster) bool { return slices.Equal(r.names, other.names) }

// Has reports whether the relay is on the roster.
func (r *Roster) Has(relay string) bool {
	_, ok := r.seeds[relay]
	return ok
}

// Rank returns the number of relays above this one for the unit: 0 for its
// owner, and Len for a relay that is not on the roster.
func (r *Roster) Rank(unit Unit, relay string) int {
	seed, ok := r.seeds[relay]
	if !ok {
		return r.Len()
	}
	own, rank := score(unit, seed), 0
	for _, other := range r.seeds {
		if score(unit, other) > own {
			rank++
		}
	}
	return rank
}

// Above reports whether one relay ranks above another for the unit. A relay
// that is not on the roster is below all that are.
func (r *Roster) Above(unit Unit, higher, lower string) bool {
	high, hasHigh := r.seeds[higher]
	low, hasLow := r.seeds[lower]
	return hasHigh && (!hasLow || score(unit, high) > score(unit, low))
}

// Order returns the whole roster for the unit, owner first.
func (r *Roster) Order(unit Unit) []string {
	order := slices.Clone(r.names)
	slices.SortFunc(order, func(a, b string) int {
		if r.Above(unit, a, b) {
			return -1
		}
		return 1
	})
	return order
}

// score has no ties between distinct seeds, because mix is a bijection.
func score(unit Unit, seed uint64) uint64 { return mix(uint64(unit) ^ seed) }

func hash(kind, name string) uint64 {
	sum := sha256.Sum256([]byte("ferry/rank/" + kind + "\x00" + name))
	return binary.BigEndian.Uint64(sum[:])
}

// mix is the finalizer of the SplitMix64 generator.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
