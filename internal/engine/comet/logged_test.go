package comet_test

import (
	"testing"

	"tidewater.example/ferry/internal/engine/comet"
)

// decideWithout returns once the others have decided a block, at this height or the first later one, of which node 0
// has had all the votes and nothing else. It is not attested, so no block follows. It starts the nodes.
func (s *switchboard) decideWithout(atLeast int64) (height int64) {
	precommitted, asked := map[int]bool{}, false
	s.drop(func(p *comet.Packet) bool {
		if height == 0 && p.Kind() == "draft" && p.Height() >= atLeast {
			height = p.Height()
		}
		if height == 0 || p.Lane != 0 || p.Kind() == "ping" || p.Kind() == "report" || p.Height() < height {
			return false
		}
		vote := p.Kind() == "prevote" || p.Kind() == "precommit"
		if p.To == 0 && p.Kind() == "precommit" && p.Height() == height && !p.ForNothing() {
			precommitted[p.From] = true
		}
		asked = asked || len(precommitted) == 3 && p.From == 0 && p.Kind() == "ask" && p.Height() == height
		return p.Kind() == "signature" || !vote && (p.To == 0 || p.From == 0)
	})
	s.start(s.all()...)
	s.await("node 0 asks for the block", func() bool { return asked })
	return height
}

// A vote does not name its block's parent, so the sound nodes cannot tell that these are of another history.
func TestR15ANodeThatReturnsWithFalsePrecommitsStopsNoOther(t *testing.T) {
	s := newSwitchboard(t, 4, func(_ int, cfg *comet.Config) { giveMemory(t, cfg) })
	s.twins = true
	top, putBack := s.runFalseHistory(20, s.snapshot)
	height := uint64(s.decideWithout(int64(top) + 8))
	s.stop(s.all()...)
	s.heal()
	for node := 1; node < 4; node++ {
		putBack[node]()
		s.vouch(node)
	}
	s.start(s.all()...)
	s.blocks(1, height+2, height+2)
	s.audit(1, s.save(1))
	s.wantParted(0)
}
