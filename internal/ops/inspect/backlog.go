package inspect

// mayBeDraining reports whether a pair's old calls may be a backlog that is clearing, as when they expire in bulk after
// an outage. Their age then says nothing of the callee. A stall gives one receipt at a time, and where calls keep
// expiring behind one, about as many keep waiting.
func (v *visit) mayBeDraining(r *Route, open Unanswered) bool {
	key, began, progress := waitKey{UnansweredPair, open.Pair.String()}, open, open.Index
	if before := v.waits[key]; before != nil && !open.hasDrainedSince(before.open) {
		began, progress = before.open, before.progress
	}
	w := v.watch(key, progress, v.roundTrip(r))
	if w.open = began; w.late {
		w.open = open // Single receipts must not add up to a recovery.
	}
	return !w.late
}

// hasDrainedSince reports whether several calls have had their receipts, and under half as many have joined.
func (u Unanswered) hasDrainedSince(before Unanswered) bool {
	ended := u.Index - min(u.Index, before.Index)
	return ended > 1 && u.Calls+ended/2 < before.Calls
}
