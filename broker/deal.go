package broker

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// This is the source's end of a deal. Each leg is a long call that is pending from the start, so its pair passes over
// it whatever its receipt says. The first leg has the key, and the deal's one outcome. See journal/deals.md.

// deal is the source's record, until the outcome is applied.
type deal struct {
	event.Deal
	id route.Hash
	// committing says that the legs have been told to commit, and ended that the outcome waits only for its handler.
	committing, ended bool
	// inDoubt says that it was still committing at its deadline. It then has no appointment.
	inDoubt     bool
	appointment slot
	// excused are the lost legs that a leave has named. No correction of their settlements counts as their word.
	excused route.LegSet
}

func (s *state) deal(id route.Hash) *deal {
	stored := s.reader.Get(s.keys.plain(tagDeal, id[:]))
	if stored == nil {
		return nil
	}
	r := codec.NewReader(stored)
	d := &deal{event.ReadDeal(&r), id, r.Bool(), r.Bool(), r.Bool(), slot{r.Uint(), r.Uint()}, 0}
	if r.Len() > 0 {
		d.excused = route.LegSet(r.Byte())
	}
	mustDecode("deal", r.Done())
	return d
}

func (b *Block) setDeal(d *deal) {
	out := codec.AppendBool(codec.AppendBool(codec.AppendBool(d.Append(b.value[:0]), d.committing), d.ended), d.inDoubt)
	if out = codec.AppendUints(out, d.appointment.second, d.appointment.position); d.excused != 0 {
		out = append(out, byte(d.excused))
	}
	b.set(b.keys.plain(tagDeal, d.id[:]), out)
}

// legPair returns the source's end of a leg's pair.
func (s *state) legPair(d *deal, position int) *pair {
	return s.pair(s.routesWith(d.Legs[position].To.Ledger), true, d.Pair(position))
}

// reserveDeal reserves every leg or none (D1). After a refusal, the target has the pair that was refused.
func (h *handlerContext) reserveDeal(op *txn.Op, t *target) (call contract.Call, refusal event.Result) {
	b, before, expired := h.block, len(h.sends), t.expired
	legs, _ := txn.DecodeLegs(op.Body) // The operation is valid.
	d := &deal{}
	d.Source, d.DeadlineMs, d.Terms = b.ownPair(op.Service).From, b.deadlineOf(op, t), string(op.Terms)
	salts := make([][]byte, len(legs))
	for i, leg := range legs {
		d.Legs = append(d.Legs, route.LegEntry{To: leg.To, Lane: leg.Lane})
		if r := b.routesWith(leg.To.Ledger); r != nil {
			b.knows(r, route.ReadsDeals) // Any strangers are asked at once, and not one with each attempt.
			d.Legs[i].Index = b.legPair(d, i).outbound + 1
		}
		place := d.Place(i)
		salts[i] = b.env.Proposal.Seed.LegSalt(place.Append(nil))
		d.Legs[i].Digest = route.LegDigest(salts[i], leg.Payload)
	}
	d.id, t.deal = d.ID(), d
	defer func() { t.deal = nil }()
	for i, leg := range legs {
		part, body := *op, route.LegBody{Manifest: d.Manifest, Salt: salts[i], Payload: leg.Payload}
		if part.Peer, part.Lane, part.Body = leg.To, leg.Lane, body.Encode(); i > 0 {
			part.After = ""
		}
		part.Attachments = document.ListsOf(op.Attachments.At(i))
		t.pair, _ = b.findPair(true, leg.To.Ledger, d.Pair(i))
		reserved, refusal := h.reserve(&part, t)
		if refusal.Code.Refusal() || t.expired != expired {
			for i := before; i < len(h.sends); i++ {
				b.unreserve(&h.sends[i])
			}
			h.sends = h.sends[:before]
			if t.expired != expired { // Every leg names the deal's deadline, which this one has changed.
				return h.reserveDeal(op, t)
			}
			return contract.Call{}, refusal
		}
		if i == 0 {
			call = reserved
		}
		h.sends[before+i].parent = h.sends[before].parent
	}
	call.Payload, call.Attachments, call.Deal = nil, nil, d.Manifest.Deal()
	return call, event.Result{}
}

// proposer returns the handler that runs for an app's deal. A contract that vets its calls, and knows of no deals,
// would otherwise have all but one of the legs pass it by. One that knows of no terms would lend them its name.
func (s *service) proposer(body []byte, attached document.Lists) func(contract.Context, contract.Call) error {
	if s.handlers.Propose == nil && s.handlers.Send == nil {
		return nil
	}
	return func(ctx contract.Context, call contract.Call) error {
		if s.handlers.Propose == nil {
			return errNoDeals
		}
		if call.Deal.Terms != nil && !s.handlers.ReadsTerms {
			return errNoTerms
		}
		call.Deal.Legs, _ = txn.DecodeLegs(append([]byte(nil), body...))
		for i := range call.Deal.Legs {
			call.Deal.Legs[i].Attachments = attached.At(i).Attachments()
		}
		return s.handlers.Propose(ctx, call)
	}
}

// saveLeg follows the saving of a leg's call.
func (b *Block) saveLeg(s *send, record *callRecord) {
	b.addPending(s.pair, s.message.Index, &pendingCall{reason: contract.Pending, deal: s.deal.id, call: *record})
	if s.hasKey() {
		b.awaitDeadline(s.deal)
	}
}

