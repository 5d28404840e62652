package broker_test

import (
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

func recordOf(name, signer string, number uint64, standing member.Standing, relays ...string) *member.Record {
	record := &member.Record{Network: brokertest.Network, Name: name, Number: number, Standing: standing}
	for _, relay := range relays {
		record.Relays = append(record.Relays, member.Relay{Name: relay, Key: [32]byte(brokertest.Key(relay)[32:])})
	}
	record.Sign(brokertest.Key(signer))
	return record
}

func (f *fixture) relays(want ...string) {
	f.Helper()
	var got []string
	for _, relay := range f.a.View().Registry().Relays {
		got = append(got, relay.Name)
	}
	f.equal(got, want)
}

// R20.
func TestLedgerTakesOnlyLaterRecordsUnderTheApprovedKey(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.admin(f.a, registry.Change{SetMember: recordOf("a", "a", 1, member.Active)})
	f.admin(f.a, registry.Change{SetMember: recordOf("b", "b", 1, member.Active, "b.one", "b.two")})
	root := f.a.View().Registry().Peers[0].Root

	f.admin(f.a, registry.Change{RemoveRelay: "b.two"})
	f.equal(f.a.Step(recordOf("b", "b", 3, member.Active, "b.two", "b.three").Encode()).Errors[0], nil)
	f.relays("b.three")

	f.unchanged(f.a, recordOf("b", "b", 2, member.Active, "b.one").Encode(), member.ErrOld)
	f.unchanged(f.a, recordOf("b", "b", 3, member.Active, "b.one").Encode(), member.ErrOld)
	f.unchanged(f.a, recordOf("b", "other", 4, member.Active).Encode(), member.ErrOtherKey)
	altered := recordOf("b", "b", 4, member.Active)
	altered.Standing = member.Retired
	elsewhere := recordOf("b", "b", 4, member.Active)
	elsewhere.Network = "another"
	elsewhere.Sign(brokertest.Key("b"))
	crowd := make([]string, limit.MemberRelays+1)
	for i := range crowd {
		crowd[i] = "b." + string(rune('a'+i))
	}
	for what, record := range map[string]*member.Record{
		"altered":                 altered,
		"of another network":      elsewhere,
		"not approved":            recordOf("c", "c", 1, member.Active),
		"the ledger's own":        recordOf("a", "a", 2, member.Active),
		"with another's relay":    recordOf("b", "b", 4, member.Active, "c.one"),
		"with one relay too many": recordOf("b", "b", 4, member.Active, crowd...),
	} {
		if f.a.Step(record.Encode()).Errors[0] == nil {
			t.Errorf("the ledger took a record that is %s", what)
		}
	}
	f.equal(f.a.Admin(registry.Change{SetMember: recordOf("b", "b", 2, member.Active)}).Code, event.Rejected)
	f.equal(f.a.Admin(registry.Change{SetMember: recordOf("b.x", "x", 1, member.Active)}).Code, event.Rejected)
	f.relays("b.three")

	// A new key starts its own numbers, and the old one counts for nothing.
	f.admin(f.a, registry.Change{SetMember: recordOf("b", "new", 1, member.Active, "b.four")})
	f.unchanged(f.a, recordOf("b", "b", 9, member.Active).Encode(), member.ErrOtherKey)
	f.relays("b.four")
	f.equal(f.a.View().Registry().Peers[0].Root, root)
}

func (f *fixture) suspend(l *brokertest.Ledger, suspended bool) {
	f.Helper()
	peer := l.View().Registry().Peers[0]
	peer.Suspended = suspended
	f.admin(l, registry.Change{SetPeer: &peer})
}

// R21, R1.
func TestSuspensionStopsNewCallsBothWays(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	open := f.calls(0, "open")
	f.codes(f.a.Do(open...), event.Saved)
	f.suspend(f.a, true)
	f.codes(f.a.Do(append(f.calls(0, "new"), open...)...), event.PeerClosed, event.Known)
	f.equal(f.a.View().Drained("b"), false)
	pairs, next := f.a.View().OpenPairs("b", 0)
	f.equal([]uint64{uint64(len(pairs)), pairs[0].GetOutbound(), next}, []uint64{1, 1, 0})
	f.roundTrip()
	pairs, _ = f.a.View().OpenPairs("b", 0)
	f.equal(len(pairs), 0)
	f.equal(f.a.View().Drained("b"), false) // since a suspension can end
	f.suspend(f.a, false)

	f.suspend(f.b, true)
	f.codes(f.a.Do(f.calls(0, "turned away")...), event.Saved)
	f.roundTrip()
	f.suspend(f.b, false)
	f.codes(f.a.Do(f.calls(0, "again")...), event.Saved)
	f.roundTrip()
	f.reasons(contract.Executed, contract.NotAllowed, contract.Executed)
	f.runs(f.b, "run1 run3")
}

// R21, R1.
func TestRetiringMemberDrainsAndKeepsItsCounters(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.admin(f.a, registry.Change{SetMember: recordOf("b", "b", 1, member.Active)})
	f.codes(f.a.Do(f.calls(0, "open", "open+back")...), event.Saved, event.Saved)

	retiring := recordOf("b", "b", 2, member.Retiring)
	f.admin(f.b, registry.Change{SetMember: retiring})
	f.equal(f.a.Step(retiring.Encode()).Errors[0], nil)
	f.codes(f.a.Do(f.calls(0, "new")...), event.PeerClosed)
	f.equal(f.a.View().Drained("b"), false)
	f.roundTrip()
	f.equal(f.a.View().Drained("b"), true)
	f.equal(string(f.a.Outcomes()[1].Result), "peer_closed")

	f.equal(f.a.Step(recordOf("b", "b", 3, member.Active).Encode()).Errors[0], nil)
	f.equal(f.a.Do(f.calls(0, "back")...)[0].Index, uint64(3))
}

// R21.
func TestASuspendedMemberCanStillSayThatItLeaves(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.admin(f.a, registry.Change{SetMember: recordOf("b", "b", 1, member.Active, "b.one")})
	f.suspend(f.a, true)
	takes := func(record *member.Record) bool { return f.a.Step(record.Encode()).Errors[0] == nil }
	f.equal(takes(recordOf("b", "b", 2, member.Active)), false)
	f.equal(takes(recordOf("b", "b", 2, member.Retiring, "b.one", "b.two")), false)
	f.equal(f.a.View().Drained("b"), false)
	f.equal(takes(recordOf("b", "b", 2, member.Retiring, "b.one")), true)
	f.equal(f.a.View().Drained("b"), true)
	f.equal(takes(recordOf("b", "b", 3, member.Retiring)), false)
	f.equal(takes(recordOf("b", "b", 3, member.Retired)), true)
	f.suspend(f.a, false)
	f.codes(f.a.Do(f.calls(0, "new")...), event.PeerClosed)
}

// R20.
func TestARelayStaysShutOutThroughADropAndAnApproval(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.admin(f.a, registry.Change{SetMember: recordOf("b", "b", 1, member.Active, "b.one", "b.two", "b.three")})
	f.admin(f.a, registry.Change{RemoveRelay: "b.one"})
	f.admin(f.a, registry.Change{DropRecord: "b"})
	f.admin(f.a, registry.Change{RemoveRelay: "b.two"})
	f.admin(f.a, registry.Change{SetMember: recordOf("b", "b", 2, member.Active, "b.one", "b.two", "b.three", "b.new")})
	f.relays("b.three", "b.new")
	f.equal(len(f.a.View().Registry().Dropped), 0)
}

// R20, R21.
func TestAdminDropsARecordUntilItApprovesAnother(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.admin(f.a, registry.Change{SetMember: recordOf("a", "a", 1, member.Active)})
	f.admin(f.a, registry.Change{SetMember: recordOf("b", "b", 9, member.Retired, "b.one")})
	for _, name := range []string{"a", "b", "c"} {
		f.equal(f.a.Admin(registry.Change{DropRecord: name}).Code, event.Rejected)
	}
	f.suspend(f.a, true)
	f.admin(f.a, registry.Change{DropRecord: "b"})
	f.suspend(f.a, false)
	f.relays("b.one")
	f.equal(f.a.Step(recordOf("b", "b", 10, member.Active).Encode()).Errors[0] != nil, true)
	f.equal(f.a.View().Registry().Member("b") == nil, true)

	f.admin(f.a, registry.Change{SetMember: recordOf("b", "b", 2, member.Active, "b.two")})
	f.relays("b.two")
}
