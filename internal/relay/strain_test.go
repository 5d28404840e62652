package relay

import (
	"fmt"
	"testing"
	"time"
)

func TestOnlyManyLateLedgersStrainARelay(t *testing.T) {
	const late, now = 2 * time.Second, time.Minute
	for _, c := range []struct {
		links, late int
		want        time.Duration
	}{{2, 1, 0}, {2, 2, late}, {60, 15, 0}, {60, 16, late}} {
		r := &relay{links: map[string]*link{}}
		for i := range c.links {
			l := new(link)
			if r.links[fmt.Sprint(i)] = l; i < c.late {
				l.delay.set(now, late)
			}
		}
		if got := r.strained(now); got != c.want {
			t.Errorf("%d late ledgers of %d make a strain of %v, want %v", c.late, c.links, got, c.want)
		}
		if got := r.strained(now + 4*strainHalfLife); got != 0 {
			t.Errorf("a strain of %v has not faded", got)
		}
	}
}