// hasKey is false for all legs but a deal's first.
func (s *send) hasKey() bool {
	return s.deal == nil || s.deal.Legs[0].To.Ledger == s.pair.routes.peer.Name
}

// awaitDeadline writes the record with a new appointment.
func (b *Block) awaitDeadline(d *deal) {
	item := append([]byte{dealAppointment}, d.id[:]...)
	d.appointment = b.appoint(b.calendarOf(d.Source.Service), b.inBlockTime(d.DeadlineMs)+1, item)
	b.setDeal(d)
}

func (b *Block) meetDeadline(id route.Hash) {
	d := b.deal(id)
	switch d.appointment = (slot{}); {
	case b.clockMs <= d.DeadlineMs: // The clock has fallen (R24).
		b.awaitDeadline(d)
	case !d.committing:
		b.endDeal(d, contract.Expired, nil)
	default:
		d.inDoubt = true
		b.setDeal(d)
		for i := range d.Legs {
			b.editLongTally(b.legPair(d, i).routes.id, func(t *longTally) { t.inDoubt++ })
		}
	}
}

// isTooLateFor reports whether a deal's deadline has passed, though its appointment may have yet to be kept.
func (b *Block) isTooLateFor(m *route.Manifest) bool { return b.clockMs > m.DeadlineMs }

// takePrepared counts a leg's vote, and has them all commit once it is the last (D3).
func (b *Block) takePrepared(r *peerRoutes, id route.Hash) {
	d := b.deal(id)
	if d == nil || d.committing || d.ended || d.Find(r.peer.Name) < 0 {
		return
	}
	if b.isTooLateFor(&d.Manifest) {
		b.endDeal(d, contract.Expired, nil)
		return
	}
	d.Prepared.Add(d.Find(r.peer.Name))
	if d.committing = d.Prepared == d.All(); d.committing {
		for _, leg := range d.Legs {
			b.say(leg.To.Ledger, &d.Manifest, &route.DealWord{Stance: route.SaysCommit, ID: id})
		}
	}
	b.setDeal(d)
}

// witnesses is how many legs must have ended alike before a source that said commit ends too. One may be a liar (D6).
const witnesses = 2

// takeLegsEnd takes a leg's ending, or the receipt that refuses it.
func (b *Block) takeLegsEnd(message *arrival) {
	c, found := b.pendingCall(message.pair, message.index)
	if !found {
		return
	}
	d, reason := b.deal(c.deal), message.reason
	position := d.Find(message.pair.routes.peer.Name)
	if d.ended || (d.Committed | d.RolledBack).Has(position) {
		return
	}
	if reason == contract.Executed && !d.committing {
		reason = contract.Failed
	}
	alike := &d.RolledBack
	if reason == contract.Executed {
		alike = &d.Committed
	}
	switch alike.Add(position); {
	case d.committing && !b.convince(d, *alike):
		b.setDeal(d)
	case reason == contract.Executed:
		b.endDeal(d, reason, nil)
	case !d.committing && b.clockMs > d.DeadlineMs && string(message.body) == codeDisowned:
		b.endDeal(d, contract.Expired, nil)
	default:
		b.endDeal(d, reason, message.body)
	}
}

// cancelDeal reports whether an app's cancel came in time.
func (b *Block) cancelDeal(d *deal) bool {
	if d.committing || d.ended {
		return false
	}
	p, index := b.legPair(d, 0), d.Legs[0].Index
	c, _ := b.pendingCall(p, index)
	c.call.cancelSent = true
	b.setPendingCall(p, index, &c)
	b.endDeal(d, contract.Cancelled, nil)
	return true
}

// endDeal queues the outcome. No honest leg commits unless it was told to, so a deal that is not committing need wait
// for none of them (D3).
func (b *Block) endDeal(d *deal, reason contract.Reason, result []byte) {
	if d.appointment != (slot{}) {
		b.unappoint(b.calendarOf(d.Source.Service), d.appointment)
	}
	for i, leg := range d.Legs {
		if b.signedNote(d, i) != "" {
			b.store.Delete(b.agreedKey(b.legPair(d, i), leg.Index))
		}
	}
	b.noteUndone(d, reason)
	d.ended, d.appointment = true, slot{}
	b.setDeal(d)
	for i, leg := range d.Legs {
		p := b.legPair(d, i)
		switch {
		case d.inDoubt:
			b.editLongTally(p.routes.id, func(t *longTally) { t.inDoubt-- })
		case d.committing || d.RolledBack.Has(i):
		case leg.Index > p.received:
			b.cancelUnanswered(p, leg.Index, new(decodeCall(b.storedCall(p, leg.Index))))
		default:
			b.emitCancel(p, leg.Index)
		}
		b.countEnded(p)
	}
	p, index := b.legPair(d, 0), d.Legs[0].Index
	c, _ := b.pendingCall(p, index)
	c.reason, c.result = reason, result
	b.queueLate(p, index, &c)
}

// dropDeal follows the outcome, which has settled the first leg.
func (b *Block) dropDeal(d *deal, first *pendingCall) {
	for i := 1; i < len(d.Legs); i++ {
		p := b.legPair(d, i)
		b.dropPending(p, d.Legs[i].Index, first.reason)
		b.closeLong(p, first.call.placed)
	}
	b.store.Delete(b.keys.plain(tagDeal, d.id[:]))
}
