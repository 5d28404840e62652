package relay

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/hold"
	"tidewater.example/ferry/internal/wire/sweep"
)

func TestR16ASweepLeavesWhatMayStillBeHeld(t *testing.T) {
	const ms = time.Millisecond
	r := &relay{start: time.Now()}
	// It cuts every 2 s. It last let go 300 ms ago, and next does now.
	s := new(stream)
	s.reading.Store(&reading{Timetable: hold.Timetable{Cut: 100 * ms, Interval: 2000 * ms}})
	end := &link{nodes: make([]ledger.Node, 4)}
	end.stream.Store(s)
	v := &view{links: map[string]*link{"a": end}}
	r.view.Store(v)
	for _, test := range []struct {
		lag     sweep.Lag
		overdue bool
	}{
		{sweep.Lag{Head: 1, HeadAge: 300 * ms}, false},
		{sweep.Lag{Head: 1, HeadAge: 500 * ms}, true},
		{sweep.Lag{Head: 2, HeadAge: 10 * ms}, true},
		{sweep.Lag{Head: 1}, true},
	} {
		test.lag.Source = "a"
		if overdue, _ := r.overdue(v, end, &test.lag, 0); overdue != test.overdue {
			t.Errorf("%+v is overdue: %v", test.lag, !test.overdue)
		}
	}
}
