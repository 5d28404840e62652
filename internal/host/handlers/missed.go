package handlers

import (
	"slices"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/skip"
)

// LearnOrders takes the Env.Orders of a decided block, and records those against this node's suspects. The node may
// have been down when they were given, and no block skips a call that its app has given up (R23).
func (h *Watcher) LearnOrders(carried []byte, height uint64) {
	current, _ := h.latest()
	if len(carried) == 0 || current == nil {
		return
	}
	h.mu.Lock()
	copies := map[skip.Call][]skip.Order{}
	for _, order := range skip.Decode(carried) {
		if names(h.suspects, order.Call) && order.Reaches(height+1) && !order.VoidIn(current) {
			copies[order.Call] = append(copies[order.Call], order)
		}
	}
	h.mu.Unlock()
	for _, given := range copies {
		last := given[len(given)-1]
		signers, enough := last.Approvers(h.orders.target, current, given)
		if !enough {
			continue
		}
		for _, signer := range signers {
			at := slices.IndexFunc(given, func(order skip.Order) bool {
				return order.Height == last.Height && order.SignedBy(h.orders.target, signer.Key)
			})
			if err := h.AddOrder(given[at], signer.Key, height); err != nil {
				h.logger.Warn("cannot record a missed order", "handler", last.String(), "error", err)
			}
		}
		h.acquitOrdered(height + 1)
	}
}

// forgetAfterAbsence takes the height of a block that the node has run. If it has run none for so long that an order
// may have come and gone, it forgets the suspects that are apps' calls, since nothing in the state tells of those.
// One that is sent again and hangs costs only this node 10 s, if the others still suspect it.
func (h *Watcher) forgetAfterAbsence(height uint64) {
	if before := h.lastRun.Swap(height); before > 0 && height > before+skip.Reach/2 {
		h.Acquit(func(suspect broker.Suspect) bool { return suspect.ByKey() })
	}
}
