package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// The bytes of documents are in a store that only gateways reach. The state says which a service has, which calls use
// them, and which are erased, so that a call and an erasure cannot both succeed (A1 to A5). See journal/documents.md.
//
// Each stage of a document's life has one record, which says what it costs and when it ends:
//
//	stage     record             counts against          ends
//	named     a use, or a line   nothing                 when it is admitted, or with its call
//	admitted  a want             its sender's quota      when it arrives, with its call, or with its pin
//	held      a copy             its sender's quota      by an erasure, or its service's period
//	in use    a use              -                       with its call
//	lent      a loan and a pin   -                       at the caller's release, or with its pin
//	erased    the log            nothing                 never
//
// Only a document that its sender has shown is in use. See journal/documents-account.md.

// A record under tagDocuments has one of these as its second byte.
const (
	bookRecord     = 'b' // the ledger's counters
	shelfRecord    = 's' // service: it is enrolled, and the bounds of its queue of rests
	restRecord     = 'r' // service, position: a document whose last call had ended at some time
	copyRecord     = 'd' // service, ID
	erasureRecord  = 'e' // number
	useRecord      = 'u' // pair, index: the documents of an open call
	loanRecord     = 'l' // ticket
	wantRecord     = 'w' // number
	wantPageRecord = 'p' // page: which of its numbers are wants
	awaitingRecord = 'a' // pair: its calls that lack a document
	chargeRecord   = 't' // peer: what counts against its quota
	sentRecord     = 'n' // peer, [callee]: the documents of calls that have no receipt
	namingRecord   = 'N' // service, ID, peer: how many open calls of that peer's name the document
	lookRecord     = 'k' // service: the clock and the lived time when its rests were last looked at
	gapRecord      = 'g' // the time of the last block that came after a long doubt
	lineRecord     = 'L' // kind, name: the ends of a line
	linkRecord     = 'K' // kind, name, place: one of its items
)

// The kinds of line.
const (
	restsKind   = 'r' // service: its copies that are at rest
	waitingKind = 'w' // peer: its results' wants that are not admitted
	pinsKind    = 'p'
)

func documentKey(record byte, owner []byte) []byte {
	return append([]byte{tagDocuments, record}, owner...)
}

func numberedDocumentKey(record byte, owner []byte, number uint64) []byte {
	return new(keys).numbered(tagDocuments, append([]byte{record}, owner...), number)
}

func (s *settings) guardsDocuments() bool { return s.isGuarded() }

// book is the ledger's own record.
type book struct {
	// inUse says that some service is enrolled, or has been sent a document.
	inUse bool
	// wants and erasures are the last numbers given. No want is on a page before firstPage.
	wants, firstPage, erasures uint64
	// awaiting counts the pairs with a call that lacks a document.
	awaiting uint64
	// review is one more than the page of wants that is to be reviewed next, or zero.
	review uint64
	rounds []round
}

func (s *state) book() *book {
	if s.documents == nil {
		r := codec.NewReader(s.reader.Get(documentKey(bookRecord, nil)))
		s.documents = &book{r.Len() > 0, r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint(), nil}
		for r.Len() > 0 {
			s.documents.rounds = append(s.documents.rounds, readRound(&r))
		}
	}
	return s.documents
}

func (b *Block) editBook(edit func(*book)) {
	k := b.book()
	edit(k)
	out := codec.AppendUints(nil, k.wants, k.firstPage, k.erasures, k.awaiting)
	if k.review > 0 || len(k.rounds) > 0 {
		out = codec.AppendUints(out, k.review)
	}
	for _, r := range k.rounds {
		out = r.append(out)
	}
	b.store.Set(documentKey(bookRecord, nil), out)
}

// tellGateways has the block's one notice made.
func (b *Block) tellGateways() {
	if !b.toldOfDocuments {
		b.toldOfDocuments = true
		b.notice(event.Documents, "", "")
	}
}

// shelf is the record of a service that has had documents. It bounds the queue of rests of rules 7.
type shelf struct{ head, tail uint64 }

func (s *state) shelf(service string) (_ shelf, enrolled bool) {
	r := codec.NewReader(s.reader.Get(documentKey(shelfRecord, []byte(service))))
	enrolled = r.Len() > 0
	return shelf{r.Uint(), r.Uint()}, enrolled
}

func (b *Block) setShelf(service string, s shelf) {
	b.store.Set(documentKey(shelfRecord, []byte(service)), codec.AppendUints(nil, s.head, s.tail))
}

func (b *Block) enrolService(service string) {
	if _, enrolled := b.shelf(service); !enrolled {
		b.setShelf(service, shelf{})
		b.editBook(func(k *book) { k.inUse = true })
		b.tellGateways()
	}
}

