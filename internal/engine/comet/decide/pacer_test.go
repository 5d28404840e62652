package decide

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestPacerKeepsToTheGrid(t *testing.T) {
	slot := time.Unix(1_800_000_000, 0).Add(750 * ms)
	for _, c := range []struct {
		name string
		// All count from the slot.
		stamp, decided, next time.Duration
	}{
		{"quick block", 0, 20 * ms, time.Second},
		{"slow block", 0, 900 * ms, time.Second},
		{"block that overran its interval", 0, 1100 * ms, time.Second},
		{"second round", 1250 * ms, 1300 * ms, 2 * time.Second},
		{"an early block uses up its slot", -250 * ms, -200 * ms, time.Second},
		{"a stamp from the past uses up its slot", -time.Hour, 20 * ms, time.Second},
		{"catching up", 0, time.Hour, time.Second},
	} {
		p := Pacer{Interval: time.Second, Phase: 750 * ms}
		if next := p.plan(slot, slot.Add(c.stamp), slot.Add(c.decided)); next.Sub(slot) != c.next {
			t.Errorf("%s: the next slot is at %v, want %v", c.name, next.Sub(slot), c.next)
		}
	}
}

func TestAClockThatStepsBackDelaysNoBlockForLong(t *testing.T) {
	slot := time.Unix(1_800_000_000, 0)
	stepped := slot.Add(-40 * time.Second)
	for when, stamp := range map[string]time.Time{"before the cut": stepped, "before the decision": slot} {
		if next := (Pacer{Interval: time.Second}).plan(slot, stamp, stepped); next.Sub(stepped) > time.Second {
			t.Errorf("a step %s: the next block waits for %v", when, next.Sub(stepped))
		}
	}
}

// R3: a proposer can neither backdate calls nor bring their deadlines forward.
func TestOnlyAStampNearThePresentIsTimely(t *testing.T) {
	p := Pacer{Interval: time.Second}
	for _, c := range []struct {
		off    time.Duration
		round  int32
		timely bool
	}{
		{0, 0, true}, {-2 * time.Second, 0, true}, {time.Second, 0, true},
		{-2001 * ms, 0, false}, {1001 * ms, 0, false}, {-3 * time.Second, 2, true}, {-time.Minute, 9, false},
		{time.Minute, 9, false},
	} {
		if p.timely(-c.off, c.round) != c.timely {
			t.Errorf("a stamp that is off by %v in round %d: timely is not %v", c.off, c.round, c.timely)
		}
	}
}
