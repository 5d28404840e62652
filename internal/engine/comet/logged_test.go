package comet_test

import (
	"cmp"
	"slices"
	"sync/atomic"
	"testing"

	"tidewater.example/ferry/internal/engine/comet"
)

// isOfBallot reports whether a packet has to do with deciding a height, or a later one. Zero stands for none.
func isOfBallot(p *comet.Packet, height int64) bool {
	return height > 0 && p.Lane == 0 && p.Kind() != "ping" && p.Kind() != "report" && p.Height() >= height
}

func precommitsBlock(p *comet.Packet) bool { return p.Kind() == "precommit" && !p.ForNothing() }

// Node 0's machine replays the precommits, and then waits for their block in that round for ever. Only they can make
// the others decide it.
func TestAQuorumResumesThoughOneLoggedPrecommitsWithoutTheirBlock(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	var first, height int64
	proposer, logged := 0, false
	s.drop(func(p *comet.Packet) bool {
		if height == 0 && p.Kind() == "draft" {
			// By then no validator is in doubt about what it signed before its start.
			if first = cmp.Or(first, p.Height()); p.From != 0 && p.Height() >= first+8 {
				height, proposer = p.Height(), p.From
			}
		}
		if !isOfBallot(p, height) {
			return false
		}
		precommit := p.Kind() == "precommit"
		logged = logged || precommit && p.From == 0
		return precommit != (p.To == 0)
	})
	s.await("node 0 precommits", func() bool { return logged })
	s.stop(s.all()...)
	s.heal()
	s.start(slices.Delete(s.all(), proposer, proposer+1)...)
	s.blocks(0, uint64(height)+1, uint64(height)+1)
}

// decideWithout returns once the others have decided a block, at this height or the first later one, of which node 0
// has logged the precommits and nothing else. It is not attested, so no block follows. It starts the nodes.
func (s *switchboard) decideWithout(atLeast int64) (height int64) {
	type cast struct {
		by    int
		round int32
	}
	seen, logged := map[cast]bool{}, false
	s.drop(func(p *comet.Packet) bool {
		if height == 0 && p.Kind() == "draft" && p.Height() >= atLeast {
			height = p.Height()
		}
		if !isOfBallot(p, height) {
			return false
		}
		if p.To == 0 && precommitsBlock(p) {
			seen[cast{p.From, p.Round()}] = true
			return false
		}
		if p.From == 0 && p.Kind() == "precommit" && p.ForNothing() {
			round := p.Round()
			logged = logged || seen[cast{1, round}] && seen[cast{2, round}] && seen[cast{3, round}]
		}
		return p.Kind() == "signature" || p.To == 0 || p.From == 0 && p.Kind() != "ask"
	})
	s.start(s.all()...)
	s.await("node 0 precommits", func() bool { return logged })
	return height
}

// A vote does not name its block's parent, so only its generation shows that it is of another history.
func TestR15ANodeThatReturnsWithFalsePrecommitsStopsNoOther(t *testing.T) {
	s := newSwitchboard(t, 4, func(_ int, cfg *comet.Config) { giveMemory(t, cfg) })
	s.twins = true
	top, putBack := s.runFalseHistory(20, s.snapshot)
	height := s.decideWithout(int64(top) + 8)
	s.stop(s.all()...)
	s.heal()
	for node := 1; node < 4; node++ {
		putBack[node]()
	}
	s.vouch(1, 2, 3)
	var crossed atomic.Bool
	s.drop(func(p *comet.Packet) bool {
		if p.From == 0 || p.To == 0 {
			crossed.Store(true)
		}
		return false
	})
	s.start(s.all()...)
	s.blocks(1, uint64(height)+1, uint64(height)+1)
	s.wantHeld(0, "gone on with another history")
	if crossed.Load() {
		t.Error("a message passed between the two histories")
	}
}
