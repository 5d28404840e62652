package host

import (
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/txn"
)

// withinRoom wraps the argument of one Fill, so that a peer which ignores its offer of room keeps its own calls (R28).
// The proposer must do that, since a delivery that the broker put off would be stored with each block that tried it.
func (h *Host) withinRoom(take func(*txn.Tx) Fate) func(*txn.Tx) Fate {
	blockBytes := h.limitsAfter(h.chain.latest.Load()).BlockBytes
	return func(tx *txn.Tx) Fate {
		overstocked := false
		if tx.Delivery != nil {
			// A node with no state has no inboxes.
			_ = h.readStored(func(view *broker.View) {
				overstocked = view.IsOverstocked(tx.Delivery.Seal.Source, blockBytes)
			})
		}
		if overstocked && tx.Delivery.HasCalls() {
			return NoRoom
		}
		return take(tx)
	}
}
