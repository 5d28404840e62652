package mempool

import (
	"cmp"
	"slices"

	"tidewater.example/ferry/internal/wire/txn"
)

// Fate is what a block makes of a transaction that it is offered.
type Fate uint8

const (
	// Taken transactions stay in the pool until a state shows that they ran, since the block may be lost.
	Taken Fate = iota
	// NoRoom keeps the transaction, and the rest of its queue, for a later block.
	NoRoom
	// Failed is for a transaction that is to be dropped. The rest of its queue is not offered.
	Failed
)

// A Plan is the pool's transactions at one instant. It stays valid while the pool changes.
type Plan struct {
	config              Config
	deliveries, batches []turn
	lanes, queues       int
	batchBytes          int
	afterCrowded        bool
	// room is as in Within, and waiting the load of all queues.
	room    int
	waiting load
}

type turn struct {
	entry
	// place is that in its queue, which has waited for so many blocks.
	queue, place, waited int
	// rank is what its queue will have had of the block once this is taken.
	rank int
	// These are its queue's tally with it, if the room has to be shared.
	heaviest, finishing int
}

// Plan prepares a block.
func (p *Pool) Plan() *Plan {
	plan := &Plan{
		config: p.config, lanes: len(p.lanes), queues: len(p.lanes) + 1 + len(p.signers), afterCrowded: p.crowded,
	}
	for i, q := range p.queues() {
		var sum load
		plan.waiting = plan.waiting.plus(q.load)
		for place, e := range q.entries {
			// A queue's claim doubles with each block that passes it over.
			// Records come next after the lanes, and go with the deliveries.
			sum = sum.plus(e.load)
			t := turn{entry: e, queue: i, place: place, waited: q.waited}
			if i <= plan.lanes {
				t.rank = max(sum.bytes, place*p.config.BlockBytes/deliveryPlaces) >> q.waited
				plan.deliveries = append(plan.deliveries, t)
			} else {
				t.rank = sum.steps >> q.waited
				plan.batches, plan.batchBytes = append(plan.batches, t), plan.batchBytes+e.bytes
			}
		}
	}
	return plan
}

// Fill offers take at most a block's bytes: deliveries, then batches, each queue in its order. Deliveries leave
// batches half of the bytes and of the places. It returns those that failed, for Drop.
//
// The next turn goes to the queue that will have had the least of the block (R9), by its bytes or its places.
// So every route's few live messages come before another's backlog. What is over a route's share of the room comes
// last, until the room is used up. One such transaction is always offered, however large.
func (plan *Plan) Fill(take func(*txn.Tx) Fate) (failed []*txn.Tx) {
	block, delivered, places, over := load{}, load{}, 0, plan.share()
	had, stopped := make([]load, plan.queues), make([]bool, plan.queues)
	offer := func(turns []turn, fits func(turn) bool) {
		slices.SortStableFunc(turns, func(a, b turn) int { return cmp.Compare(a.rank, b.rank) })
		for _, t := range turns {
			fate := NoRoom
			if !stopped[t.queue] && block.bytes+t.bytes <= plan.config.BlockBytes && fits(t) {
				fate = take(t.tx)
			}
			stopped[t.queue] = fate != Taken
			switch fate {
			case Taken:
				block, had[t.queue] = block.plus(t.load), had[t.queue].plus(t.load)
				if places++; t.tx.Batch == nil {
					delivered = delivered.plus(t.load)
				}
			case Failed:
				failed = append(failed, t.tx)
			case NoRoom:
			}
		}
	}
	deliveryBytes := plan.config.BlockBytes - min(plan.batchBytes, plan.config.BlockBytes/2)
	deliveryFits := func(t turn) bool {
		// Messages past a block's steps could only be written to inboxes, which makes the block slow.
		useful := delivered.steps < plan.config.BlockSteps ||
			had[t.queue].steps < plan.config.share(1, max(1, plan.lanes)).steps
		return useful && places < deliveryPlaces && (delivered.bytes == 0 || delivered.bytes+t.bytes <= deliveryBytes)
	}
	offer(plan.deliveries, deliveryFits)
	// New calls give way to a burst that this block can finish: an outcome that waits is a block late for
	// certain, but a new call often still makes the same block of its destination. They never give way twice
	// running, or to a backlog.
	giveWay := !plan.afterCrowded && block.steps <= plan.config.BlockSteps
	batchFits := func(t turn) bool { return !giveWay || block.steps+t.steps <= plan.config.BlockSteps }
	offer(plan.batches, batchFits)
	shared := places
	offer(over, func(t turn) bool {
		if places > shared && block.work()+t.work()/2 > plan.room {
			return false
		}
		if t.tx.Batch != nil {
			return batchFits(t)
		}
		return deliveryFits(t)
	})
	return failed
}
