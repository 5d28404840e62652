package broker

// Owed is what a ledger awaits from a peer.
type Owed struct {
	// Calls counts those whose receipts have not arrived, and one more while an ending is not acked.
	Calls uint64
	// Receipts counts all that have arrived since genesis, and the acked segments up to the last ending.
	Receipts uint64
	// Ack says that the peer has not acked the last segment.
	Ack bool
}

// Owed returns the zero value for a peer that is unknown or frozen, since nothing can come from it.
func (v *View) Owed(peer string) Owed {
	r := v.routesWith(peer)
	if r == nil || r.frozen != "" {
		return Owed{}
	}
	owed := Owed{Calls: r.unanswered(), Receipts: r.settled + r.outbound.outcomes, Ack: r.acked != r.head}
	// Its caller cannot know that an ending is on its way, so only this ledger can tell that one is overdue.
	endedIn := v.longTally(r.id).endedIn
	if owed.Receipts += min(endedIn, r.acked.Segment); endedIn > r.acked.Segment {
		owed.Calls++
	}
	return owed
}
