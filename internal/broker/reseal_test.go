package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/broker/brokertest"
	"tidewater.example/ferry/internal/event"
	"tidewater.example/ferry/internal/registry"
	"tidewater.example/ferry/internal/route"
)

func (f *fixture) rotate(label string) registry.Change {
	f.Helper()
	keys, root := brokertest.Validators(label)
	f.a.Keys = append(f.a.Keys, keys...)
	f.admin(f.a, registry.Change{Rotate: &root})
	return registry.Change{Trust: &registry.Trust{Peer: "a", Root: root}}
}

func (f *fixture) reseal() (blocks int) {
	for f.a.Admin(registry.Change{Reseal: "b"}).Code == event.Done {
		blocks++
	}
	f.equal(f.a.Admin(registry.Change{Reseal: "b"}).Code, event.TooLate)
	return blocks
}

func TestR14NewValidatorsResealABacklogForAPeerThatTrustsThemByHand(t *testing.T) {
	const calls = 1100
	f := newFixture(t, brokertest.Terms())
	f.equal(f.reseal(), 0)
	f.equal(f.a.Admin(registry.Change{Reseal: "nobody"}).Code, event.Rejected)
	toA := f.calls(0, "ok")[0]
	toA.Peer.Ledger = "a"
	f.b.Do(toA)
	f.a.Receive(f.b)
	for range calls {
		f.a.Do(f.calls(0, "ok")...)
	}
	f.admin(f.b, f.rotate("next"))
	f.a.Do(f.calls(0, "ok")...)
	f.unchanged(f.b, f.a.Delivery("b", 1, 1), route.ErrProof)

	f.equal(f.reseal(), 2)
	f.roundTrip()
	f.equal(len(f.a.Outcomes()), calls+1)
	f.equal(len(f.b.Outcomes()), 1)
	// The other peer follows the rotation on its route, as before.
	f.c.Receive(f.a)
}

func TestR14TrustReplacesTheRootInUseEvenWithTheRegisteredOne(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.rotate("second")
	f.a.Do(f.calls(0, "ok")...)
	trust := f.rotate("third")
	f.admin(f.b, trust)
	f.reseal()
	f.b.Step(f.a.Delivery("b", 1, 1))
	f.unchanged(f.b, f.a.Delivery("b", 2, 3), route.ErrProof)
	f.admin(f.b, trust)
	f.roundTrip()
	f.runs(f.b, "run1")
}
