package broker

// full reports whether the block has used its capacity. The last handler's sends may overrun it, by
// MaxSends steps at most.
func (b *Block) full() bool { return b.stats.Steps >= b.env.Steps || b.produced >= b.env.Bytes }

func (b *Block) makeReady(p *pair) {
	r := p.routes
	if r.ready.len() == 0 {
		b.agenda.ready = append(b.agenda.ready, r)
	}
	r.ready.push(p.id)
	r.dirty = true
}

// step tries the head of a pair's inbox. It reports whether the pair wants another turn in this block.
func (b *Block) step(p *pair) bool {
	var moved bool
	if p.source {
		moved = b.settle(p)
	} else {
		moved = b.decide(p)
	}
	if !moved {
		b.agenda.held.push(p.id)
	}
	return moved && p.done < p.received
}

// retryHeld asks held pairs again, the longest unasked first. They get a quarter of the block at
// most, so that any number of them leaves room for the pairs that can move (R5).
func (b *Block) retryHeld() {
	for turns := min(b.agenda.held.len(), uint64(b.env.Steps+3)/4); turns > 0 && !b.full(); turns-- {
		if p := b.pairByID(b.pop(&b.agenda.held)); b.step(p) {
			b.makeReady(p)
		}
	}
}

// workReady gives each route a step in turn, and within a route each pair (R9). The turn order
// carries over to the next block.
func (b *Block) workReady() {
	// A try that ends in a hold takes no step, so tries have a bound of their own.
	tries := 2 * b.env.Steps
	for len(b.agenda.ready) > 0 {
		round := b.agenda.ready
		again := round[:0]
		for i, r := range round {
			if tries--; tries < 0 || b.full() {
				b.agenda.ready = append(append([]*peerRoutes(nil), round[i:]...), again...)
				return
			}
			r.dirty = true
			if p := b.pairByID(b.pop(&r.ready)); b.step(p) {
				r.ready.push(p.id)
			}
			if r.ready.len() > 0 {
				again = append(again, r)
			}
		}
		b.agenda.ready = again
	}
}
