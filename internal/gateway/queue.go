package gateway

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/pace"
	"tidewater.example/ferry/internal/wire/txn"
)

// usage is a share of the gateway's limits.
type usage struct{ calls, bytes int }

// ticket is what the gateway remembers of an operation until its block.
type ticket struct {
	box      *mailbox
	position uint64
	share    *usage
	// size is its most bytes in a batch, and weight what it counts for in the window.
	size, weight int
}

// queue admits operations within the limits, and holds them until the submitter signs them.
type queue struct {
	limits Limits
	// alarm fires when the submitter has work. Handlers move it rather than wake the submitter.
	alarm *time.Timer

	mu sync.Mutex
	// ops and tickets are the operations that wait to be signed, which they do until due.
	ops     []txn.Op
	tickets []ticket
	bytes   int
	due     time.Time
	plan    pace.Plan
	// polling is when the submitter wants to be woken in any case, or zero.
	polling time.Time
	// held counts operations from admission until their block, and shares does so for each service.
	held   usage
	shares map[string]*usage
	// holders counts the services that hold any.
	holders  int
	throttle throttle
	// batchOps and batchBytes are what one transaction may hold.
	batchOps, batchBytes int
	// outage is the refusal to give while the ledger cannot be reached.
	outage *ferryv1.Failure
}

func newQueue(limits Limits) *queue {
	q := &queue{
		limits: limits, alarm: time.NewTimer(0), shares: map[string]*usage{},
		throttle: throttle{interval: limits.Interval, finality: limits.Finality},
	}
	q.alarm.Stop()
	return q
}

// fit takes the ledger's bounds on a transaction.
func (q *queue) fit(ops, bytes uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.batchOps, q.batchBytes = int(min(ops, maxBatchOps)), int(min(bytes, maxBatchBytes))-txn.BatchOverhead
}

// maxOpBytes is the MaxSize of the largest operation that a transaction holds.
func (q *queue) maxOpBytes() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.batchBytes
}

// entry is an operation on its way into the queue, unless failure already refuses it.
type entry struct {
	op      txn.Op
	failure *ferryv1.Failure
}

// add admits the entries in order, numbered from first. Each gets one reply in box, now or later.
func (q *queue) add(box *mailbox, first uint64, entries []entry) (refused int) {
	var refusals []reply
	q.mu.Lock()
	waiting := len(q.ops)
	if waiting == 0 {
		q.tickets = slices.Grow(q.tickets, len(entries))
	}
	var full, behind *ferryv1.Failure
	stepBytes := q.limits.stepBytes()
	for i := range entries {
		e, position := &entries[i], first+uint64(i)
		size, share := e.op.MaxSize(), q.shares[e.op.Service]
		var own usage
		if share != nil {
			own = *share
		}
		failure := e.failure
		switch {
		case failure != nil:
		case q.outage != nil:
			failure = q.outage
		case size > q.batchBytes:
			failure = invalid("%d bytes is more than a transaction of this ledger holds", size)
		case !q.room(own, *box.token, size):
			if full == nil {
				full = q.full()
			}
			failure = full
		// Votes, cancels and withdrawals finish work that the ledger has, so only calls are throttled.
		case e.op.Kind == txn.Send && !q.throttle.admits(own.calls, q.held.calls, q.holders):
			if behind == nil {
				behind = q.behind()
			}
			failure = behind
		}
		if failure != nil {
			refusals = append(refusals, reply{position: position, failure: failure})
			continue
		}
		if share == nil {
			share = new(usage)
			q.shares[strings.Clone(e.op.Service)] = share
		}
		t := ticket{box, position, share, size, max(size, stepBytes)}
		q.charge(t, 1)
		q.ops, q.tickets, q.bytes = append(q.ops, e.op), append(q.tickets, t), q.bytes+size
	}
	if len(q.ops) >= q.batchOps || q.bytes >= q.batchBytes {
		q.due = time.Now()
		q.alarm.Reset(0)
	} else if waiting == 0 && len(q.ops) > 0 {
		q.setAlarm()
	}
	q.mu.Unlock()
	if len(refusals) > 0 {
		box.put(refusals)
		box.signal()
	}
	return len(refusals)
}

