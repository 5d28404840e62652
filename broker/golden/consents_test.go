package golden_test

import (
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// consent has some admins of a sign a change with their consents, and returns the log's last entry.
func (w *world) consent(change registry.Change, admins ...string) registry.LogEntry {
	for _, admin := range admins {
		var err error
		change.Consent, err = member.ConsentTo(w.a.View().Registry().Statement("a", change), brokertest.Key(admin))
		w.is(err, nil)
		w.step(w.a, w.a.Sign(admin, txn.Op{Kind: txn.Admin, Body: change.Encode()}))
	}
	_, last := w.a.View().AdminLog(1, 0)
	return w.logEntry(last)
}

// Ledger a names its admins, replaces one, and publishes. Its peer takes only what they have approved.
func namedAdmins(w *world) {
	own := func() *registry.Registry { return w.a.View().Registry() }
	next := func(number uint64, standing member.Standing) *member.Record {
		record := signedRecord("a", "a", number, member.Appendix{})
		record.Standing = standing
		return record.Naming(own().ToName("a", record.Key, 2))
	}
	signed := func(record *member.Record, consents ...member.Consent) registry.Change {
		record = record.WithConsents(consents)
		record.Sign(brokertest.Key("a"))
		return registry.Change{SetMember: record}
	}
	isTaken := func(change registry.Change) bool {
		w.step(w.b, change.SetMember.Encode())
		return w.b.View().Registry().Member("a").ID() == change.SetMember.ID()
	}
	w.change(w.a, keyOfAdmin("second", "second"), keyOfAdmin("third", "third"))
	first := signed(next(1, member.Active))
	w.change(w.a, first, registry.Change{SetApprovals: 2})
	w.change(w.b, first)
	w.is(isTaken(signed(next(2, member.Retiring))), false)

	rival := w.consent(keyOfAdmin("fourth", "fourth"), "admin")
	w.step(w.a, w.a.Sign("admin", txn.Op{Kind: txn.Admin, Body: keyOfAdmin("third", "spare").Encode()}))
	w.is(w.consent(keyOfAdmin("third", "spare")).Number, rival.Number) // That had no consent.
	w.is(w.consent(keyOfAdmin("third", "spare"), "admin", "second").Standing, registry.Made)
	w.is(w.logEntry(rival.Number).Standing, registry.Lapsed)
	w.is(w.consent(signed(next(2, member.Active)), "admin").Standing, registry.Made)
	w.is(len(own().Handovers), 0)

	draft := registry.Change{SetMember: next(3, member.Retiring)}
	entry := w.consent(draft, "second", "spare")
	consents, enough := own().Consents("a", draft, &entry)
	w.is(enough, true)
	w.is(isTaken(signed(draft.SetMember, consents[0])), false)
	w.is(w.consent(signed(draft.SetMember, consents...), "second").Standing, registry.Made)
	w.is(isTaken(signed(draft.SetMember, consents...)), true)
}

// One of two endorsers has a later record of the newcomer's, which its admins have not approved.
func endorsedWithoutConsents(w *world) {
	_, root := brokertest.Validators("c")
	w.change(w.a, registry.Change{SetPeer: &registry.Peer{Name: "c", Root: root, Send: w.terms, Accept: w.terms}},
		registry.Change{SetMember: signedRecord("b", "b", 1, member.Appendix{})},
		registry.Change{SetMember: signedRecord("c", "c", 1, member.Appendix{})},
		registry.Change{SetEndorsers: &registry.Endorsers{Members: []string{"b", "c"}, Need: 2, Accept: w.terms}})
	sound := signedRecord("new", "new", 1, member.Appendix{}).
		Naming(member.Succession{{Number: 1, Need: 2, Keys: [][32]byte{{1}, {2}}}})
	sound.Sign(brokertest.Key("new"))
	for i, record := range []*member.Record{sound, signedRecord("new", "new", 2, member.Appendix{})} {
		endorser := []string{"b", "c"}[i]
		w.step(w.a, signedRecord(endorser, endorser, 2, member.Appendix{Endorsements: []member.Endorsement{{
			Record: record, Root: root, Accepts: w.terms.Stated(),
			UntilMs: w.a.Env.Time.Add(member.EndorsementLasts).UnixMilli(),
		}}}).Encode())
	}
	w.is(w.a.View().Registry().Member("new").Number, 1)
}

// An admin is replaced while the first record that names the admins waits, under the same record key and a new one.
func firstRecordOfFormerAdmins(w *world) {
	w.change(w.a, registry.Change{SetMember: signedRecord("a", "a", 1, member.Appendix{})})
	w.requireTwoAdmins()
	naming := func(key string) registry.Change {
		record := signedRecord("a", key, 2, member.Appendix{})
		record = record.Naming(w.a.View().Registry().ToName("a", record.Key, 2))
		record.Sign(brokertest.Key(key))
		return registry.Change{SetMember: record}
	}
	for _, key := range []string{"a", "fresh"} {
		stale := naming(key)
		approve := w.propose("admin", stale)
		w.is(w.propose("admin", keyOfAdmin("third", "after "+key))(), registry.Made)
		w.is(approve(), registry.Lapsed)
		w.is(w.propose("admin", stale)(), registry.Refused)
	}
	w.is(w.propose("admin", naming("a"))(), registry.Made)
	w.is(w.a.View().Registry().NamesItsAdmins("a"), true)
}
