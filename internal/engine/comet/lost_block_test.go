package comet_test

import (
	"cmp"
	"testing"

	"tidewater.example/ferry/internal/engine/comet"
)

// precommitWithout returns once the others have precommitted a block of which node 0 has seen nothing. None decides it.
func (s *switchboard) precommitWithout() uint64 {
	var first, latest, height int64
	precommitted := map[string]bool{}
	s.drop(func(p *comet.Packet) bool {
		if height == 0 && p.Kind() == "draft" && p.Height() > latest {
			if first, latest = cmp.Or(first, p.Height()), p.Height(); p.From != 0 && latest >= first+8 {
				height = latest
			}
		}
		if !isOfBallot(p, height) {
			return false
		}
		if precommitsBlock(p) {
			place, _ := p.Claim()
			precommitted[place] = true
			return true
		}
		return p.To == 0 || p.From == 0
	})
	s.await("three validators precommit", func() bool { return len(precommitted) >= 3 })
	return uint64(height)
}

// Node 0's data is all that survives, and goes to every node as `ferry restore` gives it. The keys' files are intact.
func TestARestoredLedgerGoesOnThoughAQuorumPrecommittedALostBlock(t *testing.T) {
	s := newSwitchboard(t, 4, func(_ int, cfg *comet.Config) { giveMemory(t, cfg) })
	s.twins = true
	lost := s.precommitWithout()
	s.blocks(0, lost-1, lost-1)
	s.stop(s.all()...)
	s.heal()
	if g := s.restore(s.all()...); g.Height != lost-1 {
		t.Fatalf("generation %s, and block %d was lost", g, lost)
	}
	s.start(s.all()...)
	s.audit(0, s.save(0))
}
