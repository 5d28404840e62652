package gateway

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/pace"
	"tidewater.example/ferry/internal/txn"
)

// usage is a share of the gateway's limits.
type usage struct{ calls, bytes int }

// ticket is what the gateway remembers of an operation until its block.
type ticket struct {
	box      *mailbox
	position uint64
	share    *usage
	size     int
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
	q := &queue{limits: limits, alarm: time.NewTimer(0), shares: map[string]*usage{}, throttle: throttle{interval: limits.Interval, finality: limits.Finality}}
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
		case !q.room(own, size):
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
		q.charge(share, 1, size)
		q.ops, q.tickets, q.bytes = append(q.ops, e.op), append(q.tickets, ticket{box, position, share, size}), q.bytes+size
	}
	if len(q.ops) >= q.batchOps || q.bytes >= q.batchBytes {
		q.due = time.Now()
		q.alarm.Reset(0)
	} else if waiting == 0 && len(q.ops) > 0 {
		q.alarm.Reset(time.Until(q.due))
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
		return hold
	}
	return linger
}

func (q *queue) tell() *ferryv1.Plan {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.plan.Tell(time.Now())
}

// room lets a service hold no more than is free. One that floods gets half, two get a third each, and
// there is always room for a service that holds little.
func (q *queue) room(own usage, size int) bool {
	return own.calls+1 <= q.limits.Calls-q.held.calls && own.bytes+size <= q.limits.Bytes-q.held.bytes
}

func (q *queue) full() *ferryv1.Failure {
	return retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, q.limits.RetryAfter, fmt.Sprintf(
		"the service has used its share of the %d calls and %d bytes that the gateway holds until their block", q.limits.Calls, q.limits.Bytes))
}

func (q *queue) behind() *ferryv1.Failure {
	return retryable(ferryv1.Cause_CAUSE_GATEWAY_FULL, q.limits.RetryAfter, fmt.Sprintf(
		"the ledger is overloaded: the limit is %d calls until their block", q.throttle.calls))
}

func (q *queue) charge(share *usage, calls, bytes int) {
	q.holders += min(share.calls+calls, 1) - min(share.calls, 1)
	share.calls, share.bytes = share.calls+calls, share.bytes+bytes
	q.held.calls, q.held.bytes = q.held.calls+calls, q.held.bytes+bytes
}

// release frees the room of answered operations.
func (q *queue) release(tickets []ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, t := range tickets {
		q.charge(t.share, -1, -t.size)
	}
	// Idle shares are kept, to spare an allocation for most calls, until there are too many.
	if len(q.shares) > q.held.calls+maxIdleShares {
		maps.DeleteFunc(q.shares, func(_ string, share *usage) bool { return share.calls == 0 })
	}
}

// finalized shows the throttle a block.
func (q *queue) finalized(p pulse) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.throttle.observe(p)
}

// throttled returns the throttle's limit, or zero while it is open.
func (q *queue) throttled() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.throttle.calls
}

// take returns the waiting operations if they are due. The queue reuses spare for the next ones.
func (q *queue) take(spare []txn.Op) ([]txn.Op, []ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	if len(q.ops) == 0 || now.Before(q.due) {
		return spare, nil
	}
	// The hold counts from this batch and not from the next call, so calls that come seldom, or that
	// their app has held already, are not kept waiting.
	q.due = now.Add(q.hold(now))
	ops, tickets := q.ops, q.tickets
	q.ops, q.tickets, q.bytes = spare, nil, 0
	return ops, tickets
}

// arm sets the alarm for the waiting operations, or else for idle if that is positive.
func (q *queue) arm(idle time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case len(q.ops) > 0:
		q.alarm.Reset(time.Until(q.due))
	case idle > 0:
		q.alarm.Reset(idle)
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
