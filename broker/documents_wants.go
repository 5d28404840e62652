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

func (s *state) loan(ticket document.Ticket) (_ transfer, found bool) {
	r := codec.NewReader(s.reader.Get(loanKey(ticket)))
	found = r.Len() > 0
	return readTransfer(&r), found
}

// lend returns the parcel of a message that is about to be sent.
func (b *Block) lend(p *pair, index uint64, refs document.Refs) document.Parcel {
	place := p.place(index)
	parcel := document.Parcel{
		Secret: b.env.Proposal.Seed.ParcelSecret(codec.AppendBool(place.Append(nil), p.source)), Refs: refs,
	}
	for _, ref := range refs {
		t := transferOn(p, ref, parcel.Secret, !p.source)
		b.store.Set(loanKey(parcel.Secret.Ticket(ref.ID)), t.append(nil))
		b.editCopy(t.service, ref.ID, func(c *copyOf) {
			if c.size = ref.Size; p.source {
				c.calls++
			} else {
				c.loans, c.lentUntilMs = c.loans+1, b.clockMs+lendingMs
				b.rest(c)
			}
		})
	}
	return parcel
}

// takeRelease ends the loan of a result's document, if that was made to this peer.
func (b *Block) takeRelease(r *peerRoutes, ticket document.Ticket) {
	if t, found := b.loan(ticket); found && t.ofResult && t.peer == r.peer.Name {
		b.store.Delete(loanKey(ticket))
		b.editCopy(t.service, t.ID, func(c *copyOf) { c.loans-- })
	}
}

// charge is what a peer has sent that this member keeps or is to fetch.
type charge struct {
	bytes uint64
	// wants counts those of its calls.
	wants uint64
}

func (s *state) charge(peer string) charge {
	r := codec.NewReader(s.reader.Get(documentKey(chargeRecord, []byte(peer))))
	return charge{r.Uint(), r.Uint()}
}

func (b *Block) editCharge(peer string, edit func(*charge)) {
	t := b.charge(peer)
	edit(&t)
	b.store.Set(documentKey(chargeRecord, []byte(peer)), codec.AppendUints(nil, t.bytes, t.wants))
}

// want is a document that the gateways are to fetch.
type want struct {
	transfer
	number uint64
	// name and index are its call's, and trouble is what a gateway has said of it.
	name    route.Pair
	index   uint64
	trouble string
}

// wantsPerPage lets a reader pass over many that are met at the cost of one read.
const wantsPerPage = 256

func wantPageKey(page uint64) []byte { return numberedDocumentKey(wantPageRecord, nil, page) }

func (s *state) want(number uint64) (w want, found bool) {
	stored := s.reader.Get(numberedDocumentKey(wantRecord, nil, number))
	if stored == nil {
		return w, false
	}
	r := codec.NewReader(stored)
	w = want{readTransfer(&r), number, route.ReadPair(&r), r.Uint(), r.Text()}
	mustDecode("want", r.Done())
	return w, true
}

func (b *Block) setWant(w *want) {
	out := codec.AppendUints(w.name.Append(w.append(nil)), w.index)
	b.store.Set(numberedDocumentKey(wantRecord, nil, w.number), codec.AppendBytes(out, w.trouble))
}

// addWant returns its number.
func (b *Block) addWant(p *pair, index uint64, ref document.Ref, secret document.Secret) uint64 {
	w := want{transfer: transferOn(p, ref, secret, p.source), name: p.name, index: index}
	b.editCopy(w.service, ref.ID, func(c *copyOf) { c.wants++ })
	b.editBook(func(k *book) { k.wants++ })
	w.number = b.book().wants
	b.setWant(&w)
	page := wantPageKey(w.number / wantsPerPage)
	b.store.Set(page, append(slices.Clone(b.store.Get(page)), byte(w.number%wantsPerPage)))
	b.editCharge(w.peer, func(t *charge) {
		if t.bytes += ref.Size; !w.ofResult {
			t.wants++
		}
	})
	b.tellGateways()
	return w.number
}

// dropWant ends one, met or not.
func (b *Block) dropWant(w *want) {
	b.store.Delete(numberedDocumentKey(wantRecord, nil, w.number))
	page := wantPageKey(w.number / wantsPerPage)
	isThis := func(entry byte) bool { return entry == byte(w.number%wantsPerPage) }
	if left := slices.DeleteFunc(slices.Clone(b.store.Get(page)), isThis); len(left) > 0 {
		b.store.Set(page, left)
	} else {
		b.store.Delete(page)
		b.editBook(b.passEmptyPages)
	}
	b.editCopy(w.service, w.ID, func(c *copyOf) { c.wants-- })
	b.editCharge(w.peer, func(t *charge) {
		if t.bytes -= w.Size; !w.ofResult {
			t.wants--
		}
	})
	if w.ofResult {
		ticket := w.secret.Ticket(w.ID)
		outbox := b.pair(b.routesWith(w.peer), false, cancelsPair)
		b.emit(&outgoing{pair: outbox, message: route.Message{Kind: route.Release, Body: ticket[:]}})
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
		b.dropWant(&w)
		b.editCopy(w.service, w.ID, func(c *copyOf) {
			if c.size == 0 && c.erasure == 0 {
				c.size, c.sender = w.Size, w.peer
				b.editCharge(w.peer, func(t *charge) { t.bytes += w.Size })
			}
			b.rest(c)
		})
		if !w.ofResult {
			b.noteArrived(p, &w)
		}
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
