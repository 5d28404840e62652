package broker

import (
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
)

// A copy that no call has is at rest, and its service's period counts from then, in lived time (A5). Each has one place
// in the service's line. Rules 7 queued every rest instead, and what they left is gone through first.

const (
	// expiriesAtOnce bounds one operation's erasures, and under rules 7 the rests that it looks at.
	expiriesAtOnce = 64
	// lookEvery bounds the time of an idle ledger that a restart leaves unseen.
	lookEvery = time.Hour
)

func restLine(service string) line { return lineOf(restsKind, service) }

func restKey(service string, position uint64) []byte {
	return numberedDocumentKey(restRecord, codec.AppendBytes(nil, service), position)
}

type rest struct {
	sinceMs int64
	id      document.ID
}

func (c *copyOf) restItem() []byte {
	return append(codec.AppendUints(nil, uint64(c.restsMs)), c.id[:]...)
}

func decodeRest(item []byte) rest {
	r := codec.NewReader(item)
	decoded := rest{r.Int(), r.Hash()}
	mustDecode("document's rest", r.Done())
	return decoded
}

// keepingMs is the time by which periods and loans go.
func (b *Block) keepingMs() int64 {
	if b.settings.guardsDocuments() {
		return b.livedMs()
	}
	return b.clockMs
}

// rest begins a copy's period, unless a call has it. A period that is set later covers it too.
func (b *Block) rest(c *copyOf) {
	switch nowMs := b.keepingMs(); {
	case c.calls > 0 || !c.held():
	case b.settings.guardsDocuments():
		b.takeOut(restLine(c.service), c.place)
		c.restsMs, c.overdue = nowMs, false
		c.place = b.pushBack(restLine(c.service), c.restItem())
	case c.restsMs != nowMs:
		s, _ := b.shelf(c.service)
		c.restsMs = nowMs
		b.store.Set(restKey(c.service, s.tail), c.restItem())
		b.setShelf(c.service, shelf{s.head, s.tail + 1})
	}
}

// placeCopy follows each edit. An overdue copy is out of the line for as long as it has a pin.
func (b *Block) placeCopy(c *copyOf) {
	switch pinned := c.lent+c.named > 0; {
	case c.calls > 0 || !c.held():
		b.takeOut(restLine(c.service), c.place)
		c.place, c.overdue = 0, false
	case c.overdue && pinned:
		b.takeOut(restLine(c.service), c.place)
		c.place = 0
	case c.overdue && c.place == 0:
		c.place = b.pushFront(restLine(c.service), c.restItem())
	}
}

// firstRest returns the oldest in a service's line, or if queued is set, of those that rules 7 queued.
func (s *state) firstRest(service string, queued bool) (_ rest, found bool) {
	var item []byte
	if !queued {
		k, _ := s.link(restLine(service), s.ends(restLine(service)).first)
		item = k.item
	} else if queue, _ := s.shelf(service); queue.head < queue.tail {
		item = s.reader.Get(restKey(service, queue.head))
	}
	if item == nil {
		return rest{}, false
	}
	first := decodeRest(item)
	if queued {
		first.sinceMs += s.doubted().leadMs
	}
	return first, true
}

// overdueRest is firstRest, if that has lasted the service's period at some time.
func (s *state) overdueRest(service string, queued bool, nowMs int64) (_ rest, over bool) {
	keepMs := s.settings.KeepDocumentsMs[service]
	if keepMs == 0 {
		return rest{}, false
	}
	first, found := s.firstRest(service, queued)
	return first, found && first.sinceMs+keepMs <= nowMs
}

func (b *Block) expire(service string) {
	looks, last := expiriesAtOnce, b.book().erasures+expiriesAtOnce
	if b.settings.guardsDocuments() {
		looks = looksAtOnce
		b.store.Set(lookKey(service), codec.AppendUints(nil, uint64(b.clockMs), uint64(b.livedMs())))
	}
	for ; looks > 0 && b.book().erasures < last; looks-- {
		if first, over := b.overdueRest(service, true, b.keepingMs()); over {
			s, _ := b.shelf(service)
			b.store.Delete(restKey(service, s.head))
			b.setShelf(service, shelf{s.head + 1, s.tail})
			// Otherwise a later call has a rest of its own.
			c := b.copyOf(service, first.id)
			if c.held() && c.calls == 0 && c.place == 0 && c.restsMs+b.doubted().leadMs == first.sinceMs {
				b.endPeriod(&c)
			}
		} else if first, over := b.overdueRest(service, false, b.keepingMs()); over {
			b.endPeriod(new(b.copyOf(service, first.id)))
		} else {
			return
		}
	}
}

func (b *Block) endPeriod(c *copyOf) {
	switch {
	case b.hasOldLoan(c) || b.isNamedBySender(c):
		b.editCopy(c.service, c.id, b.rest)
	case c.lent+c.named > 0:
		b.editCopy(c.service, c.id, func(c *copyOf) { c.overdue = true })
	default:
		b.erase(c, byPeriod)
	}
}

func lookKey(service string) []byte { return documentKey(lookRecord, []byte(service)) }

// awaitsExpiry reports whether a gateway whose clock has some reading should have the ledger look at a service's rests.
// That reading erases nothing. It only says how long ago the last look may have been.
func (v *View) awaitsExpiry(service string, clockMs int64) bool {
	if !v.settings.guardsDocuments() {
		_, over := v.overdueRest(service, true, clockMs)
		return over
	}
	looked := codec.NewReader(v.reader.Get(lookKey(service)))
	agoMs, livedMs := clockMs-looked.Int(), looked.Int()
	longAgo := max(agoMs, -agoMs) >= lookEvery.Milliseconds()
	for _, queued := range [...]bool{true, false} {
		if first, found := v.firstRest(service, queued); found &&
			(longAgo || first.sinceMs+v.settings.KeepDocumentsMs[service] <= livedMs+agoMs) {
			return true
		}
	}
	return longAgo && v.ends(pinLine).first != 0
}
