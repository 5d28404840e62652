package broker_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// announce has a make a block that adopts a key, and returns its announcement with these rotations.
func (f *fixture) announce(key byte, rotations ...[]byte) []byte {
	f.a.Env.Proposal.Key = route.PublicKey{key}
	f.a.Step()
	f.a.Env.Proposal.Key = route.PublicKey{}
	return route.EncodeAnnouncement(rotations, f.lastClaim(route.KeyTopic))
}

func (f *fixture) lastClaim(topic route.Topic) []byte {
	block := f.a.Blocks[len(f.a.Blocks)-1]
	return route.Commit(block.Statements).Prove(slices.IndexFunc(block.Statements, topic.Matches),
		block.Attestation).Append(nil)
}

func (f *fixture) keyAtB(want byte) {
	f.Helper()
	receiver, _, _ := f.b.View().Receiver("a")
	f.equal(receiver.Key.Public, route.PublicKey{want})
}

func TestR19APeerTakesOnlyALaterAttestedKey(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	first, second := f.announce(1), f.announce(2)
	for at := range second {
		altered := bytes.Clone(second)
		altered[at] ^= 1
		if f.b.Step(altered).Errors[0] == nil {
			t.Fatalf("the announcement holds with byte %d changed", at)
		}
	}
	f.keyAtB(0)
	f.equal(f.b.Step(second).Errors, []error{nil})
	f.unchanged(f.b, first, route.ErrReplay)
	f.unchanged(f.b, second, route.ErrReplay)
	f.unchanged(f.a, second, broker.ErrUnknownPeer)
	f.keyAtB(2)
}

func TestR19ARotationRetiresTheKeyAndProvesTheNext(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.announce(1)
	f.rotate("second")
	rotation := f.lastClaim(route.RotationTopic)
	f.equal(f.a.View().OwnKey().Retired, true)

	// b has not had the rotation's segment, which may be waiting for a key itself.
	earlier := f.announce(2)
	f.unchanged(f.b, earlier, route.ErrProof)
	f.equal(f.a.View().OwnKey().Retired, false)
	f.equal(f.b.Step(f.announce(3, rotation)).Errors, []error{nil})
	f.keyAtB(3)

	f.b.Receive(f.a)
	f.unchanged(f.b, earlier, route.ErrReplay)
	f.equal(f.b.Step(f.announce(4, rotation)).Errors, []error{nil})
	f.keyAtB(4)
}

func TestR19AThiefsKeyGivesWayAfterARotation(t *testing.T) {
	f, thief := newFixture(t, brokertest.Terms()), newFixture(t, brokertest.Terms())
	thief.a.Env.Time = thief.a.Env.Time.AddDate(100, 0, 0)
	stolen := thief.announce(6)
	f.equal(f.b.Step(stolen).Errors, []error{nil})
	f.rotate("safe")
	f.b.Receive(f.a)
	f.equal(f.b.Step(f.announce(1)).Errors, []error{nil})
	f.unchanged(f.b, stolen, route.ErrProof)
	f.keyAtB(1)
}

func TestR19AThiefsKeyGoesWhenARootIsSetByHand(t *testing.T) {
	f, thief := newFixture(t, brokertest.Terms()), newFixture(t, brokertest.Terms())
	thief.a.Env.Time = thief.a.Env.Time.AddDate(100, 0, 0)
	stolen := thief.announce(6)
	f.equal(f.b.Step(stolen).Errors, []error{nil})
	f.b.Step(f.lie(route.Cursor{}, gap))
	f.unchanged(f.b, thief.announce(7), broker.ErrFrozen)

	f.admin(f.b, f.rotate("safe"))
	f.keyAtB(0)
	f.admin(f.b, registry.Change{Thaw: &registry.Thaw{Peer: "a"}})
	f.unchanged(f.b, stolen, route.ErrProof)
	f.equal(f.b.Step(f.announce(1)).Errors, []error{nil})
	f.keyAtB(1)
}

// The mempool passes this error's text to the relay.
func TestR18APardonedContradictionNamesNoService(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	lie := f.lie(route.Cursor{}, gap)
	f.b.Step(lie)
	f.admin(f.b, registry.Change{Thaw: &registry.Thaw{Peer: "a"}})
	if err := f.b.Step(lie).Errors[0]; err == nil || strings.Contains(err.Error(), "app") ||
		strings.Contains(err.Error(), "index") {
		t.Errorf("the answer is %v", err)
	}
}

// b takes the last key first, and then the first of two rotations.
func TestR19ALateRotationDoesNotBringAnEarlierKeyBack(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.rotate("middle")
	first := f.lastClaim(route.RotationTopic)
	middle := f.announce(1, first)
	delivery := f.a.Pending(f.b)
	f.rotate("last")
	f.equal(f.b.Step(f.announce(2, first, f.lastClaim(route.RotationTopic))).Errors, []error{nil})
	f.equal(f.b.Step(delivery...).Errors, []error{nil})
	f.unchanged(f.b, middle, route.ErrReplay)
	f.keyAtB(2)
}

// This leaves the very record that rules 3 kept of an honest key two rotations ahead, so no rule can protect that one.
func TestR19AThiefsKeyBehindOneRotationGivesWay(t *testing.T) {
	f, thief := newFixture(t, brokertest.Terms()), newFixture(t, brokertest.Terms())
	thief.a.Env.Time, f.b.Env.Time = thief.a.Env.Time.Add(time.Minute), f.b.Env.Time.Add(time.Hour)
	thief.rotate("the thief's")
	f.equal(f.b.Step(thief.announce(6, thief.lastClaim(route.RotationTopic))).Errors, []error{nil})
	f.rotate("safe")
	f.b.Receive(f.a)
	f.equal(f.b.Step(f.announce(1)).Errors, []error{nil})
	f.keyAtB(1)
}

// The thief's rotations lead away from the validators who truly took over.
func TestR19AThiefsKeyBehindItsOwnRotationsGivesWayToo(t *testing.T) {
	f, thief := newFixture(t, brokertest.Terms()), newFixture(t, brokertest.Terms())
	thief.a.Env.Time = thief.a.Env.Time.AddDate(100, 0, 0)
	thief.rotate("the thief's")
	first := thief.lastClaim(route.RotationTopic)
	thief.rotate("the thief's next")
	f.equal(f.b.Step(thief.announce(6, first, thief.lastClaim(route.RotationTopic))).Errors, []error{nil})
	f.rotate("safe")
	f.b.Receive(f.a)
	f.equal(f.b.Step(f.announce(1)).Errors, []error{nil})
	f.keyAtB(1)
}
