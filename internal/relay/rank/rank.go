// Package rank orders a roster's relays for each route by rendezvous hashing.
//
// Every relay computes the same order from the network file alone, so relays
// never talk to each other. A relay that joins or leaves changes no other relays' order
// among themselves, and a ledger that joins changes nothing at all.
//
// The unit that is ranked is a source with a group of its destinations. The
// routes of one unit share their relays, so a block reaches an owner in one
// message and its header is verified once for all of them. See journal/ranking.md.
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
type Unit struct {
	source string
	seed   uint64
}

// Route returns the unit of the route from source to destination.
func Route(source, destination string) Unit {
	return Unit{source, mix(hash("source", source) + hash("destination", destination)%groups)}
}

// Sites says where relays and ledgers stand, by their names. Any of them may be left out.
type Sites struct{ Relays, Ledgers map[string]string }

// A Roster is an immutable set of relays.
type Roster struct {
	names []string // sorted
	seeds map[string]uint64
	sites Sites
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

// In returns the same roster, with the relays in a source's site ranked above all others for its units.
func (r *Roster) In(sites Sites) *Roster { return &Roster{r.names, r.seeds, sites} }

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
	own, rank := r.claim(unit, relay), 0
	for _, other := range r.names {
		if r.claim(unit, other).beats(own) {
			rank++
		}
	}
	return rank
}

// Above reports whether one relay ranks above another for the unit. A relay
// that is not on the roster is below all that are.
func (r *Roster) Above(unit Unit, higher, lower string) bool {
	return r.claim(unit, higher).beats(r.claim(unit, lower))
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

// A claim is a relay's standing for one unit. Scores have no ties, because mix is a bijection.
type claim struct {
	class int
	score uint64
}

const (
	stranger = iota
	listed
	nearby
)

func (c claim) beats(other claim) bool {
	return c.class > other.class || c.class == other.class && c.score > other.score
}

func (r *Roster) claim(unit Unit, relay string) claim {
	seed, ok := r.seeds[relay]
	if !ok {
		return claim{class: stranger}
	}
	c := claim{listed, mix(unit.seed ^ seed)}
	if site := r.sites.Ledgers[unit.source]; site != "" && site == r.sites.Relays[relay] {
		c.class = nearby
	}
	return c
}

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
