package comet_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/comet"
)

// A slow machine only widens the gaps. At one pace, these eight would take 0.7 s.
func TestANodeAsksEverLessOftenForAHeightThatStaysOpen(t *testing.T) {
	s := newSwitchboard(t, 4, nil)
	s.settle()
	asks, most := map[int64][]time.Time{}, []time.Time{}
	s.drop(func(p *comet.Packet) bool {
		if p.Kind() == "ask" && p.From == 0 && p.To == 1 {
			most = append(asks[p.Height()], time.Now())
			asks[p.Height()] = most
		}
		return p.Kind() == "prevote"
	})
	var took time.Duration
	s.await("node 0 asks eight times", func() bool {
		if len(most) >= 8 {
			took = most[7].Sub(most[0])
		}
		return took > 0
	})
	if took < 2*time.Second {
		t.Errorf("it asked eight times in %v", took)
	}
	s.heal()
	s.audit(0, s.save(0))
}
