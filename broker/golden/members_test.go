package golden_test

import (
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

func recordOfB(number uint64, standing member.Standing, relays ...string) *member.Record {
	record := &member.Record{Network: brokertest.Network, Name: "b", Number: number, Standing: standing}
	for _, name := range relays {
		record.Relays = append(record.Relays, member.Relay{Name: name, Key: [32]byte(brokertest.Key(name)[32:])})
	}
	record.Sign(brokertest.Key("b"))
	return record
}

func closedMembers(w *world) {
	w.change(w.a, registry.Change{SetMember: recordOfB(1, member.Active, "b.one", "b.two")},
		registry.Change{RemoveRelay: "b.one"}, registry.Change{DropRecord: "b"})
	w.change(w.a, registry.Change{SetMember: recordOfB(2, member.Active, "b.one", "b.two", "b.new")})

	suspended := *w.a.View().Registry().Peer("b")
	suspended.Suspended = true
	w.change(w.a, registry.Change{SetPeer: &suspended})
	w.step(w.a, recordOfB(3, member.Active).Encode(), recordOfB(3, member.Retiring, "b.other").Encode(),
		recordOfB(3, member.Retiring, "b.two").Encode())
}
