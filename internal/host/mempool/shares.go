package mempool

import (
	"slices"

	"tidewater.example/ferry/internal/wire/txn"
)

// When more waits than a block has room for, routes share the room: each gets all that it has, up to a level that is
// the same for all. So a burst delays only its own route (R9). See journal/bounded-blocks.md.

// A signer is told of at least one part in so many of the room.
const leastRoomParts = 8

func (l load) work() int { return txn.Work(l.steps, l.bytes) }

// SetRoom says how much work makes a block full, unless it is zero. No queue lapses while blocks are full.
func (p *Pool) SetRoom(work int) { p.room = work }

// RoomFor is what the last block's other queues left of its room, or zero if it had no bound. A session runs in order,
// so all that its signer submits beyond that is a queue in front of its own votes and quiet calls.
func (p *Pool) RoomFor(session txn.Session) int {
	others := p.taken
	if s := p.bySigner[session.Signer]; s != nil {
		others -= s.taken
	}
	return max(p.room-others, p.room/leastRoomParts)
}

// Behind is the share of the busy routes that blocks have passed over. The first does not count, so it is zero beside a
// lone burst.
func (p *Pool) Behind() float64 {
	busy := 0
	for _, l := range p.lanes {
		busy += min(1, l.taken+len(l.entries))
	}
	return float64(max(0, len(p.PassedOver())-1)) / float64(max(1, busy))
}

// Within bounds the plan's work, unless room is zero.
func (plan *Plan) Within(room int) *Plan {
	plan.room = room
	return plan
}

// A tally is the work in one queue so far. A signer's calls count towards the routes that they are for.
type tally struct {
	byRoute map[string]int
	// heaviest is the most that one route has, and finishing is what sends no call: votes, above all.
	heaviest, finishing int
}

func (t *tally) add(e entry) {
	if t.byRoute == nil {
		t.byRoute = map[string]int{}
	}
	charge := func(peer string, work int) {
		t.byRoute[peer] += work
		t.heaviest = max(t.heaviest, t.byRoute[peer])
	}
	if e.tx.Batch == nil {
		charge("", e.work())
		return
	}
	for i := range e.tx.Batch.Ops {
		if op := &e.tx.Batch.Ops[i]; op.Kind == txn.Send || op.Kind == txn.Invoke {
			charge(op.Peer.Ledger, txn.Work(1, op.MaxSize()))
		} else {
			t.finishing += txn.Work(1, op.MaxSize())
		}
	}
}

// share takes the turns that are over their routes' shares out of the plan, and returns them ranked for what room
// is left. A queue ranks better with each block that it waits, so no transaction is too large ever to have its turn.
//
// What finishes calls has up to half of the room before any route. A signer's first batch is never over its share,
// since all else of that signer's is behind it.
func (plan *Plan) share() (over []turn) {
	if plan.room == 0 || plan.waiting.work() <= plan.room {
		return nil
	}
	tallies, finishers := make([]tally, plan.queues), 0
	for _, turns := range [][]turn{plan.deliveries, plan.batches} {
		for i := range turns {
			t, sum := &turns[i], &tallies[turns[i].queue]
			sum.add(t.entry)
			t.heaviest, t.finishing = sum.heaviest, sum.finishing
		}
	}
	var wants []int
	for _, sum := range tallies {
		for _, work := range sum.byRoute {
			wants = append(wants, work)
		}
		finishers += min(1, sum.finishing)
	}
	left, mostFinishing := plan.room, plan.room/2/max(1, finishers)
	for _, sum := range tallies {
		left -= min(sum.finishing, mostFinishing)
	}
	level := levelOf(wants, left)
	isOver := func(t turn) bool {
		claim := t.heaviest
		if t.finishing > mostFinishing {
			claim = max(claim, level+t.finishing-mostFinishing)
		}
		if claim <= level || t.tx.Batch != nil && t.place == 0 {
			return false
		}
		t.rank = claim / (1 + t.waited)
		over = append(over, t)
		return true
	}
	plan.deliveries, plan.batches = slices.DeleteFunc(plan.deliveries, isOver), slices.DeleteFunc(plan.batches, isOver)
	return over
}

// levelOf is the most that each may have, if those that want less get what they want.
func levelOf(wants []int, room int) int {
	slices.Sort(wants)
	for i, want := range wants {
		if level := room / (len(wants) - i); want > level {
			return level
		}
		room -= want
	}
	return slices.Max(append(wants, 0))
}
