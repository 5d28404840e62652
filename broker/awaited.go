package broker

import (
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/route"
)

// SharesHistory reports whether a peer's seal acks what this ledger has sent. Its receipts are then for the calls that
// are saved here, and not for others that had their indices before this ledger was put back (R15).
func (v *View) SharesHistory(seal *route.Seal) bool {
	r := v.routesWith(seal.Source)
	switch {
	case r == nil || r.frozen != "" || r.gone() || seal.Ack.Segment > r.head.Segment:
		return false
	case seal.Ack.Segment <= r.acked.Segment:
		return seal.Ack == r.acked
	}
	return seal.Ack == v.segmentRecord(r, seal.Ack.Segment).head
}

// AwaitsReceipt returns the key of a saved call that has had no receipt. A deal does not, since no one leg decides it.
func (v *View) AwaitsReceipt(named *ferryv1.Pair, index uint64) (key string, awaits bool) {
	status, _ := v.LookupIndex(named, index) // A pair that is none has no call.
	return status.GetKey(), status.GetStage() == ferryv1.Stage_STAGE_SAVED && !status.Pending && status.Deal == nil
}
