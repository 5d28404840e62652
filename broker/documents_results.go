package broker

import (
	"math"
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/limit"
)

// An outcome stands, so its documents can be neither refused nor given up. Those for which the peer has no room wait in
// its line, where they cost no gateway anything, and each is admitted once it fits (A4).

// looksAtOnce bounds the wants that one block looks at in each line, and in its review.
const looksAtOnce = 1024

func waitingLine(peer string) line { return lineOf(waitingKind, peer) }

// round is how far the ledger has got in going through a peer's line, which is not empty.
type round struct {
	peer string
	// next is the place to look at, or zero between rounds. least is the smallest size that the round has passed over.
	next, least uint64
	// again asks for another round whatever the room.
	again bool
}

// wantForResult takes the documents of the verdict that will be a call's outcome, which does not wait for them.
func (b *Block) wantForResult(message *arrival) {
	if message.parcel == nil || message.reason != contract.Executed {
		return
	}
	parcel, _ := document.DecodeParcel(message.parcel)
	for _, ref := range parcel.Refs {
		if w := b.newWant(message.pair, message.index, ref, parcel.Secret); !w.guarded {
			b.admitWant(&w)
		} else {
			b.lineUp(&w)
		}
	}
	u, _ := b.use(message.pair, message.index)
	if u.ofResult, u.guarded = parcel.Refs, b.settings.guardsDocuments(); u.guarded {
		u.shown = b.useShownBefore(message.pair, parcel.Refs)
	}
	b.setUse(message.pair, message.index, &u)
}

// lineUp takes in a result's want.
func (b *Block) lineUp(w *want) {
	b.editCharge(w.peer, func(t *charge) { t.results++ })
	c := b.copyOf(w.service, w.ID)
	if c.held() && !c.overdue {
		w.namedPin = b.addPin(namedPin, &w.transfer, 0)
	}
	room, free := b.roomForResults(w.peer)
	switch {
	case b.isFutile(w):
		b.endWant(w)
	case free && b.ends(waitingLine(w.peer)).first == 0 && c.needs(w.peer, w.Size) <= room:
		b.admitWant(w)
	default:
		b.putInLine(w)
	}
}

// isFutile reports whether a result's document can never come.
func (b *Block) isFutile(w *want) bool {
	return b.routesWith(w.peer).gone() || b.copyOf(w.service, w.ID).erasure > 0
}

// roomForResults returns the bytes that are left of a peer's quota, and whether its gateways may take on another want.
func (s *state) roomForResults(peer string) (bytes uint64, free bool) {
	charged, quota := s.charge(peer), s.settings.DocumentQuota(peer)
	return quota - min(quota, charged.bytes), charged.fetches < limit.ResultWants
}

func (b *Block) putInLine(w *want) {
	place := b.pushBack(waitingLine(w.peer), w.encode())
	b.editBook(func(k *book) {
		if at := slices.IndexFunc(k.rounds, func(r round) bool { return r.peer == w.peer }); at < 0 {
			k.rounds = append(k.rounds, round{peer: w.peer, next: place, least: math.MaxUint64})
		} else if r := &k.rounds[at]; r.next == 0 && !r.again {
			r.next = place
		}
	})
}

// yieldRoom sends a want that has had its time to the back of the line, so that one which never comes shuts none out.
func (b *Block) yieldRoom(number uint64) {
	w, _ := b.want(number)
	if b.ends(waitingLine(w.peer)).first == 0 {
		w.roomPin = b.addPin(roomPin, &w.transfer, number)
		b.setWant(&w)
		return
	}
	b.withdrawWant(&w)
	b.stirLines()
	b.putInLine(&w)
}

// stirLines has each gone through again from its front, as when a want there may need no room.
func (b *Block) stirLines() {
	if len(b.book().rounds) > 0 {
		b.editBook(func(k *book) {
			for i := range k.rounds {
				k.rounds[i].again = true
			}
		})
	}
}

func (s *state) isDueFor(r round) bool {
	room, free := s.roomForResults(r.peer)
	return free && (r.next != 0 || r.again || r.least <= room)
}

