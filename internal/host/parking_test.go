package host

import (
	"testing"
	"time"
)

func TestParkingRestsWhileFewDeliveriesCome(t *testing.T) {
	var p parking
	now := time.Unix(1, 0)
	if !p.pays(now, time.Second) || !p.pays(now.Add(time.Second), time.Second) {
		t.Error("a new node does not park")
	}
	for _, each := range []int{leastParked - 1, leastParked, 0, 100} {
		p.brought, now = each*judgedIntervals, now.Add(judgedIntervals*time.Second)
		if got := p.pays(now, time.Second); got != (each >= leastParked) {
			t.Errorf("with %d deliveries in each interval, parking pays: %v", each, got)
		}
	}
}
