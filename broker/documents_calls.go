package broker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// These codes explain a call that has failed, or a hold. See codes.go.
const (
	codeNoAttachments = "no_attachments"
	codeOverQuota     = "over_quota"
	codeNoStore       = "no_store"
	codeErased        = "document_erased"
	codeNoDocument    = "no_document"
	// codeHasAttachments goes with the hold of a call that only some workers are offered.
	codeHasAttachments = "has_attachments"
)

// use is one ledger's record of an open call's documents. Each of refs is kept from erasure.
type use struct {
	refs document.Refs
	// A source has the secret of its loans, and the documents of a result that has come.
	secret   document.Secret
	ofResult document.Refs
	// A destination has the wants that are not met, and why it will fail the call, if it will.
	wants   []uint64
	failure string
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
		u.wants = append(u.wants, r.Uint())
	}
	mustDecode("call's documents", r.Done())
	return u, true
}

func (b *Block) setUse(p *pair, index uint64, u *use) {
	out := codec.AppendBytes(u.ofResult.Append(u.refs.Append(slices.Clone(u.secret[:]))), u.failure)
	b.store.Set(useKey(p, index), codec.AppendUints(out, u.wants...))
}

// endUse lets go of the call's documents, and leaves the record to its caller.
func (b *Block) endUse(p *pair, index uint64, u *use) {
	for _, number := range u.wants {
		w, _ := b.want(number)
		b.dropWant(&w)
	}
	if len(u.wants) > 0 {
		b.setAwaiting(p, index, false)
	}
	for _, ref := range u.refs {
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

// parcelBytes is what some documents add to their message.
func parcelBytes(refs document.Refs) uint64 {
	return route.ParcelBytes((&document.Parcel{Refs: refs}).Encode())
}

// refuseAttaching returns the refusal of a service's documents for a peer, if there is one. A size of zero is a
// gateway's word that the store lacks the document (A2).
func (b *Block) refuseAttaching(service string, r *peerRoutes, refs document.Refs) (refusal event.Result) {
	for _, ref := range refs {
		if b.copyOf(service, ref.ID).erasure > 0 {
			return refuse(event.Erased, "document %s is erased: upload it again", ref.ID)
		} else if ref.Size == 0 {
			return refuse(event.NotFound, "service %s has no document %s: upload it first", service, ref.ID)
		}
	}
	if len(refs) > 0 && !b.knows(r, route.ReadsDocuments) {
		return b.refuseStranger(r, "documents", document.Rules)
	}
	return refusal
}

// refuseResult is refuseAttaching for a result.
func (b *Block) refuseResult(p *pair, result []byte, refs document.Refs) event.Result {
	size, most := uint64(len(result))+parcelBytes(refs), p.routes.peer.Send.PayloadBytes
	if size > most {
		return refuse(event.TooLarge, "the result and its list of attachments are %d bytes, and %s takes %d at most",
			size, p.routes.peer.Name, most)
	}
	return b.refuseAttaching(p.name.To, p.routes, refs)
}

// lendForCall completes the message of a call that is being saved.
func (b *Block) lendForCall(s *send) {
	parcel := b.lend(s.pair, s.message.Index, s.attachments)
	s.message.Parcel = parcel.Encode()
	b.setUse(s.pair, s.message.Index, &use{refs: parcel.Refs, secret: parcel.Secret})
}

// lendForResult returns the parcel of a receipt or an ending.
func (b *Block) lendForResult(p *pair, index uint64, refs document.Refs) []byte {
	if refs == nil {
		return nil
	}
	parcel := b.lend(p, index, refs)
	return parcel.Encode()
}

// wantForResult takes the documents of the verdict that will be a call's outcome, which does not wait for them (A4).
func (b *Block) wantForResult(message *arrival) {
	if message.parcel == nil || message.reason != contract.Executed {
		return
	}
	parcel, _ := document.DecodeParcel(message.parcel)
	for _, ref := range parcel.Refs {
		b.addWant(message.pair, message.index, ref, parcel.Secret)
	}
	u, _ := b.use(message.pair, message.index)
	u.ofResult = parcel.Refs
	b.setUse(message.pair, message.index, &u)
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

// wantForCall has a call's documents fetched as it arrives, whatever is before it on its pair (A3).
func (b *Block) wantForCall(message *arrival) {
	p := message.pair
	parcel, _ := document.DecodeParcel(message.parcel)
	u := use{failure: b.whyUnwanted(p, parcel.Refs)}
	if u.failure != "" {
		b.editBook(func(k *book) { k.inUse = true })
	} else {
		u.refs = parcel.Refs
		b.setAwaiting(p, message.index, true)
	}
	for _, ref := range u.refs {
		b.editCopy(p.name.To, ref.ID, func(c *copyOf) { c.calls++ })
		u.wants = append(u.wants, b.addWant(p, message.index, ref, parcel.Secret))
	}
	b.setUse(p, message.index, &u)
}

func (b *Block) whyUnwanted(p *pair, refs document.Refs) (code string) {
	service, peer := b.service(p.name.To), p.routes.peer.Name
	if service == nil || !service.admits(p) || !service.isWorker() && !service.handlers.ReadsAttachments {
		return codeNoAttachments
	}
	charged := b.charge(peer)
	for _, ref := range refs {
		if b.copyOf(p.name.To, ref.ID).erasure > 0 {
			return codeErased
		}
		charged.bytes, charged.wants = charged.bytes+ref.Size, charged.wants+1
	}
	if charged.bytes > b.settings.DocumentQuota(peer) || charged.wants > limit.PeerWants {
		return codeOverQuota
	}
	return ""
}

func (b *Block) noteArrived(p *pair, w *want) {
	u, _ := b.use(p, w.index)
	if u.wants = slices.DeleteFunc(u.wants, func(number uint64) bool { return number == w.number }); len(u.wants) == 0 {
		b.setAwaiting(p, w.index, false)
	}
	b.setUse(p, w.index, &u)
}

// giveUpDocuments has a call fail at its turn.
func (b *Block) giveUpDocuments(p *pair, index uint64, code string) {
	u, _ := b.use(p, index)
	b.endUse(p, index, &u)
	b.setUse(p, index, &use{failure: code})
}

// awaiting returns the indices of a pair's calls that lack a document, in order.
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
	if len(u.wants) == 0 {
		return ruling{reason: contract.Failed, result: []byte(u.failure)}, u.failure != ""
	}
	w, _ := b.want(u.wants[0])
	detail := w.ID.String()
	if w.trouble != "" {
		detail += ": " + w.trouble
	}
	return ruling{hold: ferryv1.Hold_HOLD_DOCUMENT, result: []byte(detail)}, true
}

// awaitVote is the hold of a worker's call.
func awaitVote(call *route.Message) ruling {
	if call.Parcel != nil {
		return ruling{hold: ferryv1.Hold_HOLD_WORKER, result: []byte(codeHasAttachments)}
	}
	return ruling{hold: ferryv1.Hold_HOLD_WORKER}
}

// ruleOnAttachedVote is for a vote that accepts its call.
func (b *Block) ruleOnAttachedVote(p *pair, m *remark) ruling {
	switch refusal := b.refuseResult(p, m.result, m.attachments); {
	case refusal.RetryAfter > 0: // The caller's ledger is being asked what it reads.
		return ruling{hold: ferryv1.Hold_HOLD_WORKER}
	case refusal.Code == event.TooLarge:
		return ruling{reason: contract.Failed, result: []byte(codeResultTooLarge)}
	case refusal.Code.Refusal():
		return ruling{reason: contract.Failed, result: []byte(sendError(refusal).Error())}
	}
	return ruling{result: m.result, attachments: m.attachments}
}

// verdictDocuments returns those that a call's first verdict shows, and lets go of them unless the call is pending.
func (b *Block) verdictDocuments(p *pair, index uint64, reason contract.Reason) document.Refs {
	u, _ := b.use(p, index)
	if reason != contract.Pending {
		b.closeUse(p, index)
	}
	if len(u.wants) > 0 {
		return nil
	}
	return u.refs
}

// refsOf returns a handler's attachments with their sizes.
func (h *handlerContext) refsOf(attachments []contract.Attachment) (refs document.Refs, err error) {
	if len(attachments) == 0 {
		return nil, nil
	} else if !h.block.settings.hasDocuments() {
		return nil, errors.New(codeUnsupported)
	}
	if refs, err = document.ParseRefs(attachments, func(a contract.Attachment) string { return a.ID }); err != nil {
		return nil, errors.New(codeInvalidRequest)
	}
	h.inBrokerDo(func() {
		for i := range refs {
			c := h.block.copyOf(h.service, refs[i].ID)
			if refs[i].Size = c.size; c.size == 0 && c.erasure == 0 && c.wants > 0 {
				err = fmt.Errorf("%w: %s", contract.ErrNotReady, codeNoDocument)
			}
		}
	})
	return refs, err
}

// attachTo gives a handler's Send the attachments of its request.
func (h *handlerContext) attachTo(op *txn.Op, request *contract.Request) error {
	if len(request.Legs) == 0 {
		refs, err := h.refsOf(request.Attachments)
		op.Attachments = document.ListsOf(refs)
		return err
	} else if len(request.Attachments) > 0 {
		return errors.New(codeInvalidRequest)
	}
	lists := make([]document.Refs, len(request.Legs))
	for i, leg := range request.Legs {
		var err error
		if lists[i], err = h.refsOf(leg.Attachments); err != nil {
			return err
		}
	}
	op.Attachments = document.ListsOf(lists...)
	return nil
}

func (h *handlerContext) Attach(attachments ...contract.Attachment) error {
	if h.isAside() || !h.queued || h.running != "Execute" {
		return errors.New(codeInvalidRequest)
	}
	refs, err := h.refsOf(append(h.attachments.Attachments(), attachments...))
	if err != nil {
		return err
	}
	var refusal event.Result
	h.inBrokerDo(func() { refusal = h.block.refuseResult(h.stepping, nil, refs) })
	if refusal.Code.Refusal() {
		return sendError(refusal)
	}
	h.attachments = refs
	return nil
}
