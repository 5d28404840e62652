package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// An Execute that sends may take more room than its receipt frees, or take it in other windows. Where such handlers
// call one another, each ends up waiting for a window that only another can empty, however much room they began with.
// So while its own caller may be waiting for room, such a handler's call is saved without a place, and sealed once it
// has one. The peer never gets more than its terms allow (R8).
// See journal/bug-calls-that-call-back-deadlock-after-outage.md.

// waitlist is a route's saved calls that have no place in their windows yet.
type waitlist struct {
	// pairs have such calls, and take turns.
	pairs queue
	listed
	// gain is the greatest of the runs that have sent on this route. One callee may list that many of its windows.
	gain gain

	// tried counts the turns of this block, and placedBytes what they sealed.
	tried, placedBytes uint64
}

// listed counts waitlisted calls.
type listed struct{ calls, bytes uint64 }

// list counts a call on its route's waitlist, and against its callee. The pair's shares have been read.
func (p *pair) list(size uint64) {
	for _, l := range [2]*listed{&p.routes.waitlist.listed, &p.callee.listed} {
		l.calls, l.bytes = l.calls+1, l.bytes+size
	}
}

func (p *pair) unlist(size uint64) {
	for _, l := range [2]*listed{&p.routes.waitlist.listed, &p.callee.listed} {
		l.calls, l.bytes = l.calls-1, l.bytes-size
	}
}

// gain is how many times the calls, and the bytes, of its own call a run of Execute sends, to all peers.
type gain struct{ calls, bytes uint64 }

func (g gain) max(other gain) gain { return gain{max(g.calls, other.calls), max(g.bytes, other.bytes)} }

func (w *waitlist) append(out []byte) []byte {
	return codec.AppendUints(w.pairs.append(out), w.calls, w.bytes, w.gain.calls, w.gain.bytes)
}

func (w *waitlist) read(r *codec.Reader) {
	w.pairs.read(r)
	w.calls, w.bytes, w.gain = r.Uint(), r.Uint(), gain{r.Uint(), r.Uint()}
}

// waitlisted counts a source's calls that have no place. They are its last ones.
func (p *pair) waitlisted() uint64 {
	if !p.source {
		return 0
	}
	return p.outbound - p.received - p.usage.calls
}

// sentWith is what the run will have sent with one more call, and the gain that this shows.
func (h *handlerContext) sentWith(size uint64) (sent usage, shown gain) {
	if !h.queued || h.stepping.source || h.block.settings.versions.Rules < roomRules {
		return sent, shown
	}
	sent = usage{calls: 1, bytes: size}
	for i := range h.sends {
		sent.calls, sent.bytes = sent.calls+1, sent.bytes+uint64(len(h.sends[i].message.Body))
	}
	return sent, gain{sent.calls, min(MaxSends, 1+sent.bytes/max(1, h.callBytes))}
}

// mayWaitlist reports whether the run may save a call for which there is no room. A callee may hold no more of the
// list than is free, so one that is stuck leaves half to the others.
func (h *handlerContext) mayWaitlist(p *pair, size uint64) bool {
	sent, shown := h.sentWith(size)
	r, own := p.routes, p.callee.listed
	w, terms, most := &r.waitlist, &r.peer.Send, r.waitlist.gain.max(shown)
	fits := w.calls+own.calls < 2*most.calls*terms.RouteCalls &&
		w.bytes+own.bytes+2*size <= 2*most.bytes*terms.RouteBytes
	// A silent peer is not waiting for this ledger.
	return sent.calls > 0 && fits && h.stepping.mayHoldUpSource(sent) && !h.block.env.Proposal.DiskLow &&
		!h.block.silent(r)
}

// mayHoldUpSource reports whether a handler at an incoming pair's source could lack room to send so much.
func (p *pair) mayHoldUpSource(more usage) bool {
	known, all := p.routes.knownWindows(), &p.routes.inbound
	// A service is barred from the reserve of its half of the route.
	barredAt := func(limit uint64) uint64 { return limit/2 - limit/reserveParts }
	return p.nearlyFull(more) || all.calls+more.calls >= barredAt(known.routeCalls) ||
		all.bytes+more.bytes+p.routes.peer.Accept.PayloadBytes >= barredAt(known.routeBytes)
}

// addToWaitlist keeps the message of a call that is being saved.
func (b *Block) addToWaitlist(s *send) {
	p := s.pair
	if s.message.Index == p.received+p.usage.calls+1 {
		p.routes.waitlist.pairs.push(p.id)
	}
	b.set(b.keys.numbered(tagWaitlisted, p.id, s.message.Index), s.message.AppendTo(b.value[:0]))
	b.touch(p)
}

// placeWaitlisted gives them the room that receipts have freed, before any handler can take it.
func (b *Block) placeWaitlisted() {
	for _, r := range b.agenda.sealing {
		w := &r.waitlist
		maxTurns, maxBytes := b.intakeOf(r, b.env.Interval)
		for refused := uint64(0); refused < w.pairs.len() && w.tried < maxTurns && w.placedBytes < maxBytes; w.tried++ {
			p := b.pairByID(b.pop(&w.pairs))
			if refused++; b.placeNext(p) {
				refused = 0
			}
			if p.waitlisted() > 0 {
				w.pairs.push(p.id)
			}
			r.dirty = true
		}
	}
}

// placeNext seals the pair's first waitlisted call, if it fits now.
func (b *Block) placeNext(p *pair) bool {
	w, index := &p.routes.waitlist, p.received+p.usage.calls+1
	call := decodeCall(b.storedCall(p, index))
	if b.fullWindow(p, call.size, pressedHandler) != "" {
		return false
	}
	key := b.keys.numbered(tagWaitlisted, p.id, index)
	stored := codec.NewReader(b.store.Get(key))
	b.store.Delete(key)
	message := route.ReadMessage(&stored)
	mustDecode("waitlist", stored.Done())
	w.placedBytes += call.size
	p.unlist(call.size)
	b.takePlace(p, call.size)
	b.emit(&outgoing{pair: p, message: message})
	if call.cancelSent {
		b.emitCancel(p, index)
	}
	return true
}
