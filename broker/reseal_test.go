package broker_test

import (
	"testing"

	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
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

// twoRotations leaves a's route to b with a rotation to stolen keys, a call and a rotation to safe keys.
// The thief has a's state as it was after the first.
func (f *fixture) twoRotations() (thief *brokertest.Ledger, safe registry.Change) {
	thief = newFixture(f.T, brokertest.Terms()).a
	keys, root := brokertest.Validators("stolen")
	f.admin(thief, registry.Change{Rotate: &root})
	thief.Keys = keys
	f.rotate("stolen")
	f.a.Do(f.calls(0, "ok")...)
	return thief, f.rotate("safe")
}

func TestR14AnOldRotationNeverUndoesARootSetByHand(t *testing.T) {
	for _, last := range []uint64{1, 2} {
		f := newFixture(t, brokertest.Terms())
		thief, safe := f.twoRotations()
		f.admin(f.b, safe)
		f.reseal()
		f.equal(f.b.Step(f.a.Delivery("b", 1, last)).Errors, []error{nil})
		receiver, _, _ := f.b.View().Receiver("a")
		f.equal(receiver.Root, safe.Trust.Root)

		for range last {
			thief.Do(f.calls(0, "forged")...)
		}
		f.unchanged(f.b, thief.Delivery("b", last+1, last+1), route.ErrProof)

		// A rotation by the validators that were named is followed as ever.
		f.rotate("later")
		f.a.Do(f.calls(0, "ok")...)
		f.roundTrip()
		f.runs(f.b, "run1 run2")
	}
}

func TestR14ARotationInsideADeliveryIsNotFollowed(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	_, safe := f.twoRotations()
	f.admin(f.b, safe)
	f.reseal()
	f.a.Do(f.calls(0, "ok")...)
	f.equal(f.b.Step(f.a.Delivery("b", 1, 4)).Errors, []error{nil})
	receiver, _, _ := f.b.View().Receiver("a")
	f.equal(receiver.Root, safe.Trust.Root)
}

func TestR14ABlockThatRotatesResealsNothing(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, "ok")...)
	keys, root := brokertest.Validators("next")
	f.a.Keys = append(f.a.Keys, keys...)
	f.a.Step(f.a.Sign("admin",
		txn.Op{Kind: txn.Admin, Body: registry.Change{Rotate: &root}.Encode()},
		txn.Op{Kind: txn.Admin, Body: registry.Change{Reseal: "b"}.Encode()}))
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	f.runs(f.b, "run1 run2")
}

func TestR14TrustReplacesTheRootInUseEvenWithTheRegisteredOne(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	_, first := brokertest.Validators("a")
	f.rotate("second")
	f.b.Receive(f.a)
	f.admin(f.b, registry.Change{Trust: &registry.Trust{Peer: "a", Root: first}})
	receiver, _, _ := f.b.View().Receiver("a")
	f.equal(receiver.Root, first)
}
