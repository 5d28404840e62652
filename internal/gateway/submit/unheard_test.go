package submit

import (
	"strings"
	"testing"
	"time"
)

func TestACallWaitsForAnUnheardPeerWhileTheNodesAreHearingOthers(t *testing.T) {
	m := newHurried(t)
	pass := func(d time.Duration, unheard ...string) {
		m.now = m.now.Add(d)
		m.unheard.set(unheard, false, m.now)
		m.turnLines()
	}
	expect := func(held, refused int) {
		if t.Helper(); len(m.held) != held || m.refused["app"] != refused {
			t.Fatalf("%d have gone and %d are refused, last with %v", len(m.held), m.refused["app"], m.refusal)
		}
	}
	pass(0, "down", "slow")
	m.offer("app", "heard", 1)
	m.offer("app", "slow", 2)
	m.offer("app", "down", 4)
	pass(time.Second, "down", "slow")
	expect(1, 0)
	pass(time.Second, "down")
	expect(3, 0)
	pass(unheardPatience, "down")
	m.offer("app", "down", 1)
	if expect(3, 5); !strings.Contains(m.refusal.Message, "down has not answered") {
		t.Errorf("the refusal is %v", m.refusal)
	}
}
