package relay_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/relay"
	"tidewater.example/ferry/internal/relay/rank"
)

const (
	nothing    = ledgerv1.Interest_INTEREST_UNSPECIFIED
	heads      = ledgerv1.Interest_INTEREST_PROGRESS
	deliveries = ledgerv1.Interest_INTEREST_DELIVERIES
)

// R16: the owner forwards pushes as they are, once each.
func TestOwnerForwardsPushes(t *testing.T) {
	n := newNetwork(t, 1, "a", "b")
	r := n.start("relay-0")
	n.awaitCarrying("relay-0")
	for range 19 {
		n.send("a", "b")
	}
	n.await("all are answered", func() bool { return n.metric(r, "deliveries_total", "accepted") == 20 })
	if got := n.metric(r, "deliveries_total", "duplicate"); got != 0 {
		t.Errorf("%v duplicates", got)
	}
	if got := n.metric(r, "carried_routes", "owner"); got != 1 {
		t.Errorf("carries %v routes, want 1", got)
	}
}

// R16: each standby steps in in its turn, stops waiting, and hands the route back.
func TestStandbysStepInAndStandDown(t *testing.T) {
	n := newNetwork(t, 3, "a", "b")
	order := n.order()
	for _, name := range slices.Backward(order) {
		n.start(name)
		n.sendUntil(name, deliveries)
	}
	n.sendUntil(order[2], nothing)
	n.sendUntil(order[1], heads)
}

// R16: progress, not a heartbeat, is what counts. An owner that is connected but hears nothing loses the route.
func TestHalfConnectedOwner(t *testing.T) {
	n := newNetwork(t, 2, "a", "b")
	order := n.order()
	n.start(order[0])
	n.start(order[1])
	n.awaitCarrying(order[0])
	n.do(func() { n.ledgers["a"].mute[order[0]] = true })
	if got := n.send("a", "b"); got != order[1] {
		t.Errorf("carried by %s, want %s", got, order[1])
	}
	n.awaitCarrying(order[1])
	n.do(func() { n.ledgers["a"].mute[order[0]] = false })
	n.sendUntil(order[1], heads)
}

// R16: one live relay is enough for every route, and it lets go of those that it adopted.
func TestOneSurvivorCarriesEverything(t *testing.T) {
	ledgers := []string{"a", "b", "c", "d"}
	n := newNetwork(t, 8, ledgers...)
	order := n.order()
	survivor := order[7]
	n.start(survivor)
	each := func(body func(source, destination string)) {
		for _, source := range ledgers {
			for _, destination := range ledgers {
				if source != destination {
					body(source, destination)
				}
			}
		}
	}
	n.do(func() { each(func(s, d string) { n.ledgers[s].seal(d, []byte("call")) }) })
	each(func(s, d string) { n.arrive(s, d) })
	n.awaitCarrying(survivor)
	n.start(order[0])
	n.start(order[1])
	n.sendUntil(survivor, nothing)
}

// R12, R14: a backlog goes in order through rotations, and waits out a full mempool.
func TestBacklog(t *testing.T) {
	n := newNetwork(t, 1, "a", "b")
	a, b := n.ledgers["a"], n.ledgers["b"]
	n.do(func() {
		for i := range 200 {
			if a.seal("b", bytes.Repeat([]byte("c"), 1+i*500)); i%60 == 3 {
				a.rotate("b")
			}
		}
		b.full = true
	})
	r := n.start("relay-0")
	n.await("the backlog is seen", func() bool { return n.metric(r, "backlog_segments", "b") == 204 })
	n.do(func() {
		b.full = false
		b.notify("a", nil, 0, 0)
	})
	n.arrive("a", "b")
	n.do(func() {
		if len(b.answers) != 1 {
			t.Errorf("answers other than accepted: %v", b.answers)
		}
	})
}

// R13: each of these losses is made good from the two ledgers' state alone.
func TestRecovery(t *testing.T) {
	for name, lose := range map[string]func(a, b *mockLedger){
		"a gap before a push": func(a, _ *mockLedger) {
			a.seal("b", []byte("lost"))
			a.seal("b", []byte("heard"))
			a.push("b")
		},
		"the last push, then silence": func(a, _ *mockLedger) { a.seal("b", []byte("lost")) },
		"a reorg across a rotation": func(_, b *mockLedger) {
			b.incoming["a"] = b.incoming["a"][:1]
			b.notify("a", nil, 0, 0)
		},
		"a dropped transaction, with no notice": func(_, b *mockLedger) { b.incoming["a"] = b.incoming["a"][:3] },
		"a subscription, unnoticed": func(a, _ *mockLedger) {
			for s := range a.streams {
				clear(s.outgoing)
			}
			a.seal("b", []byte("unheard"))
			a.push("b")
		},
		"a stream that falls silent": func(a, b *mockLedger) {
			for s := range b.streams {
				s.relay = "deaf"
			}
			b.mute["deaf"] = true
			for range 20 {
				a.seal("b", []byte("call"))
			}
			a.push("b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, "a", "b")
			n.start("relay-0")
			n.send("a", "b")
			n.do(func() { n.ledgers["a"].rotate("b") })
			n.send("a", "b")
			n.do(func() { lose(n.ledgers["a"], n.ledgers["b"]) })
			n.arrive("a", "b")
			n.awaitCarrying("relay-0")
			n.send("a", "b")
		})
	}
}

