package broker

import (
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// A source pays on the word of two legs. If two are lost, both may have given it, whatever their settlements say. So a
// leg gives up only one, beside those on whose word its source has promised not to pay (R29).
// See journal/two-lost-legs.md.

// legsLead is how far the legs' clocks are taken to be ahead of the source's, at most.
const legsLead = time.Hour

func (b *Block) goneLegs(m *route.Manifest) (gone route.LegSet) {
	for i, leg := range m.Legs {
		if r := b.routesWith(leg.To.Ledger); r != nil && r.gone() { // A leg has no route to itself.
			gone.Add(i)
		}
	}
	return gone
}

// hearTheGone has a leg that is past its deadline take a source that is gone to have aborted, and each such leg to have
// disowned the deal. The others agree whatever one ledger says, and each of them needs a settlement of its own.
// It reports whether that has ended the leg, which then has its next appointment.
func (b *Block) hearTheGone(l *leg) (ended bool) {
	source := b.routesWith(l.Source.Ledger)
	if source.gone() {
		b.takeAbort(l)
	}
	question := &route.DealWord{Stance: route.Asks, Manifest: l.Manifest}
	switch answers := source.told.reads & b.settings.features(); {
	case !answers.Has(route.ReadsLostLegs) || source.gone() || l.stage != locked ||
		b.goneLegs(&l.Manifest).Len() < witnesses:
		b.giveUpTheGone(l)
	case b.mayAsk(source, question):
		b.say(l.Source.Ledger, &l.Manifest, question)
	}
	return !l.open()
}

func (b *Block) giveUpTheGone(l *leg) {
	for i, gone := 0, b.goneLegs(&l.Manifest); i < len(l.Legs); i++ {
		if !gone.Has(i) {
			continue
		}
		if !l.doubts.Has(l.own) && !l.sures.Has(i) {
			l.wavers.Add(l.own)
		}
		b.hearLeg(l, i, route.SaysNever)
	}
}

// takeLeave is the source's answer. It hastens nothing that settlements and the deadline would not do without it.
func (b *Block) takeLeave(l *leg, excused route.LegSet) {
	if excused != 0 && l.stage == locked && b.clockMs > l.DeadlineMs &&
		(b.goneLegs(&l.Manifest)&^excused).Len() < witnesses {
		b.giveUpTheGone(l)
	}
}

// giveLeave names the legs that will never count towards executing the deal, and holds the source to that. It says
// nothing of one that has been executed, so the asker stays locked until a settlement says that a leg has committed.
func (b *Block) giveLeave(asker *peerRoutes, word *route.DealWord) {
	if !(asker.told.reads & b.settings.features()).Has(route.ReadsLostLegs) || word.Manifest.Find(asker.peer.Name) < 0 {
		return
	}
	leave := &route.DealWord{Stance: route.SaysNever, ID: word.ID}
	since := codec.NewReader(b.store.Get(marksSinceKey))
	if d := b.deal(word.ID); d != nil && !d.ended {
		for i := range d.Legs { // Until a settlement names a leg, a later part may bring its word.
			if b.signedNote(d, i) != "" && !d.Committed.Has(i) {
				d.excused.Add(i)
			}
		}
		b.setDeal(d)
		leave.Excused = d.excused | d.RolledBack
	} else if b.store.Get(b.undoneKey(word.ID)) != nil || word.Manifest.DeadlineMs < since.Int() {
		leave.Excused = word.Manifest.All()
	}
	if leave.Excused != 0 {
		b.say(asker.peer.Name, &word.Manifest, leave)
	}
}

// noteUndone keeps for good that a deal was rolled back after all, if a leg may yet ask.
func (b *Block) noteUndone(d *deal, reason contract.Reason) {
	if b.settings.isGuarded() && d.committing && reason != contract.Executed &&
		d.Committed|d.RolledBack|b.goneLegs(&d.Manifest) != d.All() {
		b.store.Set(b.undoneKey(d.id), []byte{1})
	}
}

// noteMarksBegin follows an upgrade. Earlier rules have marked no deal, and rolled none back that was committing before
// its legs' clocks had passed its deadline.
func (b *Block) noteMarksBegin(lastRules uint32) {
	if lastRules < registry.GuardedRules && b.settings.isGuarded() {
		b.set(marksSinceKey, codec.AppendUints(b.value[:0], uint64(b.clockMs+legsLead.Milliseconds())))
	}
}

func (s *state) undoneKey(id route.Hash) []byte { return s.keys.plain(tagDeal, append(id[:], 0)) }
