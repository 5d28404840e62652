package relay

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/internal/transport/ledger"
)

func TestTroubleOnEveryLinkOpensFewConnections(t *testing.T) {
	r := &relay{links: map[string]*link{}}
	for i := range 200 {
		r.links[fmt.Sprint(i)] = &link{relay: r, nodes: make([]ledger.Node, 4)}
	}
	check := func(when string, now time.Duration, want int) {
		t.Helper()
		got := 0
		for _, l := range r.links {
			if l.mayInquire(now) {
				got++
			}
		}
		if got != want {
			t.Errorf("%s, %d links may ask all their nodes, want %d", when, got, want)
		}
	}
	const whole = mostInquiries
	check("at first", time.Second, whole)
	check("while their connections are open", 2*time.Second, whole)
	check("a little later", time.Second+inquiryEvery, whole+1)
	r.inquiries.reward()
	check("after a liar is caught", time.Second+inquiryEvery, whole+1+rewardInquiries)
	check("after a calm hour", time.Hour, whole)
}
