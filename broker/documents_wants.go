package broker

import (
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// transfer is a document that one message lets its receiver fetch. The sender's record of it is a loan, and the
// receiver's a want. Even a document that the service has already is wanted, since the sender must show that it has it.
type transfer struct {
	service, peer string
	document.Ref
	secret   document.Secret
	ofResult bool
}

func (t *transfer) append(out []byte) []byte {
	out = append(append(codec.AppendBytes(codec.AppendBytes(out, t.service), t.peer), t.ID[:]...), t.secret[:]...)
	return codec.AppendBool(codec.AppendUints(out, t.Size), t.ofResult)
}

func readTransfer(r *codec.Reader) (t transfer) {
	t.service, t.peer, t.ID = r.Text(), r.Text(), r.Hash()
	copy(t.secret[:], r.Take(uint64(len(t.secret))))
	t.Size, t.ofResult = r.Uint(), r.Bool()
	return t
}

// transferOn is that of a document on one end of a pair.
func transferOn(p *pair, ref document.Ref, secret document.Secret, ofResult bool) transfer {
	service := p.name.To
	if p.source {
		service = p.name.From
	}
	return transfer{service, p.routes.peer.Name, ref, secret, ofResult}
}

func loanKey(ticket document.Ticket) []byte { return documentKey(loanRecord, ticket[:]) }

// loan also returns the place of a result's pin, which is zero if rules 7 made the loan.
func (s *state) loan(ticket document.Ticket) (_ transfer, pinned uint64, found bool) {
	r := codec.NewReader(s.reader.Get(loanKey(ticket)))
	found = r.Len() > 0
	return readTransfer(&r), r.Uint(), found
}

// lend returns the parcel of a message that is about to be sent.
func (b *Block) lend(p *pair, index uint64, refs document.Refs) document.Parcel {
	place := p.place(index)
	parcel := document.Parcel{
		Secret: b.env.Proposal.Seed.ParcelSecret(codec.AppendBool(place.Append(nil), p.source)), Refs: refs,
	}
	for _, ref := range refs {
		t := transferOn(p, ref, parcel.Secret, !p.source)
		stored, pinned := t.append(nil), t.ofResult && b.settings.guardsDocuments()
		if pinned {
			stored = codec.AppendUints(stored, b.addPin(lentPin, &t, 0))
		}
		b.store.Set(loanKey(parcel.Secret.Ticket(ref.ID)), stored)
		b.editCopy(t.service, ref.ID, func(c *copyOf) {
			if c.size = ref.Size; p.source {
				c.calls++
			} else if !pinned {
				c.loans, c.lentUntilMs = c.loans+1, b.clockMs+lendingMs
			}
			b.rest(c)
		})
	}
	return parcel
}

// takeRelease ends the loan of a result's document, if that was made to this peer. It can be fetched until then, even
// once its pin has lapsed.
func (b *Block) takeRelease(r *peerRoutes, ticket document.Ticket) {
	t, pinned, found := b.loan(ticket)
	if !found || !t.ofResult || t.peer != r.peer.Name {
		return
	}
	if b.store.Delete(loanKey(ticket)); pinned != 0 {
		b.dropPin(pinned)
	} else {
		b.editCopy(t.service, t.ID, func(c *copyOf) { c.loans-- })
	}
}

// charge is what a peer has sent that this member keeps or is to fetch.
type charge struct {
	bytes uint64
	// wants counts those of its calls.
	wants uint64
	traffic
}

// traffic is the part of a charge that rules 7 lack. It leaves out their wants and loans.
type traffic struct {
	// coming is the part of the bytes that has yet to arrive.
	coming uint64
	// results counts the wants of its results, fetches those of them that are admitted, and lent its pinned loans.
	results, fetches, lent uint64
}

func (s *state) charge(peer string) charge {
	r := codec.NewReader(s.reader.Get(documentKey(chargeRecord, []byte(peer))))
	return charge{r.Uint(), r.Uint(), traffic{r.Uint(), r.Uint(), r.Uint(), r.Uint()}}
}

func (b *Block) editCharge(peer string, edit func(*charge)) {
	t := b.charge(peer)
	edit(&t)
	out := codec.AppendUints(nil, t.bytes, t.wants)
	if t.traffic != (traffic{}) {
		out = codec.AppendUints(out, t.coming, t.results, t.fetches, t.lent)
	}
	b.store.Set(documentKey(chargeRecord, []byte(peer)), out)
}

// want is a document that a peer has named. It has a number while it is admitted, and gateways fetch only those.
type want struct {
	transfer
	number uint64
	// name and index are its call's, and trouble is what a gateway has said of it.
	name    route.Pair
	index   uint64
	trouble string
	// charged is what it takes of the peer's quota while it is admitted.
	charged uint64
	// guarded is false for one of rules 7, which has no pins, and whose call has its copy in use from the start.
	guarded           bool
	namedPin, roomPin uint64
}

// wantsPerPage lets a reader pass over many that are met at the cost of one read.
const wantsPerPage = 256

func wantPageKey(page uint64) []byte { return numberedDocumentKey(wantPageRecord, nil, page) }

func (s *state) want(number uint64) (w want, found bool) {
	stored := s.reader.Get(numberedDocumentKey(wantRecord, nil, number))
	if stored == nil {
		return w, false
	}
	return decodeWant(number, stored), true
}

func decodeWant(number uint64, stored []byte) want {
	r := codec.NewReader(stored)
	w := want{transfer: readTransfer(&r), number: number, name: route.ReadPair(&r), index: r.Uint(), trouble: r.Text()}
	if w.charged, w.guarded = w.Size, r.Len() > 0; w.guarded {
		w.charged, w.namedPin, w.roomPin = r.Uint(), r.Uint(), r.Uint()
	}
	mustDecode("want", r.Done())
	return w
}

func (w *want) encode() []byte {
	out := codec.AppendBytes(codec.AppendUints(w.name.Append(w.append(nil)), w.index), w.trouble)
	if w.guarded {
		out = codec.AppendUints(out, w.charged, w.namedPin, w.roomPin)
	}
	return out
}

func (b *Block) setWant(w *want) {
	b.store.Set(numberedDocumentKey(wantRecord, nil, w.number), w.encode())
}

// newWant returns one that its caller must admit, line up or end.
func (b *Block) newWant(p *pair, index uint64, ref document.Ref, secret document.Secret) want {
	w := want{transfer: transferOn(p, ref, secret, p.source), name: p.name, index: index, charged: ref.Size}
	w.guarded = b.settings.guardsDocuments()
	b.editCopy(w.service, ref.ID, func(c *copyOf) { c.wants++ })
	return w
}

// admitWant gives one a number, by which gateways find it, and its room.
func (b *Block) admitWant(w *want) {
	b.editBook(func(k *book) { k.wants++ })
	if w.number = b.book().wants; w.guarded {
		w.charged = new(b.copyOf(w.service, w.ID)).needs(w.peer, w.Size)
	}
	if w.guarded && w.ofResult {
		w.roomPin = b.addPin(roomPin, &w.transfer, w.number)
	}
	b.setWant(w)
	page := wantPageKey(w.number / wantsPerPage)
	b.store.Set(page, append(slices.Clone(b.store.Get(page)), byte(w.number%wantsPerPage)))
	b.chargeWant(w, 1)
	b.tellGateways()
}

// chargeWant counts an admitted one once more, or once less.
func (b *Block) chargeWant(w *want, by int64) {
	b.editCharge(w.peer, func(t *charge) {
		if t.bytes += uint64(by) * w.charged; w.guarded {
			t.coming += uint64(by) * w.charged
		}
		if !w.ofResult {
			t.wants += uint64(by)
		} else if w.guarded {
			t.fetches += uint64(by)
		}
	})
}

// withdrawWant undoes admitWant.
func (b *Block) withdrawWant(w *want) {
	b.unlistWant(w)
	b.chargeWant(w, -1)
}

// dropWant ends an admitted one, met or not. Rules 7 fix the order of its writes.
func (b *Block) dropWant(w *want) {
	b.unlistWant(w)
	b.endWant(w)
	b.chargeWant(w, -1)
}

// endWant undoes newWant, and lets a result's sender know.
func (b *Block) endWant(w *want) {
	b.dropPin(w.namedPin)
	if b.editCopy(w.service, w.ID, func(c *copyOf) { c.wants-- }); !w.ofResult {
		return
	}
	b.editCharge(w.peer, func(t *charge) {
		if w.guarded {
			t.results--
		}
	})
	ticket := w.secret.Ticket(w.ID)
	outbox := b.pair(b.routesWith(w.peer), false, cancelsPair)
	b.emit(&outgoing{pair: outbox, message: route.Message{Kind: route.Release, Body: ticket[:]}})
}

func (b *Block) unlistWant(w *want) {
	b.dropPin(w.roomPin)
	b.store.Delete(numberedDocumentKey(wantRecord, nil, w.number))
	page := wantPageKey(w.number / wantsPerPage)
	isThis := func(entry byte) bool { return entry == byte(w.number%wantsPerPage) }
	if left := slices.DeleteFunc(slices.Clone(b.store.Get(page)), isThis); len(left) > 0 {
		b.store.Set(page, left)
	} else {
		b.store.Delete(page)
		b.editBook(b.passEmptyPages)
	}
}

func (b *Block) passEmptyPages(k *book) {
	const most = 64
	for range most {
		if k.firstPage == k.wants/wantsPerPage || b.store.Get(wantPageKey(k.firstPage)) != nil {
			return
		}
		k.firstPage++
	}
}

// takeNews takes a gateway's word on a want (A3).
func (b *Block) takeNews(op *txn.Op) event.Result {
	w, found := b.want(op.Index)
	if !found || w.service != op.Service || op.Action == txn.Arrived && w.ID != document.ID(op.Body) {
		return refuse(event.TooLate, "the document is not wanted")
	}
	p := b.pair(b.routesWith(w.peer), w.ofResult, w.name)
	switch {
	case op.Action == txn.Arrived:
		b.takeArrival(p, &w)
	case op.Action == txn.Troubled || op.Action == txn.Unwanted && w.ofResult:
		// An outcome stands, so its document waits for as long as the member lacks a store.
		w.trouble = string(op.Body)
		b.setWant(&w)
	case w.ofResult:
		b.dropWant(&w)
	case op.Action == txn.Unwanted:
		b.giveUpDocuments(p, w.index, codeNoStore)
	default:
		b.giveUpDocuments(p, w.index, codeErased)
	}
	return event.Result{Code: event.Done}
}

// takeArrival follows the one proof that a peer has a document.
func (b *Block) takeArrival(p *pair, w *want) {
	c := b.copyOf(w.service, w.ID)
	if w.guarded && !w.ofResult && c.erasure > 0 {
		b.giveUpDocuments(p, w.index, codeErased)
		return
	}
	// A result's call has often ended by now.
	u, _ := b.use(p, w.index)
	shows := u.guarded && c.erasure == 0 && !u.shown.Has(w.ID)
	b.dropWant(w)
	b.editCopy(w.service, w.ID, func(c *copyOf) {
		if b.chargeCopy(c, w.peer, w.Size); shows {
			c.calls, u.shown = c.calls+1, append(u.shown, w.Ref)
		}
		b.rest(c)
	})
	if c.size == 0 && c.wants > 1 {
		b.stirLines()
	}
	if !w.ofResult {
		u.wants = slices.DeleteFunc(u.wants, func(number uint64) bool { return number == w.number })
		if len(u.wants) == 0 {
			b.setAwaiting(p, w.index, false)
		}
	}
	if shows || !w.ofResult {
		b.setUse(p, w.index, &u)
	}
}

// chargeCopy makes a copy a peer's, unless the service has or had it.
func (b *Block) chargeCopy(c *copyOf, peer string, size uint64) {
	if c.size == 0 && c.erasure == 0 {
		if c.size, c.sender = size, peer; b.settings.guardsDocuments() {
			c.arrivedMs = b.nowMs
		}
		b.editCharge(peer, func(t *charge) { t.bytes += size })
	}
}

// takeStray follows a document that became whole just as its want ended. Only an erasure could destroy it now, which
// would bar it from every later call. So it is held as if it had come in time, whatever room is left.
func (b *Block) takeStray(op *txn.Op) event.Result {
	id, peer := document.ID(op.Body), string(op.Body[len(document.ID{}):])
	if b.routesWith(peer) == nil {
		return refuse(event.UnknownPeer, "%s is not a peer of %s", peer, b.broker.config.Ledger)
	}
	if c := b.copyOf(op.Service, id); c.size == 0 && c.erasure == 0 {
		b.editCopy(op.Service, id, func(c *copyOf) {
			b.chargeCopy(c, peer, op.Index)
			b.rest(c)
		})
		if c.wants > 0 {
			b.stirLines()
		}
	}
	return event.Result{Code: event.Done}
}
