package comet

import (
	"testing"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

const ms = time.Millisecond

func TestClockGoesByItsPeersOnlyWhenEnoughDisagree(t *testing.T) {
	const hour = time.Hour
	for _, c := range []struct {
		name  string
		peers []time.Duration
		want  time.Duration
	}{
		{"all near", []time.Duration{-100 * ms, -100 * ms, -100 * ms}, 0},
		{"one peer is wrong", []time.Duration{hour, 0, 0}, 0},
		{"one of two peers is wrong", []time.Duration{-hour, 0}, 0},
		{"its only peer differs", []time.Duration{hour}, 0},
		{"this node is behind", []time.Duration{hour, hour, hour}, hour},
		{"this node is ahead, and one peer is away", []time.Duration{-hour, -hour}, -hour},
		{"spares are as far ahead as this node", []time.Duration{-hour, -hour, -hour, 0, 0, 0}, -hour},
	} {
		clock := newClock()
		clock.setSeats(decide.Seats{Validators: 4, Own: true, Peers: []int{0, 1, 2}})
		for peer, off := range c.peers {
			now := time.Now()
			clock.hear(peer, now.Add(off).Round(0), now)
			// A message that was held up says nothing new.
			clock.hear(peer, now.Add(off-2*hour).Round(0), now)
		}
		if got := time.Until(clock.now()).Round(time.Minute); got != c.want {
			t.Errorf("%s: it is off by %v, want %v", c.name, got, c.want)
		}
	}
}

func TestThePhaseFollowsFromTheLedgersPeers(t *testing.T) {
	root := route.TrustRoot{Kind: attest.Kind}
	peers := []registry.Peer{{Name: "agent", Root: root}, {Name: "quay", Root: root}}
	cfg := Config{Ledger: "port"}
	if got := cfg.pacerFor(time.Second, budgetRules, peers).Phase; got != 500*ms {
		t.Errorf("it cuts at %v", got)
	}
}

func TestLedgersCutAsFarApartAsCanBe(t *testing.T) {
	for nth, want := range []time.Duration{0, 500 * ms, 250 * ms, 750 * ms} {
		if got := Phase(nth, time.Second); got != want {
			t.Errorf("ledger %d cuts at %v", nth, got)
		}
	}
}
