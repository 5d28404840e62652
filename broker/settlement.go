package broker

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// A settlement speaks for a peer that is gone for good (R29). Its outcomes are taken as the peer's receipts and endings
// would be, so they keep their order, their handlers and their windows. See journal/settlements.md.

// frozenForGood is a route's reason for being frozen once it is closed. No thaw ends that.
const frozenForGood = "gone"

func (r *peerRoutes) gone() bool { return r.frozen == frozenForGood }

// Gone reports whether a settlement has closed the routes with a peer.
func (v *View) Gone(peer string) bool {
	r := v.routesWith(peer)
	return r != nil && r.gone()
}

func goneForGood(r *peerRoutes) string { return r.peer.Name + " is gone for good" }

// takeSettlement passes over the calls that have their verdicts, so it can be made twice.
func (b *Block) takeSettlement(s *registry.Settlement, field string) error {
	config := &b.broker.config
	if err := b.settings.CheckSettlement(config.Network, config.Ledger, s); err != nil {
		return err
	}
	r := b.routesWith(s.Peer)
	if err := b.vetSettlement(r, s); err != nil {
		return err
	}
	if !r.gone() && !s.IsPreface() {
		b.closeRoutes(r, field)
	}
	for _, id := range s.Committed {
		if l := b.leg(id); l != nil && l.Find(s.Peer) >= 0 {
			b.hearLeg(l, l.Find(s.Peer), route.SaysSure)
		}
	}
	for i := range s.Calls {
		calls := &s.Calls[i]
		p := b.pair(r, true, calls.Pair())
		for index := calls.First; index < calls.First+calls.Count; index++ {
			b.agree(p, index, calls)
		}
	}
	return nil
}

func (b *Block) vetSettlement(r *peerRoutes, s *registry.Settlement) error {
	if s.Heard != r.cursor.Link {
		return fmt.Errorf("%s has been heard from since the settlement was drafted, so draft another", s.Peer)
	}
	if !r.gone() && !r.peer.Suspended {
		return errors.New("the peer must be suspended first, so that no call is saved which the settlement lacks")
	}
	if !r.gone() && b.env.Unheard.Has(s.Peer) {
		return fmt.Errorf("%[1]s has not answered since this ledger's cold start, and may have executed calls that "+
			"its data lacks; if the two ledgers list the same calls, run `ferry proceed %[2]s --without %[1]s` first",
			s.Peer, b.broker.config.Ledger)
	}
	answered := map[*pair]uint64{}
	for _, calls := range s.Calls {
		p := b.pair(r, true, calls.Pair())
		last, sent := calls.First+calls.Count-1, p.outbound-p.withheld
		if answered[p] = max(answered[p], p.received); calls.First > answered[p]+1 || last > sent {
			return fmt.Errorf("%s to %s, lane %d, has verdicts up to %d and calls up to %d, so %d to %d are not next",
				calls.From, calls.To, calls.Lane, answered[p], sent, calls.First, last)
		}
		answered[p] = max(answered[p], last)
	}
	return nil
}

// closeRoutes deletes all that waits for the peer, so that no relay carries any more of it. The closing takes the place
// of the suspension, which could be ended.
func (b *Block) closeRoutes(r *peerRoutes, field string) {
	r.frozen, r.dirty = frozenForGood, true
	for number := r.acked.Segment + 1; number <= r.head.Segment; number++ {
		b.store.Delete(b.keys.numbered(tagSegment, r.id, number))
		b.store.Delete(b.keys.numbered(tagBody, r.id, number))
	}
	for _, waiting := range [...]*queue{&r.unsealed.calls, &r.unsealed.answers, &r.unsealed.parked} {
		for waiting.len() > 0 {
			p := b.pairByID(b.pop(waiting))
			for b.touch(p); p.outbox.len() > 0; {
				b.pop(&p.outbox)
			}
		}
	}
	for range r.waitlist.pairs.len() {
		if p := b.pairByID(b.pop(&r.waitlist.pairs)); p.withheld > 0 {
			r.waitlist.pairs.push(p.id)
			b.wakeWaitlist(r)
		}
	}
	r.acked, r.ackedCalls, r.unsealedMessages, r.flight = r.head, r.sealedCalls, 0, flight{}
	b.noteMoved(r.peer.Name)
	b.beginReview()

	next := *b.settings.Registry
	next.Peers = slices.Clone(next.Peers)
	next.Peer(r.peer.Name).Suspended = false
	b.setRegistry(&next, field)
}

