package comet_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/internal/engine/comet"
)

// The node's links stay up, so only the probes can find it. Node 2 is not heard either until then, so that the others
// cannot leave the round first, however slow their machine is.
func TestAProposerThatSaysNothingIsFoundSilent(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	hung := false
	s.drop(func(p *comet.Packet) bool {
		hung = hung || p.From == 3 && p.Kind() == "draft"
		return hung && p.From >= 2 && p.Lane == 0 && p.Kind() != "ping"
	})
	isSilent := func() bool {
		log := s.log.String()
		return strings.LastIndex(log, `"a node is silent" node=0 peer=bank.node3`) >
			strings.LastIndex(log, `"heard a node again" node=0 peer=bank.node3`)
	}
	s.await("it has hung", func() bool { return hung })
	s.until("it is found silent", isSilent)
	s.drop(func(p *comet.Packet) bool { return p.From == 3 && p.Lane == 0 && p.Kind() != "ping" })
	s.save(0)
	s.heal()
	s.until("it is heard again", func() bool { return !isSilent() })
}
