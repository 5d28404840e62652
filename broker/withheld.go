package broker

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/registry"
)

// A call that a handler has insisted on is withheld if its peer is suspended or frozen, or if it finds no long place.
// So is each later call of its pair, until those have left. A withheld call is on the waitlist, and holds no place of
// any kind, so none waits for a place that a call behind it has.

// mayRelease reports whether the first of a pair's withheld calls may be sealed, if it fits the windows of all calls.
func (b *Block) mayRelease(p *pair, call *callRecord) bool {
	if p.routes.peer.Suspended || p.routes.frozen != "" {
		return false
	}
	return !call.long || b.lacksLongPlace(p, call.keptBytes(), [2]usage{}, p.longLimits(), aHandler) == ""
}

// recall rolls back the first of a pair's withheld calls to a peer that is gone, once the settlement has ended all
// before it. It was never sent, and may have been saved after the settlement was signed (R29).
func (b *Block) recall(p *pair) bool {
	if p.received+p.withheld < p.outbound {
		return false
	}
	p.withheld--
	b.agree(p, p.received+1, &registry.Agreed{Reason: contract.Cancelled})
	return true
}
