// Package rank orders a roster's relays for each ledger by rendezvous hashing.
//
// Every relay computes the same order from the network file alone, so relays
// never talk to each other. A relay that joins or leaves changes no other relays' order
// among themselves, and a ledger that joins changes no order at all.
//
// All the routes out of a ledger share its order. So a block reaches its owner in one
// message, and its header is verified once. See journal/relays-on-demand.md.
package rank

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tidewater.example/ferry/internal/wire/member"
)

const (
	// Team is how many of a ledger's first relays attend it. If a quarter of relays fail, one team in 65,000 is lost.
	Team = 8
	// outposts is how many more ledgers each relay attends, wherever they stand. So any relay hears if most of the
	// fleet is gone, and a ledger keeps some relays if all in its site are.
	outposts = 3
	// In a network of up to fewLedgers, it costs less to attend them all than to visit any.
	fewLedgers = 8
)

// Sites says where relays and ledgers stand, by their names. Any of them may be left out.
type Sites struct{ Relays, Ledgers map[string]string }

// A Roster is an immutable set of relays.
type Roster struct {
	// relays are sorted by name.
	relays      []relay
	ledgerSites map[string]string
}

type relay struct {
	name, site string
	seed       uint64
}

// NewRoster returns the roster of the named relays, in whatever order they come.
func NewRoster(names []string) *Roster {
	r := new(Roster)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		r.relays = append(r.relays, relay{name: name, seed: hash("relay", name)})
	}
	return r
}

// In returns the same roster, with the relays in a ledger's site ranked above all others for it.
func (r *Roster) In(sites Sites) *Roster {
	placed := &Roster{slices.Clone(r.relays), sites.Ledgers}
	for i := range placed.relays {
		placed.relays[i].site = sites.Relays[placed.relays[i].name]
	}
	return placed
}

// Len returns the number of relays.
func (r *Roster) Len() int { return len(r.relays) }

// Has reports whether the relay is on the roster.
func (r *Roster) Has(name string) bool { return r.find(name) != nil }

func (r *Roster) find(name string) *relay {
	at, found := slices.BinarySearchFunc(r.relays, name, func(r relay, name string) int {
		return cmp.Compare(r.name, name)
	})
	if !found {
		return nil
	}
	return &r.relays[at]
}

// Rank returns the number of relays above this one for a source: 0 for its
// owner, and Len for a relay that is not on the roster.
func (r *Roster) Rank(source, name string) int { return r.rankUpTo(len(r.relays), source, name) }

func (r *Roster) rankUpTo(most int, source, name string) (rank int) {
	claim := r.claims(source)
	own := claim(r.find(name))
	for i := 0; i < len(r.relays) && rank < most; i++ {
		if claim(&r.relays[i]).beats(own) {
			rank++
		}
	}
	return rank
}

// Above reports whether one relay ranks above another for a source. A relay
// that is not on the roster is below all that are.
func (r *Roster) Above(source, higher, lower string) bool {
	claim := r.claims(source)
	return claim(r.find(higher)).beats(claim(r.find(lower)))
}

// Order returns the whole roster for a source, owner first.
func (r *Roster) Order(source string) (order []string) {
	claim, relays := r.claims(source), slices.Clone(r.relays)
	slices.SortFunc(relays, func(a, b relay) int {
		if claim(&a).beats(claim(&b)) {
			return -1
		}
		return 1
	})
	for _, relay := range relays {
		order = append(order, relay.name)
	}
	return order
}

// Posts returns those of the ledgers that a relay Attends.
func (r *Roster) Posts(name string, ledgers []string) (posts []string) {
	for _, ledger := range ledgers {
		if r.Attends(name, ledger, ledgers) {
			posts = append(posts, ledger)
		}
	}
	return posts
}

// Attends reports whether a relay always attends one of the ledgers: its own member's, one on whose team it is, or an
// outpost.
func (r *Roster) Attends(name, ledger string, ledgers []string) bool {
	own := r.find(name)
	return own != nil && (len(ledgers) <= fewLedgers || member.Owns(ledger, name) ||
		r.rankUpTo(Team, ledger, name) < Team || own.hasOutpost(ledger, ledgers))
}

func (r *relay) hasOutpost(ledger string, ledgers []string) bool {
	score := func(ledger string) uint64 { return mix(hash("outpost", ledger) ^ r.seed) }
	own, lower := score(ledger), 0
	for i := 0; i < len(ledgers) && lower < outposts; i++ {
		if score(ledgers[i]) < own {
			lower++
		}
	}
	return lower < outposts
}

// A claim is a relay's standing for one source. Scores have no ties, because mix is a bijection.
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

func (r *Roster) claims(source string) func(*relay) claim {
	seed, site := mix(hash("source", source)), r.ledgerSites[source]
	return func(relay *relay) claim {
		switch {
		case relay == nil:
			return claim{class: stranger}
		case site != "" && site == relay.site:
			return claim{nearby, mix(seed ^ relay.seed)}
		}
		return claim{listed, mix(seed ^ relay.seed)}
	}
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
