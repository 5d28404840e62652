package broker

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
)

// balances has each count of the state, less the records that it counts. All must come to zero.
type balances map[balance]int64

type balance struct{ owner, what string }

func (all balances) count(owner []byte, what string, count uint64) {
	if count > 0 {
		all[balance{string(owner), what}] += int64(count)
	}
}

func (all balances) find(owner []byte, what string, records uint64) { all.count(owner, what, -records) }

// recordsUnder names the records that have a tag, an owner and a number.
func recordsUnder(tag byte) string { return "records under " + string(rune(tag)) }

func (v *View) recount(state MemoryStore) error {
	all := balances{}
	all.count(nil, "backlog", v.readAgenda().backlog)
	for _, c := range v.schedule().calendars {
		all.count([]byte(c.name), "timers", c.timers)
	}
	for key, value := range state {
		v.recountRecord(all, key[0], []byte(key[1:]), value)
	}
	var wrong []string
	for b, excess := range all {
		if excess != 0 {
			wrong = append(wrong, fmt.Sprintf("the count of %s of %q is off by %d", b.what, b.owner, excess))
		}
	}
	if slices.Sort(wrong); wrong != nil {
		return errors.New(strings.Join(wrong, "; "))
	}
	return nil
}

func (v *View) recountRecord(all balances, tag byte, id, value []byte) {
	names, in := codec.NewReader(id), codec.NewReader(value)
	switch tag {
	case tagRoute:
		all.recountRoute(v.routesWith(names.Text()))
	case tagPair:
		v.recountPair(all, v.pairByID(id))
	case tagUsage:
		s := decodeShare(value)
		recountWindow(append([]byte{tag}, id...), all.count, s.usage, s.listed.calls)
	case tagLongTally:
		all.recountTally(id, v.longTally(id))
	case tagSecondList:
		list := appointments{next: in.Uint(), end: in.Uint(), left: in.Uint()}
		all.count(names.Bytes(), "appointments", list.left)
	case tagAppointment:
		service := names.Bytes()
		if all.find(service, "appointments", 1); isTimer(in.Uint()) {
			all.find(service, "timers", 1)
		}
	case tagInbox, tagOutbox, tagRemark, tagWaitlisted, tagSegment,
		tagReady, tagAnswered, tagHeld, tagUnsealed, tagAnswering, tagParked, tagWaitingPair:
		all.find(id[:len(id)-8], recordsUnder(tag), 1)
	case tagDocuments:
		v.recountDocuments(all, id[0], id[1:], value)
	case tagDeferred, tagPending, tagLongPlace:
		v.recountLong(all, tag, v.pairByID(id[:len(id)-8]), binary.BigEndian.Uint64(id[len(id)-8:]), in.Uint())
	}
}

func recountWindow(owner []byte, add func([]byte, string, uint64), window usage, listed uint64) {
	add(owner, "calls", window.calls)
	add(owner, "bytes", window.bytes)
	add(owner, "outcomes", window.outcomes)
	add(owner, "results' bytes", window.resultBytes)
	add(owner, "waitlisted calls", listed)
}

func (all balances) recountRoute(r *peerRoutes) {
	recountWindow(r.id, all.count, r.outbound, r.waitlist.calls)
	for _, q := range []*queue{
		&r.ready.calls.queue, &r.ready.answers.queue, &r.held.queue,
		&r.unsealed.calls, &r.unsealed.answers, &r.unsealed.parked, &r.waitlist.pairs,
	} {
		all.count(r.id, recordsUnder(q.tag), q.len())
	}
	all.count(r.id, recordsUnder(tagSegment), r.head.Segment-r.acked.Segment)
	all.count(r.id, "saved calls", r.saved)
	all.count(r.id, "undecided calls", r.undecided)
	all.count(r.id, "unsealed messages", r.unsealedMessages)
	all.count(r.id, "pairs with an inbox", r.ready.len()+r.held.len())
	all.count(r.id, "pairs with an outbox", r.unsealed.len())
	all.count(r.id, "pairs with a waitlist", r.waitlist.pairs.len())
}

func (v *View) recountPair(all balances, p *pair) {
	r, inbox := p.routes, p.received-p.done
	all.count(p.id, recordsUnder(tagInbox), inbox)
	all.count(p.id, recordsUnder(tagOutbox), p.outbox.len())
	all.count(p.id, recordsUnder(tagRemark), p.remarks)
	all.find(nil, "backlog", inbox)
	all.find(r.id, "unsealed messages", p.outbox.len())
	all.find(r.id, "pairs with an inbox", min(inbox, 1))
	all.find(r.id, "pairs with an outbox", min(p.outbox.len(), 1))
	switch {
	case !p.source:
		all.find(r.id, "undecided calls", inbox)
	case p.early == nil:
		all.count(p.id, recordsUnder(tagWaitlisted), p.waitlisted())
		all.find(r.id, "saved calls", p.outbound)
		if r.gone() {
			all.find(r.id, "pairs with a waitlist", min(p.withheld, 1))
		} else {
			all.find(r.id, "pairs with a waitlist", min(p.waitlisted(), 1))
		}
		v.findShares(p, r.peer.Name)
		for _, owner := range [][]byte{r.id, p.caller.key, p.callee.key} {
			recountWindow(owner, all.find, p.usage, p.waitlisted())
		}
	}
}

func (all balances) recountTally(owner []byte, t longTally) {
	all.count(owner, "pending calls", t.pending)
	all.count(owner, "deferred calls", t.deferred)
	all.count(owner, "overdue calls", t.overdue)
	all.count(owner, "legs' bytes", t.legBytes)
	all.count(owner, "long places", t.places.taken)
	all.count(owner, "long places' bytes", t.places.bytes)
}

// recountLong takes the first number of a long call's record.
func (v *View) recountLong(all balances, tag byte, p *pair, index, first uint64) {
	switch r := p.routes; tag {
	case tagLongPlace:
		for _, owner := range p.longOwners() {
			all.find(owner, "long places", 1)
			all.find(owner, "long places' bytes", first)
		}
	case tagPending:
		if c, _ := v.pendingCall(p, index); c.reason == contract.Pending && (!c.call.leg || !v.deal(c.deal).ended) {
			all.find(r.id, "pending calls", 1)
			all.find(p.longID(), "pending calls", 1)
		}
	default:
		d, _ := v.deferred(p, index)
		if all.find(r.id, "deferred calls", 1); d.overdue {
			all.find(r.id, "overdue calls", 1)
		}
		if d.isLeg() {
			all.find(r.id, "legs' bytes", v.leg(d.deal).size)
		}
	}
}
