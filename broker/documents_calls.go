package broker

import (
	"cmp"
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

// These codes explain a call that has failed, or a hold. See codes.go.
const (
	codeNoAttachments = "no_attachments"
	codeOverQuota     = "over_quota"
	codeNoStore       = "no_store"
	codeErased        = "document_erased"
	codeNoDocument    = "no_document"
	// codeNoRoom goes with the hold of a call whose documents wait for others of its peer's.
	codeNoRoom = document.NoRoom
	// codeHasAttachments goes with the hold of a call that only some workers are offered.
	codeHasAttachments = "has_attachments"
)

// use is one ledger's record of an open call's documents.
type use struct {
	refs document.Refs
	// A source has the secret of its loans, and the documents of a result that has come.
	secret   document.Secret
	ofResult document.Refs
	// A destination has the wants that are not met, and why it will fail the call, if it will.
	wants   []uint64
	failure string

	// guarded says that of the peer's documents only those are in use which it has shown. Under rules 7 all of a call's
	// were, and none of a result's.
	guarded bool
	shown   document.Refs
	// unasked says that a destination has made no wants yet, and counted that a source has the call among its sent.
	unasked, counted bool
	// naming says that a destination has the call among those that name each of its documents.
	naming bool
}

// inUse returns the documents that the call keeps from erasure.
func (u *use) inUse(p *pair) document.Refs {
	if p.source || !u.guarded {
		return slices.Concat(u.refs, u.shown)
	}
	return u.shown
}

func useKey(p *pair, index uint64) []byte { return numberedDocumentKey(useRecord, p.id, index) }

func (s *state) use(p *pair, index uint64) (u use, found bool) {
	if !s.book().inUse {
		return u, false
	}
	stored := s.reader.Get(useKey(p, index))
	if stored == nil {
		return u, false
	}
	r := codec.NewReader(stored)
	copy(u.secret[:], r.Take(uint64(len(u.secret))))
	u.refs, u.ofResult, u.failure = document.ReadRefs(&r), document.ReadRefs(&r), r.Text()
	for r.Len() > 0 {
		if number := r.Uint(); number != noWant {
			u.wants = append(u.wants, number)
		} else {
			u.guarded, u.unasked, u.counted, u.naming = r.Bool(), r.Bool(), r.Bool(), r.Bool()
			u.shown = document.ReadRefs(&r)
		}
	}
	mustDecode("call's documents", r.Done())
	return u, true
}

// noWant comes before the part of a use that rules 7 lack.
const noWant = 0

func (b *Block) setUse(p *pair, index uint64, u *use) {
	out := codec.AppendBytes(u.ofResult.Append(u.refs.Append(slices.Clone(u.secret[:]))), u.failure)
	if out = codec.AppendUints(out, u.wants...); u.guarded || u.counted {
		out = codec.AppendBool(codec.AppendBool(codec.AppendUints(out, noWant), u.guarded), u.unasked)
		out = u.shown.Append(codec.AppendBool(codec.AppendBool(out, u.counted), u.naming))
	}
	b.store.Set(useKey(p, index), out)
}

func (b *Block) endWants(p *pair, index uint64, u *use) {
	for _, number := range u.wants {
		w, _ := b.want(number)
		b.dropWant(&w)
	}
	if len(u.wants) > 0 || u.unasked {
		b.setAwaiting(p, index, false)
	}
	if u.unasked {
		b.findUnasked(p, index)
	}
}

// endUse lets go of the call's documents, and leaves the record to its caller.
func (b *Block) endUse(p *pair, index uint64, u *use) {
	if b.endWants(p, index, u); u.counted {
		b.countSent(p, -len(u.refs)) // A deal can end before a leg has its receipt.
	}
	if u.naming {
		b.countNaming(p, u.refs, -1)
	}
	for _, ref := range u.inUse(p) {
		if p.source {
			b.store.Delete(loanKey(u.secret.Ticket(ref.ID)))
		}
		b.editCopy(transferOn(p, ref, u.secret, false).service, ref.ID, func(c *copyOf) {
			c.calls--
			b.rest(c)
		})
	}
}

// closeUse follows a call's outcome or last verdict, and returns what the record had.
func (b *Block) closeUse(p *pair, index uint64) use {
	u, found := b.use(p, index)
	if found {
		b.endUse(p, index, &u)
		b.store.Delete(useKey(p, index))
	}
	return u
}

// outcomeDocuments returns those of a call that is being applied, or of each of its legs, and those of its result.
func (s *state) outcomeDocuments(p *pair, index uint64, d *event.Deal) (document.Lists, document.Refs) {
	if d == nil {
		u, _ := s.use(cmp.Or(p.early, p), index)
		return document.ListsOf(u.refs), u.ofResult
	}
	lists := make([]document.Refs, len(d.Legs))
	for i, leg := range d.Legs {
		u, _ := s.use(s.pair(s.routesWith(leg.To.Ledger), true, d.Pair(i)), leg.Index)
		lists[i] = u.refs
	}
	return document.ListsOf(lists...), nil
}

func (b *Block) closeOutcomeDocuments(p *pair, index uint64, d *event.Deal) {
	if d == nil {
		b.closeUse(cmp.Or(p.early, p), index)
		return
	}
	for i, leg := range d.Legs {
		b.closeUse(b.pair(b.routesWith(leg.To.Ledger), true, d.Pair(i)), leg.Index)
	}
}

// wantForCall has a call's documents fetched as it arrives, whatever is before it on its pair. If they cannot be, the
// call is left unasked, as those behind it then are, and nothing is held against it before its turn (A3).
func (b *Block) wantForCall(message *arrival) {
	p := message.pair
	parcel, _ := document.DecodeParcel(message.parcel)
	if !b.settings.guardsDocuments() {
		b.wantOrDoom(p, message.index, &parcel)
		return
	}
	if !b.book().inUse {
		b.editBook(func(k *book) { k.inUse = true })
	}
	u := use{refs: parcel.Refs, secret: parcel.Secret, guarded: true, unasked: true}
	if service := b.service(p.name.To); service != nil && service.admits(p) {
		u.shown, u.naming = b.useShownBefore(p, u.refs), true
		b.countNaming(p, u.refs, 1)
	}
	b.setUse(p, message.index, &u)
	if _, _, behind := b.firstUnasked(p); !behind {
		b.setAwaiting(p, message.index, true)
		b.askInOrder(p)
	}
}

// useShownBefore puts in use, and returns, the documents whose copies came from the peer that now names them.
func (b *Block) useShownBefore(p *pair, refs document.Refs) (shown document.Refs) {
	for _, ref := range refs {
		t := transferOn(p, ref, document.Secret{}, p.source)
		if c := b.copyOf(t.service, t.ID); c.cameFrom(t.peer) && c.size == ref.Size {
			b.editCopy(t.service, t.ID, func(c *copyOf) { c.calls++ })
			shown = append(shown, ref)
		}
	}
	return shown
}

func namingKey(service string, id document.ID, peer string) []byte {
	return documentKey(namingRecord, append(append(codec.AppendBytes(nil, service), id[:]...), peer...))
}

func (b *Block) countNaming(p *pair, refs document.Refs, by int64) {
	for _, ref := range refs {
		key := namingKey(p.name.To, ref.ID, p.routes.peer.Name)
		if count := new(codec.NewReader(b.store.Get(key))).Uint() + uint64(by); count > 0 {
			b.store.Set(key, codec.AppendUints(nil, count))
		} else {
			b.store.Delete(key)
		}
	}
}

// isNamedBySender reports whether the peer that has brought a copy has an open call with it. That call may have come
// before the copy, and have yet to be asked for its documents.
func (b *Block) isNamedBySender(c *copyOf) bool {
	return c.sender != "" && b.store.Get(namingKey(c.service, c.id, c.sender)) != nil
}

// wantOrDoom is wantForCall under rules 7.
func (b *Block) wantOrDoom(p *pair, index uint64, parcel *document.Parcel) {
	u := use{failure: b.whyUnwanted(p, parcel.Refs)}
	if u.failure != "" {
		b.editBook(func(k *book) { k.inUse = true })
	} else {
		u.refs = parcel.Refs
		b.setAwaiting(p, index, true)
	}
	for _, ref := range u.refs {
		b.editCopy(p.name.To, ref.ID, func(c *copyOf) { c.calls++ })
		u.wants = append(u.wants, b.wantOfCall(p, index, ref, parcel.Secret))
	}
	b.setUse(p, index, &u)
}

func (b *Block) wantOfCall(p *pair, index uint64, ref document.Ref, secret document.Secret) (number uint64) {
	w := b.newWant(p, index, ref, secret)
	b.admitWant(&w)
	return w.number
}

// firstUnasked returns the only such call that is among a pair's awaiting ones.
func (s *state) firstUnasked(p *pair) (index uint64, u use, found bool) {
	if indices := s.awaiting(p); len(indices) > 0 {
		index = indices[len(indices)-1]
		u, _ = s.use(p, index)
	}
	return index, u, u.unasked
}

// findUnasked follows the end of the first one, whether that is asked for or decided.
func (b *Block) findUnasked(p *pair, after uint64) {
	for index := after + 1; index <= p.received; index++ {
		if u, _ := b.use(p, index); u.unasked {
			b.setAwaiting(p, index, true)
			return
		}
	}
}

// askInOrder has the documents of a pair's unasked calls fetched, up to one for which they cannot be.
func (b *Block) askInOrder(p *pair) {
	for {
		index, u, found := b.firstUnasked(p)
		if !found || b.whyUnwanted(p, u.refs) != "" {
			return
		}
		for _, ref := range u.refs {
			u.wants = append(u.wants, b.wantOfCall(p, index, ref, u.secret))
		}
		u.unasked = false
		b.setUse(p, index, &u)
		b.findUnasked(p, index)
	}
}

func (s *service) readsAttachments() bool { return s.isWorker() || s.handlers.ReadsAttachments }

func (b *Block) whyUnwanted(p *pair, refs document.Refs) (code string) {
	service, peer := b.service(p.name.To), p.routes.peer.Name
	if service == nil || !service.admits(p) || !service.readsAttachments() {
		return codeNoAttachments
	}
	guarded, needs := b.settings.guardsDocuments(), uint64(0)
	for _, ref := range refs {
		switch c := b.copyOf(p.name.To, ref.ID); {
		case c.erasure > 0:
			return codeErased
		case guarded:
			needs += c.needs(peer, ref.Size)
		default:
			needs += ref.Size
		}
	}
	charged, quota := b.charge(peer), b.settings.DocumentQuota(peer)
	switch {
	case charged.wants+uint64(len(refs)) <= limit.PeerWants && (needs == 0 || charged.bytes+needs <= quota):
		return ""
	case !guarded || needs > 0 && charged.bytes-charged.coming+needs > quota:
		return codeOverQuota
	}
	return codeNoRoom
}

// giveUpDocuments has a call fail at its turn.
func (b *Block) giveUpDocuments(p *pair, index uint64, code string) {
	u, _ := b.use(p, index)
	if u.guarded {
		b.endWants(p, index, &u)
		u.wants, u.failure = nil, code
	} else {
		b.endUse(p, index, &u)
		u = use{failure: code}
	}
	b.setUse(p, index, &u)
}

// awaiting returns the indices of a pair's calls that lack a document, in order, up to the first that is unasked.
func (s *state) awaiting(p *pair) (indices []uint64) {
	if s.book().awaiting > 0 {
		for r := codec.NewReader(s.reader.Get(documentKey(awaitingRecord, p.id))); r.Len() > 0; {
			indices = append(indices, r.Uint())
		}
	}
	return indices
}

func (b *Block) setAwaiting(p *pair, index uint64, awaits bool) {
	indices, key := b.awaiting(p), documentKey(awaitingRecord, p.id)
	if len(indices) == 0 {
		b.editBook(func(k *book) { k.awaiting++ })
	}
	if indices = slices.DeleteFunc(indices, func(other uint64) bool { return other == index }); awaits {
		indices = append(indices, index)
	}
	if b.touch(p); len(indices) > 0 {
		b.store.Set(key, codec.AppendUints(nil, indices...))
		return
	}
	b.store.Delete(key)
	b.editBook(func(k *book) { k.awaiting-- })
}

// offerable is the last index that a worker may be shown. A vote may count on those before it (W3), so none passes a
// call that lacks a document.
func (s *state) offerable(p *pair) uint64 {
	if indices := s.awaiting(p); len(indices) > 0 {
		return indices[0] - 1
	}
	return p.received
}

// ruleOnDocuments is the part of R3 for a call that has some. It reports whether they keep the call from its service.
func (b *Block) ruleOnDocuments(p *pair, index uint64) (_ ruling, stops bool) {
	u, _ := b.use(p, index)
	switch {
	case b.settings.guardsDocuments() && !b.service(p.name.To).readsAttachments():
		u.failure, u.wants = codeNoAttachments, nil
	case !u.unasked:
	default:
		if u.failure = b.whyUnwanted(p, u.refs); u.failure == codeNoRoom {
			return awaitDocument(u.refs[0].ID, codeNoRoom), true
		} else if u.failure == "" {
			b.askInOrder(p)
			u, _ = b.use(p, index)
		}
	}
	if len(u.wants) == 0 {
		return ruling{reason: contract.Failed, result: []byte(u.failure)}, u.failure != ""
	}
	w, _ := b.want(u.wants[0])
	if w.guarded && b.copyOf(w.service, w.ID).erasure > 0 {
		return ruling{reason: contract.Failed, result: []byte(codeErased)}, true
	}
	return awaitDocument(w.ID, w.trouble), true
}

func awaitDocument(id document.ID, trouble string) ruling {
	detail := id.String()
	if trouble != "" {
		detail += ": " + trouble
	}
	return ruling{hold: ferryv1.Hold_HOLD_DOCUMENT, result: []byte(detail)}
}

// awaitVote is the hold of a worker's call.
func awaitVote(call *route.Message) ruling {
	if call.Parcel != nil {
		return ruling{hold: ferryv1.Hold_HOLD_WORKER, result: []byte(codeHasAttachments)}
	}
	return ruling{hold: ferryv1.Hold_HOLD_WORKER}
}

// verdictDocuments returns those that a call's first verdict shows, and lets go of them unless the call is pending. The
// service is told of each that has come, since it may have to erase that.
func (b *Block) verdictDocuments(p *pair, index uint64, reason contract.Reason) document.Refs {
	u, _ := b.use(p, index)
	if reason != contract.Pending {
		b.closeUse(p, index)
	}
	switch {
	case u.guarded && u.shown != nil:
		return slices.DeleteFunc(u.refs, func(ref document.Ref) bool { return !u.shown.Has(ref.ID) })
	case u.guarded || len(u.wants) > 0:
		return nil
	}
	return u.refs
}
