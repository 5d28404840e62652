package admin

import (
	"bytes"
	"slices"

	memberv1 "tidewater.example/ferry/api/ferry/member/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// mostProofs bounds the signatures that one answer has checked for one key. A sound node passes on one for each node
// that has had the key.
const mostProofs = 4

// findAway names the silent nodes that have had each key which no running node shows. keptHere names the node whose
// directory on this machine has a key.
//
// Whoever has a validator key can sign a proof that names any holder, and a sound node passes on only what the holder
// itself gave it. So a key counts as away only once over a third of the validators pass on one proof of it.
func (s *Seats) findAway(answers []*memberv1.ValidatorsResponse, keptHere func(identity.PublicKey) string) {
	s.away = map[identity.PublicKey][]string{}
	silent := s.silent()
	for _, key := range s.Validators {
		if len(s.holders(key)) > 0 {
			continue
		}
		var names []string
		if name := keptHere(key); slices.Contains(silent, name) {
			names = append(names, name)
		}
		borneOut := len(names) > 0
		for proof, seats := range s.passedOn(answers, key) {
			for _, node := range s.nodes {
				if slices.Contains(silent, node.Name) && identity.Possesses(node.Key, key, [][]byte{[]byte(proof)}) {
					names = append(names, node.Name)
					borneOut = borneOut || len(seats) > quorum.Faulty(len(s.Validators))
				}
			}
		}
		if borneOut {
			s.away[key] = names
		}
	}
}

// passedOn returns what the answers give as proofs of a key, each with the seats of the validators that gave it.
func (s *Seats) passedOn(answers []*memberv1.ValidatorsResponse, key identity.PublicKey) map[string]map[int]bool {
	givers := map[string]map[int]bool{}
	for i, answer := range answers {
		seat, taken := seatOf(s.held[s.nodes[i].Name], s.Validators), 0
		for _, proof := range answer.GetProofs() {
			if taken == mostProofs || !bytes.HasPrefix(proof, key[:]) {
				continue
			}
			if taken++; givers[string(proof)] == nil {
				givers[string(proof)] = map[int]bool{}
			}
			if seat >= 0 {
				givers[string(proof)][seat] = true
			}
		}
	}
	return givers
}
