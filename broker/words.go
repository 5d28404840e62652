package broker

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/route"
)

// The ledgers of a deal speak on their own routes, so each word is proven to its hearer and none is forwarded. If the
// source lies, every leg is honest and will answer. If a leg lies, the source has told all the same. Whoever is alone
// in lying can therefore split no two others (D4, D5). spec/deal.pml is the model. See journal/deals.md.

// say sends a word. Until it is acked it counts as a result, which bounds words (R8).
func (b *Block) say(ledger string, about *route.Manifest, word *route.DealWord) {
	r := b.routesWith(ledger)
	if !r.told.reads.Has(route.ReadsDeals) {
		return // A leg votes only once all can hear it.
	}
	body, outbox := word.Encode(), b.outboxOfWords(r, about.Source.Ledger)
	b.emit(&outgoing{pair: outbox, message: route.Message{Kind: route.Word, Body: body}})
	r.inbound.resultBytes += uint64(len(body))
}

// owesResults reports whether the peer has yet to ack a full window of results and words.
func (r *peerRoutes) owesResults() bool { return r.inbound.resultBytes > r.peer.Accept.RouteBytes }

// stance is all that a leg has to tell the others.
func (l *leg) stance() (stance route.Stance) {
	switch {
	case l.verdict == contract.Executed:
		return route.SaysSure
	case !l.open():
		return route.SaysNever
	case l.wavers.Has(l.own) && l.wavers|l.doubts != l.All():
		// A silent leg may have committed and be gone too, and another would abort on this doubt and its settlement.
		stance = route.SaysWaver
	case l.doubts.Has(l.own):
		stance = route.SaysDoubt
	}
	if l.stage == locked {
		stance |= route.SaysLocked
	}
	return stance
}

func (b *Block) tellOthers(l *leg, stance route.Stance) {
	for i, other := range l.Legs {
		if i != l.own {
			b.say(other.To.Ledger, &l.Manifest, &route.DealWord{Stance: stance, ID: l.id})
		}
	}
}

// askOthers is repeated, so a question or an answer may be left out.
func (b *Block) askOthers(l *leg) {
	question := &route.DealWord{Stance: l.stance() | route.Asks, Manifest: l.Manifest}
	for i, other := range l.Legs {
		if i != l.own && !(l.sures | l.nevers).Has(i) && b.mayAsk(b.routesWith(other.To.Ledger), question) {
			b.say(other.To.Ledger, &l.Manifest, question)
		}
	}
}

// takeWord passes over whatever its speaker has no standing to say.
func (b *Block) takeWord(r *peerRoutes, body []byte) {
	word, _ := route.DecodeDealWord(body, b.settings.features()) // It was vetted.
	if word.Stance == route.SaysPrepared {
		b.takePrepared(r, word.ID)
		return
	}
	answers, l := word.Stance&route.Asks != 0 && !r.owesResults(), b.leg(word.ID)
	switch {
	case l == nil && answers && word.Manifest.Source.Ledger == b.broker.config.Ledger:
		b.giveLeave(r, &word)
	case l == nil && answers:
		b.disown(r, &word)
	case l == nil:
	case r.peer.Name == l.Source.Ledger:
		if word.Stance == route.SaysCommit && l.open() && l.stage == prepared {
			before := l.stance()
			l.stage = locked
			l.locks.Add(l.own)
			b.weigh(l, before)
		} else if word.Stance == route.SaysNever {
			b.takeLeave(l, word.Excused)
		}
	case l.Find(r.peer.Name) >= 0:
		b.hearLeg(l, l.Find(r.peer.Name), word.Stance)
		if answers && l.stance() != 0 {
			b.say(r.peer.Name, &l.Manifest, &route.DealWord{Stance: l.stance(), ID: l.id})
		}
	}
}

// hearLeg takes another leg's stance.
func (b *Block) hearLeg(l *leg, speaker int, stance route.Stance) {
	if !l.open() || (l.sures | l.nevers).Has(speaker) {
		return
	}
	before := l.stance()
	switch {
	case stance&route.SaysSure != 0:
		l.sures.Add(speaker)
	case stance&route.SaysNever != 0:
		l.nevers.Add(speaker)
		l.doubts.Add(speaker)
		l.doubts.Add(l.own)
	case stance&route.SaysDoubt != 0:
		l.doubts.Add(speaker)
	case stance&route.SaysWaver != 0:
		l.wavers.Add(speaker)
	}
	if stance&route.SaysLocked != 0 {
		l.locks.Add(speaker)
	}
	b.weigh(l, before)
}

// weigh ends an open leg if it has heard enough, and tells the others what has changed since it had some stance.
func (b *Block) weigh(l *leg, before route.Stance) {
	stance := l.stance()
	switch {
	case l.stage == locked && (l.sures != 0 || l.locks == l.All() && !l.doubts.Has(l.own)):
		l.verdict, stance = contract.Executed, route.SaysSure
	case l.doubts == l.All():
		l.verdict = contract.Failed
	}
	if stance != before {
		b.tellOthers(l, stance)
	}
	if l.open() {
		b.setLeg(l)
	} else {
		b.rewake(l)
	}
}

// takeAbort is the source's cancel. The others need not be told, since any that the source misled will ask.
func (b *Block) takeAbort(l *leg) {
	if l.open() && l.stage != locked {
		l.verdict = contract.Cancelled
		b.rewake(l)
	}
}

// disown answers for a deal of which this ledger has no record, if it can never prepare that. One that it committed
// and forgot is no exception, since the asker has had its sure before, and hears nothing after it.
func (b *Block) disown(asker *peerRoutes, word *route.DealWord) {
	m := &word.Manifest
	own := m.Find(b.broker.config.Ledger)
	if own < 0 || m.Find(asker.peer.Name) < 0 {
		return
	}
	if p, index := b.ownPlace(m, own); p == nil || index > p.done {
		if b.clockMs <= m.DeadlineMs {
			return
		}
		// The leg may yet come, and the clock may have fallen by then (R24).
		b.editLongTally(asker.id, func(t *longTally) { t.disownedMs = max(t.disownedMs, m.DeadlineMs) })
	}
	b.say(asker.peer.Name, m, &route.DealWord{Stance: route.SaysNever, ID: word.ID})
}
