package generation

import (
	"cmp"
	"slices"

	"tidewater.example/ferry/internal/network/light"
)

// Stranger is what a node of the same ledger and another generation says of itself.
type Stranger struct {
	light.Node
	Generation Generation
	// Reach is the last block that it has, or has signed.
	Reach uint64
	// Proved is the last of which it has shown an attestation, or a quorum's precommits.
	Proved uint64
	// Proofs are of its possession of validator keys.
	Proofs [][]byte
	// Order, if set, is the last that was carried out on its data.
	Order *Reseating
}

// Successor returns a later generation that an operator has begun, since more of the validators are in it than may lie.
// It is zero if there is none.
func (g Generation) Successor(strangers []Stranger, validators light.Set) (next Generation) {
	members := map[Generation][]string{}
	for _, s := range strangers {
		if Compare(s.Generation, g) <= 0 {
			continue
		}
		validators, members[s.Generation] = validators.With(s.Node, s.Proofs), append(members[s.Generation], s.Name)
		if validators.Vouch(members[s.Generation]...) {
			next = Latest(next, s.Generation)
		}
	}
	return next
}

// Split reports whether a node's generation cannot make a block, since over a third of the validators were recovered
// into others. It then returns the node whose generation keeps the most blocks, which is the same on all of them.
func Split(self Stranger, strangers []Stranger, validators light.Set) (furthest Stranger, is bool) {
	recovered, names := []Stranger{self}, []string(nil)
	for _, s := range strangers {
		if !s.Generation.IsZero() {
			validators = validators.With(s.Node, s.Proofs)
			recovered, names = append(recovered, s), append(names, s.Name)
		}
	}
	if self.Generation.IsZero() || validators.Count(names...) < validators.Enough() {
		return Stranger{}, false
	}
	return slices.MaxFunc(recovered, func(a, b Stranger) int {
		return cmp.Or(cmp.Compare(a.Generation.Height, b.Generation.Height), cmp.Compare(a.Reach, b.Reach),
			Compare(a.Generation, b.Generation))
	}), true
}

// Outvote reports whether the strangers that have blocks hold enough seats to go on by themselves.
func Outvote(strangers []Stranger, validators light.Set) bool {
	var names []string
	for _, s := range strangers {
		if s.Reach > 0 {
			validators, names = validators.With(s.Node, s.Proofs), append(names, s.Name)
		}
	}
	return validators.Count(names...) >= validators.Quorum()
}

// Overlooks reports whether a stranger has proved a block past the base that no vouch has disowned. That block may have
// been shown to an app. A bare claim stops only the command that restores, or one faulty node could halt the ledger.
func (g Generation) Overlooks(s Stranger) bool {
	return min(s.Reach, s.Proved) > g.Height && s.Generation.VouchedMs >= g.VouchedMs
}
