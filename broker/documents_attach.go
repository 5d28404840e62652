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

// This is the sender's side: what a service may attach to a call, a vote or a result (A2).

// isOnItsWay reports whether a gateway may have missed a document only because it had yet to arrive.
func (b *Block) isOnItsWay(c *copyOf) bool {
	return b.settings.guardsDocuments() && c.erasure == 0 &&
		(c.size == 0 && c.wants > 0 || c.arrivedMs > 0 && b.nowMs-c.arrivedMs < limit.Vouching.Milliseconds())
}

// parcelBytes is what some documents add to their message.
func parcelBytes(refs document.Refs) uint64 {
	return route.ParcelBytes((&document.Parcel{Refs: refs}).Encode())
}

// refuseAttaching returns the refusal of a service's documents for a peer, if there is one. A size of zero is a
// gateway's word that the store lacks the document.
func (b *Block) refuseAttaching(service string, r *peerRoutes, refs document.Refs) (refusal event.Result) {
	for _, ref := range refs {
		switch c := b.copyOf(service, ref.ID); {
		case c.erasure > 0:
			return refuse(event.Erased, "document %s is erased: upload it again", ref.ID)
		case ref.Size > 0:
		case b.isOnItsWay(&c):
			return b.refuseAsFull(fmt.Sprintf("document %s is on its way", ref.ID))
		default:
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

// sentKeys name the counts of the documents whose calls have no receipt: that of a pair's route, and of its callee.
func sentKeys(p *pair) [2][]byte {
	ofRoute := documentKey(sentRecord, codec.AppendBytes(nil, p.routes.peer.Name))
	return [2][]byte{ofRoute, append(slices.Clone(ofRoute), p.name.To...)}
}

func (s *state) sent(key []byte) uint64 { return new(codec.NewReader(s.reader.Get(key))).Uint() }

func (b *Block) countSent(p *pair, by int) {
	for _, key := range sentKeys(p) {
		if count := b.sent(key) + uint64(by); count > 0 {
			b.store.Set(key, codec.AppendUints(nil, count))
		} else {
			b.store.Delete(key)
		}
	}
}

// refuseBurst keeps apps within what a peer fetches at once (A3). A slow callee leaves a quarter to the others. A
// handler's call is not held back, since its own outcome may be what the others wait for.
func (h *handlerContext) refuseBurst(p *pair, refs document.Refs) (refusal event.Result) {
	if len(refs) == 0 || h.queued || !h.block.settings.guardsDocuments() {
		return refusal
	}
	most := [2]uint64{limit.PeerWants, limit.PeerWants * 3 / 4}
	whose := [2]string{p.routes.peer.Name, p.routes.peer.Name + "/" + p.name.To}
	for i, key := range sentKeys(p) {
		if h.block.sent(key)+uint64(len(refs)) > most[i] {
			return h.block.refuseAsFull(fmt.Sprintf("unanswered calls to %s are at their limit of %d documents",
				whose[i], most[i]))
		}
	}
	return refusal
}

// lendForCall completes the message of a call that is being saved.
func (b *Block) lendForCall(s *send) {
	parcel := b.lend(s.pair, s.message.Index, s.attachments)
	s.message.Parcel = parcel.Encode()
	u := use{refs: parcel.Refs, secret: parcel.Secret, counted: b.settings.guardsDocuments()}
	if b.setUse(s.pair, s.message.Index, &u); u.counted {
		b.countSent(s.pair, len(u.refs))
	}
}

// noteAnswered follows the receipt of a call that has documents.
func (b *Block) noteAnswered(p *pair, index uint64) {
	if u, _ := b.use(p, index); u.counted {
		u.counted = false
		b.setUse(p, index, &u)
		b.countSent(p, -len(u.refs))
	}
}

// lendForResult returns the parcel of a receipt or an ending.
func (b *Block) lendForResult(p *pair, index uint64, refs document.Refs) []byte {
	if refs == nil {
		return nil
	}
	parcel := b.lend(p, index, refs)
	return parcel.Encode()
}

// sameAttachments compares two votes'. One of them may have been cast before a document had arrived.
func (b *Block) sameAttachments(first, second document.Refs) bool {
	return slices.EqualFunc(first, second, func(a, c document.Ref) bool {
		return a == c || a.ID == c.ID && b.settings.guardsDocuments()
	})
}

// votesAhead reports whether a vote has documents that the store lacks, and all of those are on their way.
func (b *Block) votesAhead(service string, refs document.Refs) (ahead bool) {
	for _, ref := range refs {
		if ref.Size == 0 {
			if ahead = b.isOnItsWay(new(b.copyOf(service, ref.ID))); !ahead {
				break
			}
		}
	}
	return ahead
}

// ruleOnAttachedVote is for a vote that accepts its call.
func (b *Block) ruleOnAttachedVote(p *pair, m *remark) ruling {
	if m.ahead || b.votesAhead(p.name.To, m.attachments) {
		for i, ref := range m.attachments {
			switch c := b.copyOf(p.name.To, ref.ID); {
			case ref.Size > 0:
			case c.size == 0 && b.isOnItsWay(&c):
				return awaitDocument(ref.ID, "")
			default:
				m.attachments[i].Size = c.size
			}
		}
	}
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

// unshown returns the documents of the result that a Callback is run for, which its callee has only named so far. The
// service's own copy must not stand in for one, or an ID would be enough to have that passed on.
func (h *handlerContext) unshown() document.Refs {
	if h.isAside() || !h.queued || h.running != "Callback" || !h.block.settings.guardsDocuments() {
		return nil
	}
	u, _ := h.block.use(cmp.Or(h.stepping.early, h.stepping), h.index)
	if !u.guarded {
		return nil
	}
	// A callee that has executed the call has fetched the call's own.
	had := slices.Concat(u.shown, u.refs)
	return slices.DeleteFunc(u.ofResult, func(ref document.Ref) bool { return had.Has(ref.ID) })
}

// refsOf returns a handler's attachments with their sizes.
func (h *handlerContext) refsOf(attachments []contract.Attachment) (refs document.Refs, err error) {
	if len(attachments) == 0 {
		return nil, nil
	}
	if refs, err = document.ParseRefs(attachments, func(a contract.Attachment) string { return a.ID }); err != nil {
		return nil, errors.New(codeInvalidRequest)
	}
	h.inBrokerDo(func() {
		unshown := h.unshown()
		for i := range refs {
			c := h.block.copyOf(h.service, refs[i].ID)
			switch refs[i].Size = c.size; {
			case c.erasure > 0:
			case unshown.Has(c.id) && (c.wants == 0 || h.stepping.routes.gone()): // It will never be shown.
				err = contract.ErrNoDocument
			case unshown.Has(c.id) || c.size == 0 && c.wants > 0:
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

// wouldDropAttachments reports whether a run has attached documents to a call that it defers, which has no result yet.
func (h *handlerContext) wouldDropAttachments() bool {
	return h.defers && h.attachments != nil && h.block.settings.guardsDocuments()
}
