package submit

import (
	"time"

	"tidewater.example/ferry/internal/transport/pace"
	"tidewater.example/ferry/internal/wire/txn"
)

// queue alone decides when an admitted operation is signed. It holds operations for a while, so that they share a
// batch. Then they pass as far as the window has room, and the rest take turns in the backlog.
type queue struct {
	limits Limits
	plan   pace.Plan
	// holding has the operations that wait from heldSince until due, and bytes is their size.
	holding        line
	bytes          int
	heldSince, due time.Time

	window  window
	backlog backlog
}

// aim is when a batch was signed, and the next planned cut at that time, if one was known.
type aim struct{ signed, cut time.Time }

// slack is how long before its cut the batch was signed.
func (a aim) slack() time.Duration { return max(a.cut.Sub(a.signed), 0) }

func (q *queue) aim(now time.Time) aim { return aim{now, q.plan.Next(now)} }

func (q *queue) isBacklogged() bool { return q.backlog.weight > 0 }

func (q *queue) add(op *txn.Op, t ticket, now time.Time) {
	if len(q.holding.ops) == 0 {
		q.heldSince = now
	}
	q.holding.add(op, t)
	q.bytes += t.size
}

func (q *queue) hold(now time.Time) time.Duration {
	if hold, known := q.plan.Hold(now, guard); known {
		return max(hold, min(q.plan.Lead/8, leadGap))
	}
	return linger
}

// take returns the operations to sign now: all that are due if the ledger has room, and else a fair part.
// The queue reuses spare for the next ones.
func (q *queue) take(now aim, spare []txn.Op) line {
	taken, backlogged := line{ops: spare}, q.isBacklogged()
	if len(q.holding.ops) > 0 && (backlogged || !now.signed.Before(q.due)) {
		// The hold counts from this batch and not from the next call, so calls that come seldom, or that
		// their app has held already, are not kept waiting.
		q.due = now.signed.Add(q.hold(now.signed))
		taken, q.holding, q.bytes = q.holding, taken, 0
	}
	room, passing := q.window.room(now, backlogged)
	if !backlogged && taken.weight() <= room {
		return taken
	}
	taken = q.backlog.push(taken, passing)
	return q.backlog.pull(taken, room-taken.weight(), turnSteps*q.limits.stepBytes())
}

// learnPlan takes the plan in the ledger's reply to a submission, which may shorten the present hold.
func (q *queue) learnPlan(sent, received time.Time, cutsInMicros []int64) {
	q.plan.Learn(sent, received, cutsInMicros)
	if due := received.Add(q.hold(received)); due.Before(q.due) {
		q.due = due
	}
}

// learnLead finds how long before a planned cut a batch must leave, beyond its way to the gateway's own
// node: the time for that node to reach whichever validator proposes. first and last are the batches that
// a block has run. If they were meant for different blocks, the first has missed its own.
func (q *queue) learnLead(first, last aim) {
	lead := q.plan.Lead
	q.plan.Lead -= lead / leadDecay
	missed := !first.cut.IsZero() && last.cut.Sub(first.cut) > q.limits.Interval/2
	// A batch with much time to spare was lost, or found its block full.
	if missed && first.slack() <= q.limits.Interval/4 {
		q.plan.Lead = max(q.plan.Lead, min(first.slack(), 2*lead+leadStep))
	}
}
