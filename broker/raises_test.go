package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestR26APeerCannotKeepTheRegistryChanging(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	raised := *f.b.View().Registry().Peer("a")
	for range 120 {
		raised.Accept.PairCalls++
		f.admin(f.b, registry.Change{SetPeer: &raised})
		f.roundTrip()
		f.roundTrip()
	}
	f.equal(f.a.View().Registry().Peer("b").Send.PairCalls, brokertest.Terms().PairCalls+100)
}

func TestR26AFirstCallCostsThePeerNoBlockMore(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	f.equal(len(f.a.Pending(f.b)), 0)
}
