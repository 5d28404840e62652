package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/registry"
)

// Under rules 4 a handler's call that does not fit makes the handler wait. It is waitlisted only while the Execute's
// own caller may be waiting for room, up to a bound that follows how much handlers send. That caller may send by lower
// terms than this ledger accepts, so its windows count as those before their first raise, or the most it has had open.

func (b *Block) handlersWait() bool { return b.settings.versions.Rules < waitlistRules }

// windowSizes are the most that a ledger has open towards a peer.
type windowSizes struct{ PairCalls, PairBytes, RouteCalls, RouteBytes uint64 }

func (w windowSizes) append(out []byte) []byte {
	return codec.AppendUints(out, w.PairCalls, w.PairBytes, w.RouteCalls, w.RouteBytes)
}

func readWindowSizes(r *codec.Reader) windowSizes {
	return windowSizes{r.Uint(), r.Uint(), r.Uint(), r.Uint()}
}

func windowsOf(terms *registry.Terms) windowSizes {
	return windowSizes{
		PairCalls: terms.PairCalls, PairBytes: terms.PairBytes,
		RouteCalls: terms.RouteCalls, RouteBytes: terms.RouteBytes,
	}
}

// noteOpen takes what the peer has open on a pair.
func (r *peerRoutes) noteOpen(pair usage) {
	if w := &r.known; *w != (windowSizes{}) {
		w.PairCalls, w.PairBytes = max(w.PairCalls, pair.calls), max(w.PairBytes, pair.bytes)
		w.RouteCalls, w.RouteBytes = max(w.RouteCalls, r.inbound.calls), max(w.RouteBytes, r.inbound.bytes)
	}
}

func (r *peerRoutes) knownWindows() windowSizes {
	if r.known == (windowSizes{}) {
		return windowsOf(&r.peer.Accept)
	}
	return r.known
}

// noteOldRaise comes before a peer gets new terms.
func (b *Block) noteOldRaise(r *peerRoutes, next *registry.Peer) {
	if b.handlersWait() && windowsOf(&next.Accept) != windowsOf(&r.peer.Accept) {
		r.known, r.dirty = r.knownWindows(), true
	}
}

// nearlyFull reports whether the pair is an incoming one, on which its source may be waiting for room to
// send so much more than one call.
func (p *pair) nearlyFull(more usage) bool {
	if p.source {
		return false
	}
	known, use := p.routes.knownWindows(), p.window()
	return use.calls+more.calls >= known.PairCalls-2*known.PairCalls/handlerParts ||
		use.bytes+more.bytes+p.routes.peer.Accept.PayloadBytes > known.PairBytes-known.PairBytes/handlerParts
}

// mayWaitlistByGain lets a callee hold no more of the list than is free.
func (h *handlerContext) mayWaitlistByGain(p *pair, size uint64) bool {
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
	return p.nearlyFull(more) || all.calls+more.calls >= barredAt(known.RouteCalls) ||
		all.bytes+more.bytes+p.routes.peer.Accept.PayloadBytes >= barredAt(known.RouteBytes)
}
