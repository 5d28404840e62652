package decide

import (
	"reflect"
	"testing"
	"time"
)

func TestASpareHasNoSeat(t *testing.T) {
	n := nodeAfter("0 settled 9", "10 hear c 8 spare")
	if got, want := n.Seats(), (Seats{4, true, []int{0, 2}}); !reflect.DeepEqual(got, want) {
		t.Errorf("the seats are %+v, want %+v", got, want)
	}
}

func TestHoweverTheirClocksDifferValidatorsTakeEachOthersStamps(t *testing.T) {
	const s = time.Second
	for _, c := range []struct {
		clocks []time.Duration
		want   time.Duration
	}{
		{[]time.Duration{0, 0, 15 * s, 15 * s}, 0},
		{[]time.Duration{0, 0, 0, -time.Hour}, 0},
		{[]time.Duration{-9 * s, 0, 9 * s, 18 * s}, 0},
		{[]time.Duration{0, 0, time.Hour}, 0},
		{[]time.Duration{0, 0, -time.Hour}, 0},
		{[]time.Duration{-time.Hour, 0}, -time.Hour},
		{[]time.Duration{0, 0, 0, 9 * s, 9 * s, 9 * s, 9 * s}, 9 * s},
	} {
		var readings []time.Time
		for _, clock := range c.clocks {
			readings = append(readings, origin.Add(clock))
		}
		for _, own := range c.clocks {
			if got := LedgerTime(origin.Add(own), readings, len(readings)).Sub(origin); got != c.want {
				t.Errorf("among %v, the one with %v goes by %v", c.clocks, own, got)
			}
		}
	}
}

func TestASpareThatTakesOverASeatSitsOutTwoHeights(t *testing.T) {
	s := new(script)
	s.play("0 settled 9")
	s.node.TakeOverSeat()
	for _, step := range []struct {
		line  string
		signs bool
	}{
		{"10 ballot 9, work", false}, {"20 hear bcd 8 signing", false},
		{"30 ballot 10, hear bcd 9 signing", false}, {"40 ballot 11, hear bcd 10 signing", true},
	} {
		if s.play(step.line); s.node.signing != step.signs {
			t.Errorf("after %q it signs: %v", step.line, s.node.signing)
		}
	}
}
