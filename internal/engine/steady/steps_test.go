package steady

import (
	"testing"
	"time"
)

func TestR24SmallGainsAddUpToSteps(t *testing.T) {
	const tick = 20 * time.Millisecond
	for name, gain := range map[string]time.Duration{
		"no gain": 0, "a slew of a twelfth": tick / 12, "steps of 40 ms": 40 * time.Millisecond,
		"steps of 4 s": 4 * time.Second,
	} {
		var steps Steps
		var elapsed, gained, counted time.Duration
		start := time.Unix(1e9, 0)
		stamp := start
		steps.Note(start, 0)
		for block := range 300 {
			for range 10 {
				elapsed, gained = elapsed+tick, gained+gain
				steps.Note(start.Add(elapsed+gained), elapsed)
			}
			counted, stamp = counted+steps.Since(stamp), start.Add(elapsed+gained)
			if counted > gained || counted < gained-leastStep {
				t.Fatalf("%s: by block %d the clock has gained %v, and %v is counted", name, block, gained, counted)
			}
		}
	}
}

func TestR24OnlyTimeThatWasNotMeasuredIsDoubted(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, c := range map[string]struct {
		// settings are the clock's errors, a minute apart. The last block was an hour before the first.
		settings      []time.Duration
		leapt, unseen time.Duration
	}{
		"a right clock":            {[]time.Duration{0, 0, 0}, 0, time.Hour},
		"a wrong start":            {[]time.Duration{year, year}, 0, year + time.Hour},
		"a leap":                   {[]time.Duration{0, year, year}, year, time.Hour},
		"a leap that is undone":    {[]time.Duration{0, year, 0}, 0, time.Hour},
		"a leap that is cut short": {[]time.Duration{0, 2 * year, year}, year, time.Hour},
		"a wrong start, put right": {[]time.Duration{year, 0, 0}, 0, time.Hour + time.Minute},
	} {
		var steps Steps
		var reading time.Time
		start := time.Unix(2e9, 0)
		for i, setting := range c.settings {
			elapsed := time.Duration(i) * time.Minute
			reading = start.Add(elapsed + setting)
			steps.Note(reading, elapsed)
		}
		if leapt, unseen := steps.Doubt(start.Add(-time.Hour), reading); leapt != c.leapt || unseen != c.unseen {
			t.Errorf("%s: %v have leapt and %v are unseen", name, leapt, unseen)
		}
		if leapt, unseen := steps.Doubt(reading, reading.Add(time.Hour)); leapt+unseen != 0 {
			t.Errorf("%s: the block after doubts %v and %v again", name, leapt, unseen)
		}
	}
}
