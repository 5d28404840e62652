package broker

import (
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// An erasure is final here first, and gateways then carry out the log. So one that a crash cuts short is finished, and
// a store that is restored from a backup has them all done again (A5).

// No token has these names.
const byPeriod, bySweep = "~period", "~sweep"

func (b *Block) takeErasure(op *txn.Op) event.Result {
	c := b.copyOf(op.Service, document.ID(op.Body))
	by, _ := splitOrigin(b.origin)
	switch {
	case c.erasure > 0:
		return event.Result{Code: event.Done}
	case op.Action == txn.Sweep && c.held():
		return refuse(event.TooLate, "a call has had the document")
	case c.calls > 0 || b.isNamedBySender(&c):
		return refuse(event.InUse, "a call that has the document is open: erase it once that has ended")
	case c.lent > 0 || b.hasOldLoan(&c):
		return refuse(event.InUse, "the document went with a result, and the caller has yet to fetch it: erase it "+
			"then, or 7 days after that result")
	case op.Action == txn.Sweep && c.wants > 0:
		return refuse(event.InUse, "the document is on its way")
	case op.Action == txn.Sweep && b.followsGap():
		return refuse(event.InUse, "the ledger has not seen a whole day pass")
	case op.Action == txn.Sweep:
		by = bySweep
	}
	b.erase(&c, by)
	return event.Result{Code: event.Done}
}

// A gateway dates an upload by clocks that may all be one machine's. So after a doubt of leastGap or more, the ledger
// sweeps nothing for an upload's day.
const leastGap, uploadsDay = time.Hour, 24 * time.Hour

func (b *Block) noteGap(doubt Doubt) {
	if doubt.Leapt+doubt.Unseen >= leastGap && b.book().inUse {
		b.store.Set(documentKey(gapRecord, nil), codec.AppendUints(nil, uint64(b.nowMs)))
	}
}

func (b *Block) followsGap() bool {
	if !b.settings.guardsDocuments() {
		return false
	}
	r := codec.NewReader(b.reader.Get(documentKey(gapRecord, nil)))
	return r.Len() > 0 && b.nowMs < r.Int()+uploadsDay.Milliseconds()
}

func (b *Block) erase(erased *copyOf, by string) {
	b.editCopy(erased.service, erased.id, func(c *copyOf) {
		if c.sender != "" {
			b.editCharge(c.sender, func(t *charge) { t.bytes -= c.size })
		}
		b.editBook(func(k *book) { k.erasures++ })
		c.sender, c.erasure = "", b.book().erasures
		entry := codec.AppendUints(append(codec.AppendBytes(nil, c.service), c.id[:]...), b.env.Height, uint64(b.nowMs))
		b.store.Set(numberedDocumentKey(erasureRecord, nil, c.erasure), append(entry, by...))
	})
	if erased.wants > 0 {
		b.stirLines()
	}
	b.tellGateways()
}

// erasure returns nil for the number zero.
func (s *state) erasure(number uint64) *ferryv1.Erasure {
	if number == 0 {
		return nil
	}
	r := codec.NewReader(s.reader.Get(numberedDocumentKey(erasureRecord, nil, number)))
	e := &ferryv1.Erasure{
		Number: number, Service: r.Text(), Id: document.ID(r.Hash()).String(), Height: r.Uint(), TimeUnixMs: r.Int(),
		By: string(r.Rest()),
	}
	mustDecode("erasure", r.Done())
	return e
}
