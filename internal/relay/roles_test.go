package relay_test

import "testing"

// R16. The relays on duty answer every roll call, and carry nothing.
func TestATakeoverByARelayThatIsOffDutyIsCountedAsAnAdopters(t *testing.T) {
	n := newNetwork(t, 3, "a", "b")
	n.staff(0)
	r := n.start(n.order()[2])
	n.send("a", "b")
	n.await("it is counted", func() bool { return n.metric(r, "takeovers_total", "adopter") > 0 })
	if got := n.metric(r, "takeovers_total", "owner"); got != 0 {
		t.Errorf("it has also taken %v routes as their owner", got)
	}
}
