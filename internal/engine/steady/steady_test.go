package steady

import (
	"testing"
	"time"
)

func TestAJumpIsBelievedOnlyOnceItHasLasted(t *testing.T) {
	const s, jump = time.Second, 8 * time.Hour
	type reading struct{ elapsed, offset, doubted time.Duration }
	for name, readings := range map[string][]reading{
		"a brief jump ahead": {{100 * s, 0, 0}, {101 * s, jump, jump}, {119 * s, jump, jump}, {120 * s, 0, 0}},
		"a brief jump back":  {{100 * s, 0, 0}, {101 * s, -jump, -jump}, {107 * s, s, 0}},
		"a correction":       {{100 * s, 0, 0}, {101 * s, jump, jump}, {121 * s, jump, 0}, {122 * s, 0, -jump}},
		"a second jump": {{s, jump, jump}, {15 * s, jump, jump},
			{25 * s, 2 * jump, 2 * jump}, {44 * s, 2 * jump, 2 * jump}, {45 * s, 2 * jump, 0}},
		"small steps":   {{s, 4 * s, 0}, {2 * s, 8 * s, 0}},
		"a paused node": {{s, 0, 0}, {100 * s, jump, jump}, {105 * s, 0, 0}},
	} {
		var c Clock
		for _, r := range readings {
			if got := c.doubted(r.elapsed, r.offset); got != r.doubted {
				t.Errorf("%s: at %v it doubts %v, want %v", name, r.elapsed, got, r.doubted)
			}
		}
	}
}

func TestAClockThatDoesNotJumpIsLeftAsItIs(t *testing.T) {
	var c Clock
	now := time.Now()
	for _, reading := range []time.Time{now, now.Add(time.Hour), now.Add(time.Second)} {
		if got := c.At(reading); got != reading.Round(0) {
			t.Errorf("%v became %v", reading, got)
		}
	}
}
