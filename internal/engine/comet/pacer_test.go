package comet

import (
	"math"
	"testing"
	"time"

	"github.com/cometbft/cometbft/config"
)

func TestPacerKeepsToTheGrid(t *testing.T) {
	const ms = time.Millisecond
	phase := Phase(3, time.Second)
	slot := time.Unix(1_800_000_000, 0).Add(750 * ms)
	for _, c := range []struct {
		name string
		// All count from the slot.
		cut, decided, next time.Duration
		refresh            bool
	}{
		{"quick block", 0, 20 * ms, time.Second, false},
		{"slow block", 0, 900 * ms, time.Second, false},
		{"block that overran its interval", 0, 1100 * ms, 1100 * ms, false},
		{"second round", 1250 * ms, 1300 * ms, 2 * time.Second, false},
		{"proposer's clock is behind", -100 * ms, 20 * ms, time.Second, false},
		{"proposer claims a far future", math.MaxInt64, 20 * ms, time.Second, false},
		{"catching up", -time.Hour, 20 * ms, 20 * ms, false},
		{"refresh", 0, 20 * ms, 20 * ms, true},
	} {
		p := pacer{interval: time.Second, phase: phase, settings: config.DefaultConsensusConfig()}
		p.decided(slot.Add(c.decided), slot.Add(c.cut), c.refresh)
		if got := c.decided + p.settings.TimeoutCommit; got != c.next {
			t.Errorf("%s: the next round starts at %v, want %v", c.name, got, c.next)
		}
		if stale := p.stale(slot, slot.Add(time.Minute)); stale == c.refresh {
			t.Errorf("%s: a minute-old block time counts as stale: %v", c.name, stale)
		}
	}
}
