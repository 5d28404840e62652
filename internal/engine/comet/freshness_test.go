package comet

import (
	"testing"
	"time"
)

func TestFreshness(t *testing.T) {
	f := freshness{interval: time.Second}
	expect := func(when string, age time.Duration, stale, objects bool) {
		t.Helper()
		if s, o := f.stale(age), f.objects(age); s != stale || o != objects {
			t.Errorf("%s, at an age of %v: stale is %v, and objects %v", when, age, s, o)
		}
	}
	expect("usually", time.Second, false, false)
	expect("after a short halt", 4*time.Second, true, false)
	expect("after a long halt", time.Hour, true, true)
	expect("in the next round", time.Hour, true, false)
	f.voted(time.Hour)
	f.decided(true)
	expect("after a refresh", time.Hour, false, false)
	f.decided(false)
	expect("after a second halt", time.Hour, true, true)

	for range f.ages {
		f.voted(time.Hour + time.Second)
		f.decided(false)
	}
	expect("with a clock that is an hour ahead", time.Hour+time.Second, false, false)
	expect("with that clock, after a halt", time.Hour+time.Minute, true, true)
	f.voted(time.Second)
	f.decided(false)
	expect("with the clock set right, after a halt", time.Minute, true, true)
}
