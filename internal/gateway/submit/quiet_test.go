package submit

import (
	"fmt"
	"testing"
	"time"
)

// So many services flood that an equal part of the limit is less than one call.
func TestARareCallIsSparedBesideManyFloodsR8(t *testing.T) {
	const room, floods = 10, 50
	for name, shorten := range shortages {
		m := newModel(t)
		shorten(m, room)
		m.run(10, room/2)
		for second := range 400 {
			if second == 300 {
				m.longest = 0 // The calls that got in at the onset have ended.
			}
			for i := range floods {
				m.offer(fmt.Sprint("busy", i), "bank", 2)
			}
			if second%10 == 0 {
				m.offer("quiet", "bank", 1)
			}
			m.block()
		}
		if m.refused["quiet"] > 0 || m.refused["busy0"]+m.refused["busy49"] == 0 || m.lateness() > 4*time.Second {
			t.Errorf("%s refused %d of 40 quiet calls, and others were %v late", name, m.refused["quiet"], m.lateness())
		}
	}
}

func TestRareCallsOfManyServicesStillMeetALimitR8(t *testing.T) {
	const room = 10
	for name, shorten := range shortages {
		m := newModel(t)
		shorten(m, room)
		m.run(10, room/2)
		for second := range 200 {
			if second == 100 {
				m.reset()
			}
			for i := range 3 * room {
				m.offer(fmt.Sprint("rare", second%20, "-", i), "bank", 1)
			}
			m.block()
		}
		if m.settled < 99*room || m.lateness() > 6*time.Second {
			t.Errorf("%s settled %d calls, up to %v late", name, m.settled, m.lateness())
		}
	}
}

// The rare calls alone would fit.
func TestManyRareCallsAreSparedBesideManyFloodsR8(t *testing.T) {
	const room, floods = 10, 50
	for name, shorten := range shortages {
		m := newModel(t)
		shorten(m, room)
		m.run(10, room/2)
		for second := range 200 {
			for i := range floods {
				m.offer(fmt.Sprint("busy", i), "bank", 2)
			}
			for i := range room - 1 {
				rare := fmt.Sprint("rare", second%20, "-", i)
				if m.offer(rare, "bank", 1); m.refused[rare] > 0 {
					t.Fatalf("after %d s, %s refused a service that calls once in 20 s", second, name)
				}
			}
			m.block()
		}
	}
}
