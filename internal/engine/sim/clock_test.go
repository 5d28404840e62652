package sim

import (
	"testing"
	"time"

	"tidewater.example/ferry/broker"
)

func TestR24AClockThatIsPutRightInStepsPushesNoSimulatedLedgerAhead(t *testing.T) {
	for _, step := range []time.Duration{500 * time.Millisecond, 4 * time.Second} {
		f := newFixture(t)
		f.Genesis.Versions.Rules = broker.NewestRules
		c, right := f.mustOpen(), time.Now()
		c.cut(right)
		finalize(t, c)
		for c.skew = -time.Minute; c.skew <= 0; c.skew += step {
			right = right.Add(f.Schedule.Interval)
			c.cut(right)
			dated := time.UnixMilli(finalize(t, c).GetTimeUnixMs())
			if lead := dated.Sub(right); lead > 0 || c.skew == 0 && lead < -time.Millisecond {
				t.Fatalf("with steps of %v and %v to go, the ledger is %v ahead", step, -c.skew, lead)
			}
		}
		must(t, c.close())
	}
}
