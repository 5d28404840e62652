package broker_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/brokertest"
)

func TestR24AClockThatIsPutRightInStepsLeavesALeadThatIsBoundedAndWearsOff(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	right := f.b.Env.Time
	for behind := time.Minute; behind >= 0; behind -= 4 * time.Second {
		f.b.Env.Clock = right.Add(-behind)
		f.b.Step()
		right = right.Add(f.b.Env.Interval)
	}
	f.equal(f.b.Env.Time.Sub(right) <= time.Minute, true)
	// It loses a sixteenth of the time that passes.
	for end := right.Add(16 * time.Minute); right.Before(end); right = right.Add(4 * time.Second) {
		f.b.Env.Clock = right
		f.b.Step()
		f.equal(f.b.View().ClockMs(f.b.Env.Time.UnixMilli()), f.b.Env.Clock.UnixMilli())
	}
	f.equal(f.b.Env.Time.UnixMilli(), f.b.Env.Clock.UnixMilli())
}
