package broker

// One peer's calls may be on thousands of pairs, and the answers to the other's on one. So wherever pairs take turns,
// answers have a queue of their own, and every other turn (R9).

// sides decides whose turn it is. A block's height says which side begins.
type sides struct{ taken uint64 }

func (s *sides) answersNext(height, calls, answers uint64) bool {
	s.taken++
	return calls == 0 || answers > 0 && (height+s.taken)%2 == 0
}

// readyPairs have calls to decide, or outcomes to apply.
type readyPairs struct {
	calls, answers turns
	sides
}

func (q *readyPairs) len() uint64 { return q.calls.len() + q.answers.len() }

func (b *Block) pushReady(p *pair) {
	if q := &p.routes.ready; p.source {
		q.answers.push(p)
	} else {
		q.calls.push(p)
	}
}

func (b *Block) nextReady(q *readyPairs) *pair {
	if q.answersNext(b.env.Height, q.calls.len(), q.answers.len()) {
		return b.nextTurn(&q.answers)
	}
	return b.nextTurn(&q.calls)
}

// unsealedPairs have calls and cancels in their outboxes, or receipts.
type unsealedPairs struct {
	calls, answers queue
	// parked have calls for which the peer has no room.
	parked queue
	sides
}

func (q *unsealedPairs) len() uint64 { return q.calls.len() + q.answers.len() + q.parked.len() }

func (b *Block) pushUnsealed(p *pair) {
	if q := &p.routes.unsealed; !p.source {
		q.answers.push(p.id)
	} else {
		q.calls.push(p.id)
	}
}

// nextUnsealed returns nil if no pair may seal a message after a draft with so much load.
func (b *Block) nextUnsealed(r *peerRoutes, drafted uint64) *pair {
	q, calls := &r.unsealed, r.sealableCalls(drafted)
	switch {
	case calls+q.answers.len() == 0:
		return nil
	case q.answersNext(b.env.Height, calls, q.answers.len()):
		return b.pairByID(b.pop(&q.answers))
	}
	return b.pairByID(b.pop(&q.calls))
}

// sealableCalls counts the pairs whose calls wait only for their turn, and not for an ack.
func (r *peerRoutes) sealableCalls(drafted uint64) uint64 {
	if !r.flight.hasRoom(drafted) {
		return 0
	}
	return r.unsealed.calls.len()
}
