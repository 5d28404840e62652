package hold_test

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/wire/hold"
)

const ms = time.Millisecond

func TestReleases(t *testing.T) {
	for _, test := range []struct{ interval, arrival, release time.Duration }{
		{0, 20, 20},
		{100, 20, 20},
		{250, 20, 157}, {250, 157, 157}, {250, 158, 158}, {250, 257, 257}, {250, 258, 407},
		{1000, 20, 607}, {1000, 608, 907}, {1000, 908, 908}, {1000, -20, -20}, {1000, -500, -393},
		{3000, 20, 2607}, {3000, 2608, 2907},
		{7000, 20, 607}, {7000, 608, 3607}, {7000, 3608, 6607}, {7000, 6608, 6907},
	} {
		timetable := hold.Timetable{Cut: 7 * ms, Interval: test.interval * ms}
		if got := timetable.Release(test.arrival * ms); got != test.release*ms {
			t.Errorf("with blocks of %d ms, what comes at %d ms leaves at %v, want %d ms", test.interval, test.arrival,
				got, test.release)
		}
	}
}

func TestNoTimetableReordersOrHoldsForOverThreeSeconds(t *testing.T) {
	for _, interval := range []time.Duration{-time.Second, ms, 250 * ms, 1450 * ms, time.Hour} {
		timetable, last := hold.Timetable{Cut: time.Minute, Interval: interval}, time.Duration(0)
		for arrival := time.Duration(0); arrival < 5*time.Second; arrival += ms {
			release := timetable.Release(arrival)
			if release < max(arrival, last) || release > arrival+3*time.Second {
				t.Fatalf("with blocks of %v, what comes at %v leaves at %v, after %v", interval, arrival, release, last)
			}
			last = release
		}
	}
}

func TestALagBringsForwardOnlyTheLastRelease(t *testing.T) {
	timetable := hold.Timetable{Cut: 1000 * ms, Interval: 1000 * ms}
	for _, test := range []struct{ arrival, lag, wait time.Duration }{
		{100, 0, 500}, {100, 200, 500}, {100, 5000, 500},
		{650, 0, 250}, {650, 80, 170}, {650, 5000, 150}, {850, 80, 0},
		{950, 0, 0},
	} {
		if got := timetable.Wait(test.arrival*ms, test.lag*ms); got != test.wait*ms {
			t.Errorf("at %d ms, with a lag of %d, it waits %v, want %d ms", test.arrival, test.lag, got, test.wait)
		}
	}
}