// discard takes the place of seal. Nothing is owed an ack, since none will come.
func (b *Block) discard(r *peerRoutes) {
	b.draftOf(r)
	b.takeBack(r, func(*outgoing) {})
	r.inbound, r.owedMessages, r.owedBytes = usage{}, 0, 0
}

// agree gives one call its outcome, unless it has a verdict.
func (b *Block) agree(p *pair, index uint64, outcome *registry.Agreed) {
	message := arrival{pair: p, kind: route.Ending, index: index, reason: outcome.Reason, body: outcome.Result}
	b.freeLongPlace(p, index)
	c, pending := b.pendingCall(p, index)
	if index > p.received {
		b.placeForReceipt(p, index)
		message.kind = route.Receipt
	} else if !pending || c.reason != contract.Pending {
		return
	}
	// Once a deal is committing, its outcome is that of its other legs, which may have committed.
	var committing *deal
	if !c.call.leg {
		message.parcel = outcome.Parcel()
		b.store.Set(b.keys.numbered(tagAgreed, p.id, index), []byte{1})
	} else if d := b.deal(c.deal); d.committing && !d.ended && !b.isNews(d, p, outcome) {
		committing, message.reason, message.body = d, contract.Pending, nil
		b.noteSigned(p, index, outcome.Reason)
	} else if !d.committing && message.reason == contract.Executed {
		message.reason, message.body = contract.Failed, nil
	}
	if committing == nil || message.kind == route.Receipt {
		b.arrivals = append(b.arrivals, message)
		b.take(p.routes, uint32(len(b.arrivals)-1))
	}
	if committing == nil && c.call.leg && b.settings.isGuarded() {
		committing = b.deal(c.deal) // The legs that remain may all have ended otherwise than this one.
	}
	if committing != nil && !committing.ended {
		b.endWithoutGoneLegs(committing, outcome)
	}
}

// isNews reports whether a settlement has a leg's attested ending, which the source has yet to take.
func (b *Block) isNews(d *deal, p *pair, outcome *registry.Agreed) bool {
	return outcome.Attested && !(d.Committed | d.RolledBack | d.excused).Has(d.Find(p.routes.peer.Name))
}

// placeForReceipt gives a waitlisted call the place that its receipt frees.
func (b *Block) placeForReceipt(p *pair, index uint64) {
	if b.windows(p); index > p.received+p.usage.calls {
		size := decodeCall(b.storedCall(p, index)).size
		b.store.Delete(b.keys.numbered(tagWaitlisted, p.id, index))
		p.unlist(size)
		b.noteMove(p.callee)
		b.takePlace(p, size)
	}
}

// isAgreed reports whether the outcome that is being applied is a settlement's, or of a deal with a leg that is gone.
func (b *Block) isAgreed(p *pair, index uint64, deal *event.Deal) bool {
	if deal != nil {
		return slices.ContainsFunc(deal.Legs, func(leg route.LegEntry) bool {
			return b.routesWith(leg.To.Ledger).gone()
		})
	}
	return b.awaitsAgreed(p, index)
}

// awaitsAgreed reports whether a settlement has given a call an outcome that has yet to be applied.
func (s *state) awaitsAgreed(p *pair, index uint64) bool {
	return p.routes.gone() && s.reader.Get(s.agreedKey(p, index)) != nil
}

func (s *state) agreedKey(p *pair, index uint64) []byte {
	if p.early != nil {
		p = p.early
	}
	return s.keys.numbered(tagAgreed, p.id, index)
}

