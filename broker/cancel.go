package broker

import (
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/route"
)

// A pair's outbox may wait for the very receipt that a cancel would bring. So a cancel waits among the answers, in an
// outbox of the route's own. Only its own call holds it back, since the peer freezes a source that cancels first (R4).

// cancelsPair owns that outbox, in which the releases of documents wait too.
var cancelsPair = route.Pair{Lane: 2}

// outboxOfCancel returns the pair in whose outbox a cancel is to wait, or nil if it is to be sealed with its call.
func (b *Block) outboxOfCancel(p *pair, index uint64) *pair {
	if index > p.received && p.outbox.len() > 0 {
		switch first := decodeOutgoing(b.peek(&p.outbox)).message; {
		case first.Kind != route.Call: // A cancel from rules 5 does not show which calls are sealed.
			return p
		case index >= first.Index:
			m := b.remark(p, index)
			m.doom = contract.Cancelled
			b.setRemark(p, index, m)
			return nil
		}
	}
	return b.pair(p.routes, false, cancelsPair)
}

// sealCancelOf follows the sealing of a message from an outbox.
func (b *Block) sealCancelOf(o *outgoing) {
	if o.message.Kind == route.Call && b.remark(o.pair, o.message.Index).doom == contract.Cancelled {
		b.emitCancel(o.pair, o.message.Index)
	}
}
