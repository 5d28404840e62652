package broker_test

import (
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
)

// unacquainted has ledgers that tell each other nothing, as when one is under rules 4 and forgets a greeting.
func unacquainted(t *testing.T, terms registry.Terms) *fixture {
	f := newFixture(t, terms)
	for _, l := range []*brokertest.Ledger{f.a, f.b, f.c} {
		for _, peer := range l.View().Registry().Peers {
			brokertest.Greeted(l.State, peer.Name)
		}
	}
	return f
}

// greet makes the block in which a ledger leaves rules 4.
func (f *fixture) greet(l *brokertest.Ledger) brokertest.Block {
	defer func() { l.Begun = nil }()
	l.Begun = (*broker.Block).GreetAgain
	return l.Step()
}

// takeForRules6 has some ledgers, which have heard what a peer reads, believe that it is still under rules 6.
func takeForRules6(peer *brokertest.Ledger, believers ...*brokertest.Ledger) {
	for _, l := range believers {
		l.Begun = func(b *broker.Block) { b.TakeForRules6(peer.Name) }
		l.Step()
		l.Begun = nil
	}
}
