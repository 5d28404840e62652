package golden_test

import (
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func keyOfAdmin(name, label string) registry.Change {
	key := registry.Key(brokertest.Key(label)[32:])
	return registry.Change{SetKey: &registry.NamedKey{Name: name, Key: key, Role: registry.RoleAdmin}}
}

func (w *world) requireTwoAdmins() {
	w.change(w.a, keyOfAdmin("second", "second"), keyOfAdmin("third", "third"), registry.Change{SetApprovals: 2})
}

func (w *world) logEntry(number uint64) registry.LogEntry {
	entries, _ := w.a.View().AdminLog(number, 1)
	entry, err := registry.DecodeLogEntry(entries[0])
	w.is(err, nil)
	return entry
}

// propose has an admin of a sign a change. With what it returns, the second admin approves that.
func (w *world) propose(admin string, change registry.Change) (approve func() registry.Standing) {
	w.step(w.a, w.a.Sign(admin, txn.Op{Kind: txn.Admin, Body: change.Encode()}))
	_, change.Approves = w.a.View().AdminLog(1, 0)
	return func() registry.Standing {
		w.step(w.a, w.a.Sign("second", txn.Op{Kind: txn.Admin, Body: change.Encode()}))
		return w.logEntry(change.Approves).Standing
	}
}

func signedRecord(name, key string, number uint64, appendix member.Appendix) *member.Record {
	record := &member.Record{Network: brokertest.Network, Name: name, Number: number}
	record.Append(appendix)
	record.Sign(brokertest.Key(key))
	return record
}

func overtakenApproval(w *world) {
	w.requireTwoAdmins()
	stale := w.propose("admin", registry.Change{SetMember: signedRecord("a", "stolen", 1, member.Appendix{})})
	unrelated := w.propose("admin", registry.Change{SetMember: recordOfB(1, member.Active)})
	fresh := w.propose("admin", registry.Change{SetMember: signedRecord("a", "fresh", 1, member.Appendix{})})
	w.is(fresh(), registry.Made)
	w.is(stale(), registry.Lapsed)
	w.is(unrelated(), registry.Made)
}

func keyThatIsPutBack(w *world) {
	w.requireTwoAdmins()
	approve := w.propose("third", registry.Change{SetKeyWindowS: 90_000})
	for _, label := range []string{"spare", "third"} {
		w.is(w.propose("admin", keyOfAdmin("third", label))(), registry.Made)
	}
	w.is(approve(), registry.Waiting)
}

func raiseBeforeASuspension(w *world) {
	w.do(w.a, w.calls("app", 0, "ok")...)
	w.carry(3)
	w.requireTwoAdmins()
	suspended := *w.a.View().Registry().Peer("b")
	suspended.Suspended = true
	approve := w.propose("admin", w.a.View().Registry().Bind(registry.Change{SetPeer: &suspended}))
	raised := *w.b.View().Registry().Peer("a")
	raised.Accept.IntakeMessages++
	w.change(w.b, registry.Change{SetPeer: &raised})
	w.carry(2)
	w.is(approve(), registry.Made)
	w.is(w.a.View().Registry().Peer("b").Suspended, true)
	w.is(w.a.View().Registry().Peer("b").Send, raised.Accept)
}

func relayThatItsRecordLacks(w *world) {
	first := recordOfB(1, member.Active, "b.one")
	w.change(w.a, registry.Change{SetMember: first}, registry.Change{RemoveRelay: "b.one"})
	w.requireTwoAdmins()
	approve := w.propose("admin", registry.Change{SetRelay: &registry.Node{Name: "b.one", Key: first.Relays[0].Key}})
	w.step(w.a, recordOfB(2, member.Active).Encode())
	w.is(approve(), registry.Refused)
}

func withdrawalThatComesLate(w *world) {
	_, root := brokertest.Validators("c")
	w.change(w.a, registry.Change{SetPeer: &registry.Peer{Name: "c", Root: root, Send: w.terms, Accept: w.terms}},
		registry.Change{SetMember: signedRecord("b", "b", 1, member.Appendix{})},
		registry.Change{SetMember: signedRecord("c", "c", 1, member.Appendix{})},
		registry.Change{SetEndorsers: &registry.Endorsers{Members: []string{"b", "c"}, Need: 2, Accept: w.terms}})
	endorsed := []member.Endorsement{{
		Record: signedRecord("new", "new", 1, member.Appendix{}), Root: root, Accepts: w.terms.Stated(),
		UntilMs: w.a.Env.Time.Add(member.EndorsementLasts).UnixMilli(),
	}}
	admittedAfter := func(endorser string, number uint64, appendix member.Appendix) bool {
		w.step(w.a, signedRecord(endorser, endorser, number, appendix).Encode())
		return w.a.View().Registry().Peer("new") != nil
	}
	w.is(admittedAfter("b", 2, member.Appendix{Endorsements: endorsed}), false)
	afterWithdrawal := member.Appendix{Endorsements: endorsed, Seen: map[string]uint64{"b": 3}}
	w.is(admittedAfter("c", 2, afterWithdrawal), false)
	w.is(admittedAfter("b", 3, member.Appendix{}), false)
	w.is(admittedAfter("b", 4, member.Appendix{Endorsements: endorsed}), true)
}

func reseatInTheLog(w *world) {
	w.requireTwoAdmins()
	w.propose("admin", registry.Change{SetMember: signedRecord("a", "a", 1, member.Appendix{})})
	_, root := brokertest.Validators("reseated")
	notThird := func(key registry.Key) bool { return key != keyOfAdmin("third", "third").SetKey.Key }
	w.a.Begun = func(block *broker.Block) { w.is(block.Reseat(root, notThird), nil) }
	w.step(w.a)
	_, last := w.a.View().AdminLog(1, 0)
	w.is(new(w.logEntry(last)).Signers(), "[admin second]")
	w.is(w.logEntry(4).Standing, registry.Lapsed)
}

func floodOfRecords(w *world) {
	w.change(w.a, registry.Change{SetMember: recordOfB(1, member.Active)})
	var records [][]byte
	for number := range uint64(40) {
		records = append(records, recordOfB(2+number, member.Active).Encode())
	}
	w.step(w.a, records...)
	w.is(w.a.View().Registry().Member("b").Number, 33)
}
