package decide

import (
	"slices"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// ShareDoubt takes the ledgers that this node has yet to hear since a cold start, and weighs the other validators'
// lists. It returns those that no sound validator is known to have heard, which a block must name to get its vote. Its
// own blocks name those too that a sound validator lacks.
//
// Over a third of the sound validators either have heard a ledger, and then all drop it, or lack it, and then all name
// it. So no liar gets a call to it saved, or one to another refused, or keeps the sound ones from backing each other.
func (s *standing) ShareDoubt(own []string) (lacked, named []string) {
	lackers, knowing := map[string][]bool{}, s.others(func(p *peer) bool { return p.connected && p.HasAsked })
	var reported []string
	for _, p := range s.peers {
		if !p.connected || p.turn == noTurn {
			continue
		}
		for _, ledger := range p.Unheard {
			if lackers[ledger] == nil {
				lackers[ledger], reported = make([]bool, len(s.turns)), append(reported, ledger)
			}
			lackers[ledger][p.turn] = true
		}
	}
	lacked = slices.DeleteFunc(slices.Clone(own), func(ledger string) bool {
		hearers := 0
		for turn, knows := range knowing {
			if knows && (lackers[ledger] == nil || !lackers[ledger][turn]) {
				hearers++
			}
		}
		return quorum.OverAThird(hearers, len(s.turns))
	})
	named = slices.Clone(lacked)
	for _, ledger := range reported {
		if quorum.OverAThird(marked(lackers[ledger]), len(s.turns)) {
			named = append(named, ledger)
		}
	}
	slices.Sort(named)
	return lacked, slices.Compact(named)
}
