package txn

import "tidewater.example/ferry/contract"

// Callees yields the destination of a valid Send, or that of each leg if it is a deal. Other operations have none.
func (op *Op) Callees(yield func(contract.Address) bool) {
	if op.Kind != Send {
		return
	}
	if !op.Deal {
		yield(op.Peer)
		return
	}
	legs, _ := DecodeLegs(op.Body)
	for _, leg := range legs {
		if !yield(leg.To) {
			return
		}
	}
}
