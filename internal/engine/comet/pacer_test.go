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
		p.decided(slot.Add(c.decided), p.cutAt(slot.Add(c.decided), slot.Add(c.cut)), c.refresh)
		if got := c.decided + p.settings.TimeoutCommit; got != c.next {
			t.Errorf("%s: the next round starts at %v, want %v", c.name, got, c.next)
		}
	}
}

func TestAVoterKeepsThePaceWhateverTheProposerDoes(t *testing.T) {
	const ms = time.Millisecond
	slot := time.Unix(1_800_000_000, 0)
	for _, c := range []struct {
		name string
		// All count from the slot. The block before was taken up at before.
		before, arrived, stamped, wait, next time.Duration
	}{
		{"on time", -990 * ms, 10 * ms, 0, 0, time.Second},
		{"large and slow", -200 * ms, 900 * ms, 0, 0, time.Second},
		{"soon after a slow one", -100 * ms, 10 * ms, 0, 0, time.Second},
		{"early, with a stamp from the future", -990 * ms, -950 * ms, time.Hour, 700 * ms, time.Second},
		{"early, with a stamp from the past", -990 * ms, -950 * ms, -time.Hour, 700 * ms, time.Second},
		{"on time, with a stamp from the past", -990 * ms, 10 * ms, -time.Hour, 0, time.Second},
		{"this node is a slot late", -1250 * ms, -990 * ms, -time.Second, 490 * ms, 0},
		{"this node's clock was set back", time.Hour, -time.Hour, 0, 750 * ms, -time.Hour + 2*time.Second},
	} {
		p := pacer{interval: time.Second, settings: config.DefaultConsensusConfig(), next: slot, before: slot.Add(c.before)}
		wait := p.consider(slot.Add(c.arrived))
		decided := slot.Add(c.arrived + wait + 20*ms)
		p.decided(decided, p.cutAt(decided, slot.Add(c.stamped)), false)
		if next := p.next.Sub(slot); wait != c.wait || next != c.next {
			t.Errorf("%s: it waits %v and plans %v, want %v and %v", c.name, wait, next, c.wait, c.next)
		}
	}
}

func TestAClockThatStepsBackDelaysNoBlockForLong(t *testing.T) {
	if now := new(Config).now(); now != now.Round(0) { //nolint:staticcheck,revive // only == sees a monotonic reading
		t.Error("the pacer's clock has a monotonic reading, which would not step with it")
	}
	slot := time.Unix(1_800_000_000, 0)
	stepped := slot.Add(-40 * time.Second)
	for when, arrived := range map[string]time.Time{"before the proposal": stepped, "before the decision": slot} {
		p := pacer{interval: time.Second, settings: config.DefaultConsensusConfig(), next: slot, before: slot.Add(-time.Second)}
		wait := p.consider(arrived)
		decided := stepped.Add(wait)
		p.decided(decided, p.cutAt(decided, slot), false)
		if wait >= time.Second || p.settings.TimeoutCommit > 1250*time.Millisecond {
			t.Errorf("a step %s: it waits %v to vote, and %v for the next round", when, wait, p.settings.TimeoutCommit)
		}
	}
}