// documentsDue reports whether tendDocuments has work that needs no transaction.
func (s *state) documentsDue() bool {
	if !s.settings.guardsDocuments() {
		return false
	}
	k := s.book()
	return k.review > 0 || slices.ContainsFunc(k.rounds, s.isDueFor)
}

// tendDocuments ends a block's work on them.
func (b *Block) tendDocuments() {
	if !b.settings.guardsDocuments() || !b.book().inUse {
		return
	}
	if b.stats.TransactionBytes > 0 {
		b.lapsePins()
	}
	b.reviewWants()
	for at := len(b.book().rounds) - 1; at >= 0; at-- {
		r := b.book().rounds[at]
		if !b.isDueFor(r) {
			continue
		}
		b.goRound(&r)
		b.editBook(func(k *book) {
			if k.rounds[at] = r; b.ends(waitingLine(r.peer)).first == 0 {
				k.rounds = slices.Delete(k.rounds, at, at+1)
			}
		})
	}
}

// goRound admits the wants that fit, in their order.
func (b *Block) goRound(r *round) {
	waiting := waitingLine(r.peer)
	if r.next == 0 {
		*r = round{peer: r.peer, next: b.ends(waiting).first, least: math.MaxUint64}
	}
	for range looksAtOnce {
		room, free := b.roomForResults(r.peer)
		k, found := b.link(waiting, r.next)
		if !free || !found {
			return
		}
		w := decodeWant(0, k.item)
		switch c := b.copyOf(w.service, w.ID); {
		case b.isFutile(&w):
			b.takeOut(waiting, r.next)
			b.endWant(&w)
		case b.isBehindAnOutcome(&w):
		case c.needs(w.peer, w.Size) <= room:
			b.takeOut(waiting, r.next)
			b.admitWant(&w)
		default:
			r.least = min(r.least, w.Size)
		}
		r.next = k.after
	}
}

// isBehindAnOutcome reports whether a result's call waits for an earlier one of its pair. Its document would be in use
// until then, and so must not take room that the earlier one's Callback may be waiting for.
func (b *Block) isBehindAnOutcome(w *want) bool {
	p := b.pair(b.routesWith(w.peer), true, w.name)
	_, open := b.use(p, w.index)
	_, deferred := b.pendingCall(p, w.index) // Its ending waits for no earlier call.
	return open && !deferred && w.index > p.done+1
}

// noteTurn follows a pair's move to its next call, whose result's documents may now take room.
func (b *Block) noteTurn(p *pair) {
	if p.source && len(b.book().rounds) > 0 {
		if next, _ := b.use(p, p.done+1); len(next.ofResult) > 0 {
			b.stirLines()
		}
	}
}

// beginReview follows an upgrade or a settlement. The state has no index of a peer's wants, so all are gone through.
func (b *Block) beginReview() {
	if b.settings.guardsDocuments() && b.book().wants > 0 {
		b.editBook(func(k *book) { k.review = k.firstPage + 1 })
		b.stirLines()
	}
}

// reviewWants lines up the results' wants of earlier rules, and ends those whose peer is gone.
func (b *Block) reviewWants() {
	for looks := 0; looks < looksAtOnce && b.book().review > 0; looks++ {
		page := b.book().review - 1
		for _, entry := range slices.Clone(b.store.Get(wantPageKey(page))) {
			looks++
			switch w, _ := b.want(page*wantsPerPage + uint64(entry)); {
			case w.ofResult && !w.guarded:
				b.withdrawWant(&w)
				w.guarded = true
				b.lineUp(&w)
			case w.ofResult && b.isFutile(&w):
				b.dropWant(&w)
			}
		}
		b.editBook(func(k *book) {
			if k.review++; page == k.wants/wantsPerPage {
				k.review = 0
			}
		})
	}
}

func (r *round) append(out []byte) []byte {
	return codec.AppendBool(codec.AppendUints(codec.AppendBytes(out, r.peer), r.next, r.least), r.again)
}

func readRound(r *codec.Reader) round { return round{r.Text(), r.Uint(), r.Uint(), r.Bool()} }
