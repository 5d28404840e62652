package submit

import (
	"fmt"
	"testing"
	"time"
)

// spread offers so many calls in each second, to the callees in turn.
func (m *model) spread(prefix string, seconds, rate, callees int) {
	for second := range seconds {
		for i := range rate {
			m.callee = fmt.Sprint(prefix, (second*rate+i)%callees)
			m.offer("busy", "bank", 1)
		}
		m.block()
	}
}

func TestManySlowCalleesSetNoLimitOnASoundOneP5(t *testing.T) {
	for _, slow := range []int{8, 60} {
		m := newModel(t)
		m.peerRoom = 6
		m.spread("slow", 10, 3, slow)
		m.spread("slow", 20, 100, slow)
		if m.refused["busy"] == 0 {
			t.Fatalf("%d slow callees have no limit", slow)
		}
		m.reset()
		m.callee = "sound"
		m.offer("busy", "bank", 100)
		if len(m.refused) > 0 {
			t.Errorf("beside %d slow callees, %v were refused for the sound one", slow, m.refused)
		}
	}
}

func TestManyCalleesLetInNoOverloadR8(t *testing.T) {
	for _, callees := range []int{20, 1000} {
		for _, times := range []int{2, 10} {
			m := newModel(t)
			m.peerRoom = capacity
			m.spread("s", 10, capacity/2, callees)
			m.spread("s", 100, times*capacity, callees)
			m.reset()
			m.spread("s", 100, times*capacity, callees)
			if m.settled < 99*capacity || m.lateness() > 4*time.Second {
				t.Errorf("%d callees were offered %d times the capacity: %d calls settled, up to %v late",
					callees, times, m.settled, m.lateness())
			}
		}
	}
}
