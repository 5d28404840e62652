package broker

import (
	"encoding/binary"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
)

// recountDocuments checks the account of documents: each count against the records that it stands for.
func (v *View) recountDocuments(all balances, record byte, id, value []byte) {
	names, in := codec.NewReader(id), codec.NewReader(value)
	owner, number := id, uint64(0)
	if len(id) >= 8 {
		owner, number = id[:len(id)-8], binary.BigEndian.Uint64(id[len(id)-8:])
	}
	switch record {
	case bookRecord:
		all.count(nil, "awaiting pairs", v.book().awaiting)
		for _, r := range v.book().rounds {
			all.count(waitingLine(r.peer).owner, "rounds", 1)
		}
	case awaitingRecord:
		all.find(nil, "awaiting pairs", 1)
		v.recountAwaiting(all, v.pairByID(id))
	case chargeRecord:
		t := v.charge(string(id))
		for what, count := range map[string]uint64{
			"charged bytes": t.bytes, "calls' wants": t.wants, "coming bytes": t.coming, "results' wants": t.results,
			"fetches": t.fetches, "lent pins": t.lent,
		} {
			all.count(id, what, count)
		}
	case copyRecord:
		v.recountCopy(all, v.copyOf(names.Text(), names.Hash()))
	case useRecord:
		v.recountUse(all, v.pairByID(owner), number)
	case sentRecord:
		all.count(documentKey(record, id), "sent documents", in.Uint())
	case namingRecord:
		all.count(documentKey(record, id), "calls that name it", in.Uint())
	case loanRecord:
		if t, pinned, _ := v.loan(document.Ticket(id)); !t.ofResult {
			all.find(copyKey(t.service, t.ID), "calls' loans", 1)
		} else if pinned == 0 {
			all.find(copyKey(t.service, t.ID), "old loans", 1)
		}
	case wantPageRecord:
		all.count(nil, "admitted wants", uint64(len(value)))
	case wantRecord:
		all.recountWant(decodeWant(number, value))
	case lineRecord:
		v.recountLine(all, line{id})
	case linkRecord:
		all.find(owner, "links", 1)
	}
}

func (v *View) recountCopy(all balances, c copyOf) {
	key := copyKey(c.service, c.id)
	for what, count := range map[string]uint64{
		"uses": c.calls, "wants": c.wants, "old loans": c.loans, "lent pins": c.lent, "named pins": c.named,
		"rests": min(c.place, 1),
	} {
		all.count(key, what, count)
	}
	if c.sender != "" {
		all.find([]byte(c.sender), "charged bytes", c.size)
	}
	if queue, _ := v.shelf(c.service); c.held() && c.calls+c.place+c.lent+c.named+queue.tail == 0 {
		all.count(key, "copies that no period covers", 1)
	}
	if c.erasure > 0 {
		all.count(key, "uses of what is erased", c.calls+c.lent)
	}
}

func (v *View) recountAwaiting(all balances, p *pair) {
	for _, index := range v.awaiting(p) {
		if u, _ := v.use(p, index); !u.unasked {
			all.count(useKey(p, index), "calls that await", 1)
		}
	}
}

func (v *View) recountUse(all balances, p *pair, index uint64) {
	u, _ := v.use(p, index)
	service := transferOn(p, document.Ref{}, u.secret, false).service
	for _, ref := range u.inUse(p) {
		all.find(copyKey(service, ref.ID), "uses", 1)
	}
	for _, ref := range u.refs {
		if p.source {
			all.count(copyKey(service, ref.ID), "calls' loans", 1)
		} else if u.naming {
			all.find(namingKey(service, ref.ID, p.routes.peer.Name), "calls that name it", 1)
		}
	}
	all.find(useKey(p, index), "calls that await", min(uint64(len(u.wants)), 1))
	all.count([]byte(p.routes.peer.Name), "uses' wants", uint64(len(u.wants)))
	if first, _, found := v.firstUnasked(p); u.unasked && (!found || first > index) {
		all.count(useKey(p, index), "unasked calls that a worker may see", 1)
	}
	for _, key := range sentKeys(p) {
		if u.counted {
			all.find(key, "sent documents", uint64(len(u.refs)))
		}
	}
}

func (all balances) recountWant(w want) {
	peer := []byte(w.peer)
	all.find(copyKey(w.service, w.ID), "wants", 1)
	if w.ofResult && w.guarded {
		all.find(peer, "results' wants", 1)
	}
	if w.number == 0 {
		return
	}
	all.find(nil, "admitted wants", 1)
	if all.find(peer, "charged bytes", w.charged); w.guarded {
		all.find(peer, "coming bytes", w.charged)
	}
	if !w.ofResult {
		all.find(peer, "calls' wants", 1)
		all.find(peer, "uses' wants", 1)
	} else if w.guarded {
		all.find(peer, "fetches", 1)
		all.count(codec.AppendUints(nil, w.number), "room pins", 1)
	}
}

func (v *View) recountLine(all balances, l line) {
	e, last := v.ends(l), uint64(0)
	name := new(codec.NewReader(l.owner[1:])).Text()
	if l.owner[0] == waitingKind {
		all.find(l.owner, "rounds", min(e.first, 1))
	}
	for place := e.first; ; {
		k, found := v.link(l, place)
		if !found || k.before != last {
			break
		}
		switch all.count(l.owner, "links", 1); l.owner[0] {
		case restsKind:
			all.find(copyKey(name, decodeRest(k.item).id), "rests", 1)
		case waitingKind:
			all.recountWant(decodeWant(0, k.item))
		case pinsKind:
			all.recountPin(decodePin(k.item))
		}
		last, place = place, k.after
	}
	all.count(l.owner, "last places", e.last^last)
}

func (all balances) recountPin(p pin) {
	switch key := copyKey(p.service, p.id); p.kind {
	case lentPin:
		all.find(key, "lent pins", 1)
		all.find([]byte(p.peer), "lent pins", 1)
	case namedPin:
		all.find(key, "named pins", 1)
	case roomPin:
		all.find(codec.AppendUints(nil, p.want), "room pins", 1)
	}
}