// witnessesOf is how many of a committing deal's legs must end alike. One that is gone will say no more once a
// settlement has named it, which may be in a later part than that which closed its routes.
func (b *Block) witnessesOf(d *deal) (count int) {
	for i, leg := range d.Legs {
		unnamed := b.signedNote(d, i) == ""
		if unnamed || (d.Committed | d.RolledBack).Has(i) || !b.routesWith(leg.To.Ledger).gone() {
			count++
		}
	}
	return min(count, witnesses)
}

// convince reports whether some legs that have ended alike decide a committing deal. All that remain do, whatever one
// that is gone said before, since they may never have heard that.
func (b *Block) convince(d *deal, alike route.LegSet) bool {
	var remaining route.LegSet
	for i, leg := range d.Legs {
		if !b.routesWith(leg.To.Ledger).gone() {
			remaining.Add(i)
		}
	}
	return alike.Len() >= b.witnessesOf(d) || remaining != 0 && alike&remaining == remaining
}

// endWithoutGoneLegs ends a committing deal if it has heard all that it still can. If every leg is gone and has said
// nothing, the admins' outcome is the deal's. One leg that was executed shows that all were to be, so the order of
// their settlements does not matter.
func (b *Block) endWithoutGoneLegs(d *deal, agreed *registry.Agreed) {
	switch {
	case b.witnessesOf(d) == 0 && b.signedAsExecuted(d):
		b.endDeal(d, contract.Executed, nil)
	case b.witnessesOf(d) == 0:
		b.endDeal(d, agreed.Reason, nil)
	case b.convince(d, d.Committed):
		b.endDeal(d, contract.Executed, nil)
	case b.convince(d, d.RolledBack):
		b.endDeal(d, contract.Failed, []byte(codeDisowned))
	}
}

// A committing deal keeps one of these for each leg that a settlement has named, until it ends.
const signedExecuted, signedRolledBack = "\x01", "\x02"

// noteSigned never takes back that a leg was executed.
func (b *Block) noteSigned(p *pair, index uint64, reason contract.Reason) {
	if reason == contract.Executed {
		b.store.Set(b.agreedKey(p, index), []byte(signedExecuted))
	} else if b.store.Get(b.agreedKey(p, index)) == nil {
		b.store.Set(b.agreedKey(p, index), []byte(signedRolledBack))
	}
}

// signedNote returns what settlements have said of a leg, if anything.
func (b *Block) signedNote(d *deal, position int) string {
	leg := d.Legs[position]
	if !b.routesWith(leg.To.Ledger).gone() {
		return ""
	}
	return string(b.store.Get(b.agreedKey(b.legPair(d, position), leg.Index)))
}

// signedAsExecuted reports whether a settlement has any leg as executed, with no attestation.
func (b *Block) signedAsExecuted(d *deal) bool {
	for i := range d.Legs {
		if b.signedNote(d, i) == signedExecuted {
			return true
		}
	}
	return false
}

// Unacked yields the messages for a peer that it may lack: those that are sealed and not acked, and those that wait in
// the outboxes of some pairs from it and of the route's words. They are a gone ledger's last words.
func (v *View) Unacked(peer string, pairs []route.Pair) iter.Seq[route.Message] {
	return func(yield func(route.Message) bool) {
		r := v.routesWith(peer)
		if r == nil {
			return
		}
		for number := r.acked.Segment + 1; number <= r.head.Segment; number++ {
			body := codec.NewReader(route.Unsalted(v.reader.Get(v.keys.numbered(tagBody, r.id, number))))
			for body.Len() > 0 {
				message := route.ReadMessage(&body)
				if mustDecode("segment", body.Err()); !yield(message) {
					return
				}
			}
		}
		for _, name := range slices.Concat(pairs, v.wordsPairs()) {
			p := v.pair(r, false, name)
			for position := p.outbox.head; position < p.outbox.tail; position++ {
				if !yield(decodeOutgoing(v.reader.Get(v.keys.numbered(tagOutbox, p.id, position))).message) {
					return
				}
			}
		}
	}
}