func (q *queue) hold(now time.Time) time.Duration {
	if hold, known := q.plan.Hold(now, guard); known {
		return max(hold, min(q.plan.Lead/8, leadGap))
	}
	return linger
}

// aimNow returns the aim of a batch that is signed now.
func (q *queue) aimNow() aim {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	return aim{now, q.plan.Next(now)}
}

func (q *queue) lead() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.plan.Lead
}

func (q *queue) tell() *ferryv1.Plan {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.plan.Tell(time.Now())
}

// room lets a service hold no more than is free. One that floods gets half, two get a third each, and
// there is always room for a service that holds little.
// A token of many services meets a bound of its own first, so that other tokens have room too.
func (q *queue) room(own, token usage, size int) bool {
	left := func(free, token int) int { return min(free, (tokenParts-1)*free-token) }
	return own.calls+1 <= left(q.limits.Calls-q.held.calls, token.calls) &&
		own.bytes+size <= left(q.limits.Bytes-q.held.bytes, token.bytes)
}

func (q *queue) full() *ferryv1.Failure {
	return retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, q.limits.RetryAfter, fmt.Sprintf(
		"the service has used its share of the %d calls and %d bytes that the gateway holds until their block",
		q.limits.Calls, q.limits.Bytes))
}

func (q *queue) behind() *ferryv1.Failure {
	return retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, q.limits.RetryAfter, fmt.Sprintf(
		"the ledger is overloaded: the limit is %d calls until their block", q.throttle.calls))
}

// charge counts an operation in, or with a sign of -1 out.
func (q *queue) charge(t ticket, sign int) {
	q.holders += min(t.share.calls+sign, 1) - min(t.share.calls, 1)
	for _, u := range [...]*usage{t.share, t.box.token, &q.held} {
		u.calls, u.bytes = u.calls+sign, u.bytes+sign*t.size
	}
}

// release frees the room of answered operations.
func (q *queue) release(tickets []ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range tickets {
		q.charge(t, -1)
	}
	// Idle shares are kept, to spare an allocation for most calls, until there are too many.
	if len(q.shares) > q.held.calls+maxIdleShares {
		maps.DeleteFunc(q.shares, func(_ string, share *usage) bool { return share.calls == 0 })
	}
}

// finalized shows a block to the throttle and the lead.
func (q *queue) finalized(p pulse) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.throttle.observe(p)
	q.plan.Lead = nextLead(q.plan.Lead, p.first, p.last, q.limits.Interval)
}

// throttled returns the throttle's limit, or zero while it is open.
func (q *queue) throttled() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.throttle.calls
}

// take returns the waiting operations if they are due, or early is set. The queue reuses spare for the next ones.
func (q *queue) take(spare []txn.Op, early bool) ([]txn.Op, []ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	if len(q.ops) == 0 || now.Before(q.due) && !early {
		return spare, nil
	}
	// The hold counts from this batch and not from the next call, so calls that come seldom, or that
	// their app has held already, are not kept waiting.
	q.due = now.Add(q.hold(now))
	ops, tickets := q.ops, q.tickets
	q.ops, q.tickets, q.bytes = spare, nil, 0
	return ops, tickets
}

// arm sets the alarm for the waiting operations, or for poll if that is positive and sooner.
func (q *queue) arm(poll time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.polling = time.Time{}
	if poll > 0 {
		q.polling = time.Now().Add(poll)
	}
	q.setAlarm()
}

func (q *queue) setAlarm() {
	switch {
	case len(q.ops) > 0 && (q.polling.IsZero() || q.due.Before(q.polling)):
		q.alarm.Reset(time.Until(q.due))
	case !q.polling.IsZero():
		q.alarm.Reset(time.Until(q.polling))
	default:
		q.alarm.Stop()
	}
}

// reached notes the ledger's reply to a submission. The plan in it may shorten the present hold.
func (q *queue) reached(sent, received time.Time, cutsInMicros []int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.plan.Learn(sent, received, cutsInMicros)
	if due := received.Add(q.hold(received)); due.Before(q.due) {
		q.due = due
	}
}

func (q *queue) setOutage(failure *ferryv1.Failure) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.outage = failure
}

func (q *queue) state() (held usage, outage bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.held, q.outage != nil
}
