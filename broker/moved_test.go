package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// Every test's blocks are checked for moves that Moved leaves out. This is about those that it need not name.
func TestAQuietBlockMovesNoRoute(t *testing.T) {
	for _, l := range brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "new"},
		brokertest.Spec{Name: "upgraded", Rules: 4}) {
		if l.Name == "upgraded" {
			oldest := registry.Versions{Rules: registry.OldestRules}
			l.Admin(registry.Change{Upgrade: &registry.Upgrade{Versions: oldest}})
			l.Step()
		}
		_, _, mark := l.View().Moved(route.Hash{})
		l.Step()
		if peers, all, _ := l.View().Moved(mark); all || len(peers) > 0 {
			t.Errorf("an empty block of the %s ledger moved %v, or all: %v", l.Name, peers, all)
		}
	}
}
