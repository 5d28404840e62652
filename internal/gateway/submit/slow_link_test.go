package submit

import (
	"testing"
	"time"
)

// The link carries a part of what is offered, and nothing waits at the peer.
func TestASlowLinkGetsCallsRefusedBeforeTheyExpireR30(t *testing.T) {
	for _, c := range []struct {
		timeout time.Duration
		offered int
	}{{10 * time.Second, capacity * 3 / 2}, {time.Minute, 2 * capacity}, {10 * time.Minute, 10 * capacity}} {
		m := newModel(t)
		m.linkRoom, m.timeout = capacity, c.timeout
		m.run(10, capacity/2)
		m.reset()
		if m.run(200, c.offered); m.refused["busy"] == 0 || m.slowest > c.timeout || m.settled < 195*capacity {
			t.Errorf("with a timeout of %v, %d calls were refused, and %d ended after up to %v", c.timeout,
				m.refused["busy"], m.settled, m.slowest)
		}
	}
}

func TestACalleeThatHasBecomeSlowButIsNotOverloadedGetsAllItsCallsAgainR30(t *testing.T) {
	m := newModel(t)
	m.timeout = 10 * time.Second
	m.run(20, capacity)
	for range 5 {
		m.way += time.Second
		m.run(2, capacity)
	}
	m.run(200, capacity)
	m.reset()
	if m.run(30, capacity); len(m.refused) > 0 {
		t.Errorf("%v were refused, though calls take %v", m.refused, m.slowest)
	}
}
