package inspect

// mayBeDraining reports whether a pair's old calls may be a backlog that is clearing, as when they expire in bulk after
// an outage. Their age then says nothing of the callee. A stall gives one receipt at a time, and where calls keep
// expiring behind one, about as many keep waiting.
func (v *visit) mayBeDraining(r *Route, open Unanswered) bool {
	key, began := waitKey{UnansweredPair, open.Pair.String()}, open
	if before := v.waits[key]; before != nil && (open.Index <= before.head+1 || !open.hasShrunkSince(before.open)) {
		began = before.open
	}
	w := v.watch(key, began.Index, v.roundTrip(r))
	w.open, w.head = began, open.Index
	return !w.late
}

// hasShrunkSince reports whether under half as many calls have joined as have had their receipts.
func (u Unanswered) hasShrunkSince(before Unanswered) bool {
	ended := u.Index - min(u.Index, before.Index)
	return u.Calls+ended/2 < before.Calls
}