// refuseUnaware turns down what a gateway that knows of no attachments sends for a service that may have meant some.
// That gateway would have dropped them from the request (A2).
func (b *Block) refuseUnaware(session txn.Session, op *txn.Op) (refusal event.Result) {
	mayAttach := op.Kind == txn.Send || op.Kind == txn.Vote || op.IsBallot() || op.Kind == txn.Complete
	if session.KnowsAttachments() || !mayAttach || !b.book().inUse {
		return refusal
	}
	if _, enrolled := b.shelf(op.Service); enrolled {
		return refuse(event.Rejected, "service %s has documents, which this gateway is too old to attach: upgrade it",
			op.Service)
	}
	return refusal
}

// copyOf is the record of a service's copy of a document. It is kept for good.
type copyOf struct {
	service string
	id      document.ID
	// size is zero until a call has named the copy, or it has arrived.
	size uint64
	// calls counts the open ones that have it, and wants its transfers from peers.
	calls, wants uint64
	// loans counts the unreleased ones of rules 7. They keep it from erasure until lentUntilMs.
	loans       uint64
	lentUntilMs int64
	// restsMs is when its last call ended.
	restsMs int64
	// sender is the peer whose quota it counts against, if any.
	sender string
	// erasure is a number in the log, or zero.
	erasure uint64
	keeping
}

// keeping is the part of a copy's record that rules 7 lack.
type keeping struct {
	// lent and named count its pins of those kinds, and place is that in its service's line.
	lent, named, place uint64
	// overdue says that its period has ended, and only its pins keep it. A peer's word then gives it no more.
	overdue bool
	// arrivedMs is the block time at which it came from its sender.
	arrivedMs int64
}

func copyKey(service string, id document.ID) []byte {
	return documentKey(copyRecord, append(codec.AppendBytes(nil, service), id[:]...))
}

func (s *state) copyOf(service string, id document.ID) copyOf {
	stored := s.reader.Get(copyKey(service, id))
	if stored == nil {
		return copyOf{service: service, id: id}
	}
	r := codec.NewReader(stored)
	c := copyOf{service, id, r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Int(), r.Int(), r.Text(), r.Uint(), keeping{}}
	if r.Len() > 0 {
		c.keeping = keeping{r.Uint(), r.Uint(), r.Uint(), r.Bool(), r.Int()}
	}
	mustDecode("document", r.Done())
	return c
}

func (c *copyOf) held() bool { return c.size > 0 && c.erasure == 0 }

func (c *copyOf) cameFrom(peer string) bool { return c.held() && c.sender == peer }

// needs is the room that a peer's transfer of the document takes. That is none only if the peer has been charged for
// the copy, so no peer learns what others have sent.
func (c *copyOf) needs(peer string, size uint64) uint64 {
	if c.cameFrom(peer) && c.size == size {
		return 0
	}
	return size
}

func (b *Block) editCopy(service string, id document.ID, edit func(*copyOf)) {
	if !b.book().inUse {
		b.editBook(func(k *book) { k.inUse = true })
	}
	c := b.copyOf(service, id)
	// A peer's word alone must not enrol a service, whose gateways may all be of an earlier release.
	if edit(&c); c.held() {
		b.enrolService(service)
	}
	b.placeCopy(&c)
	key := copyKey(service, id)
	if c == (copyOf{service: service, id: id}) {
		b.store.Delete(key) // It was wanted, and never came.
		return
	}
	out := codec.AppendUints(nil, c.size, c.calls, c.wants, c.loans, uint64(c.lentUntilMs), uint64(c.restsMs))
	if out = codec.AppendUints(codec.AppendBytes(out, c.sender), c.erasure); c.keeping != (keeping{}) {
		out = codec.AppendBool(codec.AppendUints(out, c.lent, c.named, c.place), c.overdue)
		out = codec.AppendUints(out, uint64(c.arrivedMs))
	}
	b.store.Set(key, out)
}

// lendingMs is how long a caller that does not fetch a result's document can keep it from erasure.
var lendingMs = limit.Timeout.Milliseconds()

func (b *Block) hasOldLoan(c *copyOf) bool {
	return c.loans > 0 && b.keepingMs() < c.lentUntilMs+b.doubted().leadMs
}

// takeDocument runs an operation of that kind.
func (b *Block) takeDocument(op *txn.Op) event.Result {
	if b.service(op.Service) == nil {
		return b.unknownService(op.Service)
	}
	switch op.Action {
	case txn.Erase, txn.Sweep:
		b.lapsePins()
		return b.takeErasure(op)
	case txn.Expire:
		b.lapsePins()
		b.expire(op.Service)
	case txn.Enrol:
		b.enrolService(op.Service)
	case txn.Strayed:
		return b.takeStray(op)
	default:
		return b.takeNews(op)
	}
	return event.Result{Code: event.Done}
}
