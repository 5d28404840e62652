package broker

import "slices"

// full reports whether the block has used its capacity. The last handler's sends may overrun it, by
// MaxSends steps at most.
func (b *Block) full() bool { return b.stats.Steps >= b.env.Steps || b.produced >= b.env.Bytes }

func (b *Block) makeReady(p *pair) {
	r := p.routes
	if r.ready.len() == 0 {
		b.agenda.ready = append(b.agenda.ready, r)
	}
	b.pushReady(p)
	r.dirty = true
}

// step tries the head of a pair's inbox. It reports whether the pair wants another turn in this block.
func (b *Block) step(p *pair) bool {
	var moved bool
	b.handler.stepping, b.turnOf = p, p.routes
	if p.source {
		moved = b.settle(p)
	} else {
		moved = b.decide(p)
	}
	if b.turnOf = nil; !moved {
		b.retries.stuck = append(b.retries.stuck, p)
	}
	return moved && p.done < p.received
}

// workReady takes a step for each of a route's pairs in turn (R9). The pairs of a service that has spent its
// allowance wait for the next block, and those that had no turn in this one go first.
func (b *Block) workReady(turnBytes int) {
	var putOff []*pair
	foresee := b.foresight()
	// A try that ends in a hold takes no step, so tries have a bound of their own.
	b.agenda.ready = b.inTurn(b.agenda.ready, 2*b.env.Steps, turnBytes, func(r *peerRoutes) bool {
		foresee(r)
		p, before := b.nextReady(&r.ready), b.markFill()
		for r.ready.len() > 0 && b.agenda.pairsOver.sitsOut(p) {
			b.pushReady(p)
			p = b.nextReady(&r.ready)
		}
		if allowance := b.allowanceOfPair(p); allowance == Spent || allowance == Limited && b.retries.lead {
			putOff = append(putOff, p)
		} else if b.step(p) {
			// A pair that is alone on its route took nothing from another.
			if r.ready.len() > 0 {
				b.agenda.pairsOver.add(p, b.overdrawn(before, turnBytes))
			}
			b.pushReady(p)
		}
		return r.ready.len() > 0
	})
	b.backlogs.putOff = b.servedLast(putOff)
	for _, p := range b.backlogs.putOff {
		b.makeReady(p)
	}
}

// Work does some of the queued work that End would, until it has taken so many steps in all or the block's
// handlers have produced so many bytes. Validators that run one block must call it at the same places.
func (b *Block) Work(steps, bytes int) {
	b.placeWaitlisted()
	whole, before := b.env, b.stats.Steps
	b.env.Steps, b.env.Bytes = min(whole.Steps, before+steps-b.worked), min(whole.Bytes, bytes)
	b.retryVoted(&whole)
	b.keepAppointments(b.appointmentsLead())
	b.workReady(whole.turnBytes())
	b.holdStuck()
	b.env, b.worked = whole, b.worked+b.stats.Steps-before
	b.prepareEnd()
}

// inTurn goes round the routes for as long as they want turns and the block has them. It returns
// those that want more, in the order in which the next block should go on.
func (b *Block) inTurn(round []*peerRoutes, turns, turnBytes int, take func(*peerRoutes) (more bool)) []*peerRoutes {
	for len(round) > 0 {
		again := round[:0]
		for i, r := range round {
			if turns <= 0 || b.full() {
				return slices.Concat(round[i:], again)
			}
			if b.agenda.routesOver.sitsOut(r) {
				again = append(again, r)
				continue
			}
			turns--
			r.dirty = true
			before := b.markFill()
			if take(r) {
				again = append(again, r)
			}
			b.agenda.routesOver.add(r, b.overdrawn(before, turnBytes))
		}
		round = again
	}
	return nil
}
