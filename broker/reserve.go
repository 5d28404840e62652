package broker

import (
	"fmt"
	"time"

	"tidewater.example/ferry/contract"
)

// Callees share two of a call's windows: the caller's half of the route, and the route. The last part of
// each is a reserve for those that answer, so that stuck ones cannot fill it, however many they are (R8).
// See journal/block-space.md.
const (
	reserveParts = 8
	// One callee may use the reserve while it holds at most this part of the reserve's size.
	mostReserveParts = 4
	// One that has shown nothing may hold this part, or one call.
	leastReserveParts = 1024
	// One that answers may hold this many times what it held then.
	creditGrowth = 4
	// Those that have shown nothing leave this part to those that have.
	provenReserveParts = 4
	// A peer that has said nothing for this long is silent.
	silence = 30 * time.Second
)

// credit is what a callee has shown that it can answer, since its windows became crowded.
type credit struct{ calls, bytes uint64 }

// crowded reports whether a window is within twice its reserve of a limit.
func (u *usage) crowded(maxCalls, maxBytes uint64) bool {
	return u.calls+u.outcomes > maxCalls-2*maxCalls/reserveParts ||
		u.bytes+u.resultBytes > maxBytes-2*maxBytes/reserveParts
}

// noteReceipt sets the credit of a pair's callee. It comes before the receipt frees its call's slots.
func (b *Block) noteReceipt(p *pair, reason contract.Reason) {
	terms, callee := &p.routes.peer.Send, p.callee
	switch {
	case reason == contract.Expired || reason == contract.Stalled,
		!p.caller.crowded(terms.RouteCalls/2, terms.RouteBytes/2) &&
			!p.routes.outbound.crowded(terms.RouteCalls, terms.RouteBytes):
		callee.credit = credit{}
	case reason == contract.Executed || reason == contract.Refused || reason == contract.Pending:
		callee.credit = credit{
			max(callee.credit.calls, creditGrowth*callee.calls), max(callee.credit.bytes, creditGrowth*callee.bytes),
		}
	}
}

// barredFromReserve takes a shared window's use with a new call of some size, and its limits. It explains why
// the call may not have the window's reserve, or returns "".
func (b *Block) barredFromReserve(p *pair, size uint64, use, limit usage) string {
	callee := p.callee
	barred := func(use, limit, size, held, credit uint64) bool {
		switch reserve := limit / reserveParts; {
		case use <= limit-reserve:
			return false
		case callee.credit.calls == 0 && use-size >= limit-reserve/provenReserveParts:
			return true
		default:
			return callee.calls > 0 && held+size > max(min(credit, reserve/mostReserveParts), reserve/leastReserveParts)
		}
	}
	unit := "calls"
	if !barred(use.calls, limit.calls, 1, callee.calls, callee.credit.calls) {
		unit = "bytes"
		if !barred(use.bytes, limit.bytes, size, callee.bytes, callee.credit.bytes) {
			return ""
		}
	}
	return fmt.Sprintf("is near its limit of unsettled %s, and %s has its share of the rest", unit, p.name.To)
}

// barredByOutcomes is the same for an app whose callee answers, but whose answers would keep their places because its
// callbacks are stuck. Such a pair leaves the reserve to the others, and such a caller leaves it to other callers.
func (b *Block) barredByOutcomes(p *pair, window *usage, use, limit usage) string {
	reserve := usage{calls: limit.calls / reserveParts, bytes: limit.bytes / reserveParts}
	inReserve := use.calls > limit.calls-reserve.calls || use.bytes > limit.bytes-reserve.bytes
	if window == &p.usage || !inReserve {
		return ""
	}
	callerIsStuck := p.caller.outcomes > reserve.calls/mostReserveParts ||
		p.caller.resultBytes > reserve.bytes/mostReserveParts
	if p.held() || window != &p.caller.usage && callerIsStuck {
		return fmt.Sprintf("is near its limit, and outcomes of %s are waiting for their handler", p.name.From)
	}
	return ""
}

// silent reports whether calls have long waited for the peer to say anything. A peer whose window is
// crowded acks at once (R13), so one that is only stuck is never silent.
func (b *Block) silent(r *peerRoutes) bool {
	since := b.nowMs - silence.Milliseconds()
	return r.sealedCalls > r.ackedCalls && r.receivedMs < since && b.segmentRecord(r, r.acked.Segment+1).cutMs < since
}