// R12: a relay does not carry what fails verification.
func TestForgedDeliveryIsNotCarried(t *testing.T) {
	n := newNetwork(t, 1, "a", "b")
	a, b := n.ledgers["a"], n.ledgers["b"]
	n.do(func() {
		a.forge = true
		a.seal("b", []byte("call"))
	})
	r := n.start("relay-0")
	n.await("it is refused twice", func() bool { return n.metric(r, "deliveries_total", "unverified") >= 2 })
	n.do(func() {
		if a.forge = false; len(b.answers) != 0 {
			t.Errorf("the destination was sent something: %v", b.answers)
		}
	})
	n.arrive("a", "b")
}

// R15: an attested fork reaches the destination, though the head is not ahead of the cursor.
func TestForkIsShownToTheDestination(t *testing.T) {
	n := newNetwork(t, 1, "a", "b")
	n.start("relay-0")
	n.send("a", "b")
	n.send("a", "b")
	n.do(func() {
		a := n.ledgers["a"]
		a.outgoing["b"] = a.outgoing["b"][:1]
		a.seal("b", []byte("another history"))
		a.push("b")
	})
	n.await("the source is frozen", func() bool { return n.ledgers["b"].frozen["a"] })
}

// R15, R16: a summons finds a fork at or behind the cursor on a route whose watchers are all gone.
func TestForkIsFoundWithoutWatchers(t *testing.T) {
	for name, kept := range map[string]int{"behind": 0, "level": 1} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 4, "a", "b")
			order := n.order()
			owner := n.start(order[0])
			n.send("a", "b")
			n.send("a", "b")
			owner.stop()
			n.do(func() {
				a := n.ledgers["a"]
				a.outgoing["b"] = a.outgoing["b"][:kept]
				a.seal("b", []byte("another history"))
			})
			n.start(order[3])
			n.await("the source is frozen", func() bool { return n.ledgers["b"].frozen["a"] })
		})
	}
}

// Promise 5: a ledger that stops answering, with deliveries queued for it, holds up no other route.
func TestSilentLedgerDelaysNoOtherRoute(t *testing.T) {
	n := newNetwork(t, 1, "a", "b", "c")
	n.start("relay-0")
	n.send("a", "c")
	n.do(func() {
		n.ledgers["c"].mute["relay-0"] = true
		for range 40 {
			n.ledgers["a"].seal("c", bytes.Repeat([]byte("c"), 500<<10))
			n.ledgers["a"].push("c")
		}
		// Only a summons can find this one.
		n.ledgers["b"].seal("a", []byte("unannounced"))
	})
	n.send("a", "b")
	n.arrive("b", "a")
	n.do(func() { n.ledgers["c"].mute["relay-0"] = false })
	n.arrive("a", "c")
}

// R16: ledgers join and leave, and a relay taken off the roster carries on until it is relieved.
func TestTopologyChanges(t *testing.T) {
	n := newNetwork(t, 1, "a", "b")
	old := n.start("relay-0")
	n.send("a", "b")
	n.addLedger(t, "c")
	old.changes <- n.topology()
	n.send("c", "a")
	n.send("b", "c")

	n.roster = []string{"relay-1"}
	old.changes <- n.topology()
	n.send("a", "b")
	successor := n.start("relay-1")
	n.sendUntil("relay-0", nothing)
	old.stop()

	topology := n.topology()
	delete(topology.Ledgers, "c")
	successor.changes <- topology
	n.await("c is let go", func() bool {
		return len(n.ledgers["c"].streams) == 0 && n.metric(successor, "watched_routes", "owner") == 1
	})
}

// R16: a route moves to the relay in its source's site.
func TestASiteMovesTheRoute(t *testing.T) {
	n := newNetwork(t, 2, "a", "b")
	order := n.order()
	far, near := n.start(order[0]), n.start(order[1])
	n.send("a", "b")
	topology := n.topology()
	topology.Sites = rank.Sites{Relays: map[string]string{order[1]: "north"}, Ledgers: map[string]string{"a": "north"}}
	far.changes <- topology
	near.changes <- topology
	n.sendUntil(order[0], heads)
	n.awaitCarrying(order[1])
}

func TestRelayMustBeOnTheRoster(t *testing.T) {
	err := relay.Run(t.Context(), relay.Config{Name: "stranger", Topology: relay.Topology{Roster: []string{"relay-0"}}})
	if err == nil || !strings.Contains(err.Error(), "roster") {
		t.Errorf("got %v", err)
	}
}
