package broker

import (
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// countedBytes is how much of a message's body a ledger with these features holds against its payload_bytes. Both ends
// ask this, so a source never sends what its peer would freeze it for (R26).
func countedBytes(body []byte, leg bool, reads route.Features) uint64 {
	if leg && reads.Has(route.ReadsFullLegs) {
		if decoded, err := route.DecodeLegBody(body, reads); err == nil {
			return uint64(len(decoded.Payload))
		}
	}
	return uint64(len(body))
}

// refuseSize returns the refusal of a call that is too large for the peer, if it is.
func (r *peerRoutes) refuseSize(op *txn.Op, reads route.Features) event.Result {
	terms := &r.peer.Send
	parcel := parcelBytes(op.Attachments.At(0))
	size, most := countedBytes(op.Body, op.Deal, reads)+parcel, terms.PayloadBytes
	if size <= most {
		// Any terms have room there for a whole payload, but the tightest have none for a manifest beside it.
		size, most = uint64(len(op.Body))+parcel, min(terms.PairBytes, terms.SegmentBytes-route.MaxMessageOverhead)
	}
	if size <= most {
		return event.Result{}
	}
	return refuse(event.TooLarge, "the payload is %d bytes, and %s takes %d at most", size, r.peer.Name, most)
}

// mayRead is the most that a peer reads, of this ledger's own features. One that has named none yet may read them all,
// and refuseLong has its callers try again.
func (b *Block) mayRead(r *peerRoutes) route.Features {
	if r.told.reads == 0 {
		return b.settings.features()
	}
	return r.told.reads & b.settings.features()
}
