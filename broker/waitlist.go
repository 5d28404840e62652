package broker

import (
	"slices"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// Handlers that waited for room could each wait for a window that only another can empty, however much room they began
// with. So a handler's call that does not fit is saved without a place, and sealed once it has one. The peer never gets
// more than its terms allow (R8). Past a quota the handler waits, unless that cannot help.
// See journal/handlers-quota.md.
const (
	// One service may list so many of its route's windows for one callee, or as many as the route's gain, and twice
	// that for all.
	listedWindows = 2
	// A callee's list stands still once none of its calls has got a place for so many blocks and round trips.
	standstillTrips = 3
)

// waitlist is a route's saved calls that have no place in their windows yet.
type waitlist struct {
	// pairs have such calls, and take turns.
	pairs queue
	listed
	// gain is the greatest of the runs that have sent on this route.
	gain gain

	// tried counts the turns of this block, and placedBytes what they sealed.
	tried, placedBytes uint64
	// woken says that the route is on this block's agenda, and unfinished that its turns ran out before its room did.
	woken, unfinished bool
}

// listed counts waitlisted calls.
type listed struct{ calls, bytes uint64 }

// list counts a call on its route's waitlist, and against its two services. The pair's shares have been read.
func (p *pair) list(size uint64) {
	for _, l := range [3]*listed{&p.routes.waitlist.listed, &p.callee.listed, &p.caller.listed} {
		l.calls, l.bytes = l.calls+1, l.bytes+size
	}
}

// unlist allows for the calls of rules 4, which were not counted against their callers.
func (p *pair) unlist(size uint64) {
	for _, l := range [3]*listed{&p.routes.waitlist.listed, &p.callee.listed, &p.caller.listed} {
		l.calls, l.bytes = l.calls-min(l.calls, 1), l.bytes-min(l.bytes, size)
	}
}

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

// mayWaitlist reports whether the run may save a call for which there is no room.
func (h *handlerContext) mayWaitlist(p *pair, size uint64) bool {
	return h.queued && !h.block.env.Proposal.DiskLow && p.withinQuota(size, h.gainWith(size))
}

// withinQuota reports whether the pair's list takes one more call. A callee may hold no more of its caller's quota than
// is free, so one that is stuck leaves half to the others.
func (p *pair) withinQuota(size uint64, shown gain) bool {
	terms, caller, callee := &p.routes.peer.Send, p.caller.listed, p.callee.listed
	windows := p.routes.waitlist.gain.max(shown).max(gain{listedWindows, listedWindows})
	return caller.calls+callee.calls < 2*windows.calls*terms.RouteCalls &&
		caller.bytes+callee.bytes+2*size <= 2*windows.bytes*terms.RouteBytes
}

// waitsForList reports whether a call lacks room because of waitlisted ones. Pending calls may fill a long window
// alone, and those wait for no handler here.
func (b *Block) waitsForList(t *target) bool {
	if !t.refusedAsLong {
		return true
	}
	b.readShares(t.pair)
	return t.pair.callee.movedMs > 0
}

// mustNotWait reports whether a run that found no room on a pair could be what its callee is waiting for. Only an
// Execute holds a peer's places. A callee that gets on is not waiting, and nor is a silent peer or the ledger's disk.
func (h *handlerContext) mustNotWait(p *pair) bool {
	b, r := h.block, p.routes
	patienceMs := standstillTrips * (int64(r.flight.tripMs) + max(b.env.Interval.Milliseconds(), graceMs))
	return h.queued && !h.isAside() && !h.stepping.source && !b.env.Proposal.DiskLow &&
		p.callee != nil && b.nowMs-p.callee.movedMs > min(patienceMs, silence.Milliseconds()/2) && !b.silent(r)
}

// noteMove follows a callee's first listed call, and each that gets its place.
func (b *Block) noteMove(callee *share) {
	if callee.movedMs = 0; callee.listed.calls > 0 {
		callee.movedMs = b.nowMs
	}
}

// wakeWaitlist follows whatever may have made room on a route. A list needs no blocks in between.
func (b *Block) wakeWaitlist(r *peerRoutes) {
	if w := &r.waitlist; w.calls > 0 && !w.woken {
		if w.woken = true; !slices.Contains(b.agenda.sealing, r) {
			b.agenda.sealing = append(b.agenda.sealing, r)
		}
	}
}

// waitlistIsDue reports whether the next block must try the route's list, whatever it takes in.
func (r *peerRoutes) waitlistIsDue() bool {
	return r.waitlist.calls > 0 && r.waitlist.unfinished
}

// addToWaitlist keeps the message of a call that is being saved.
func (b *Block) addToWaitlist(s *send) {
	p := s.pair
	if s.message.Index == p.received+p.usage.calls+1 {
		p.routes.waitlist.pairs.push(p.id)
	}
	if p.callee.movedMs == 0 {
		b.noteMove(p.callee)
	}
	if p.routes.gone() {
		p.routes.waitlist.unfinished = true // The next block recalls it.
	}
	b.set(b.keys.numbered(tagWaitlisted, p.id, s.message.Index), s.message.AppendTo(b.value[:0]))
	b.touch(p)
}

// placeWaitlisted gives them the room that receipts have freed, before any handler can take it.
func (b *Block) placeWaitlisted() {
	lists := b.drainOf(slices.Values(b.agenda.sealing), (*peerRoutes).hasWaitlist)
	for _, r := range b.agenda.sealing {
		w := &r.waitlist
		maxTurns, maxBytes := b.intakeOf(r, b.env.Interval)
		maxBytes = min(maxBytes, lists.part())
		var refused uint64
		for ; refused < w.pairs.len() && w.tried < maxTurns && w.placedBytes < maxBytes; w.tried++ {
			p := b.pairByID(b.pop(&w.pairs))
			if refused++; b.placeNext(p) {
				refused = 0
			}
			if p.waitlisted() > 0 {
				w.pairs.push(p.id)
			}
			r.dirty = true
		}
		w.unfinished = refused < w.pairs.len()
	}
}

// placeNext seals the pair's first waitlisted call, if it fits now.
func (b *Block) placeNext(p *pair) bool {
	if p.routes.gone() {
		return b.recall(p)
	}
	w, index := &p.routes.waitlist, p.received+p.usage.calls+1
	call, withheld := decodeCall(b.storedCall(p, index)), p.withheld == p.waitlisted()
	if b.fullWindow(p, call.size, aHandler) != "" || withheld && p.routes.withholds() {
		return false
	}
	if withheld {
		p.withheld--
	}
	key := b.keys.numbered(tagWaitlisted, p.id, index)
	stored := codec.NewReader(b.store.Get(key))
	b.store.Delete(key)
	message := route.ReadMessage(&stored)
	mustDecode("waitlist", stored.Done())
	w.placedBytes += call.size
	p.unlist(call.size)
	b.noteMove(p.callee)
	b.takePlace(p, call.size)
	b.emit(&outgoing{pair: p, message: message})
	if call.cancelSent {
		b.emitCancel(p, index)
	}
	return true
}
