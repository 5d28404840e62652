package judge

import (
	"cmp"
	"strings"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/harness/audit/escrow"
	"tidewater.example/ferry/harness/audit/history"
)

const defaultTimeoutMs = 10 * 60 * 1000

func carries(a *history.Attempt, c *call) bool {
	return a.Pair == c.locked.Pair && a.Sum == c.locked.Sum
}

// checkOrigins finds who made each saved call: an attempt that was not refused, or a handler that succeeded.
func (j *court) checkOrigins() {
	for k, c := range j.keys {
		j.checkChild(c)
		if c.fromHandler() {
			j.Seen["handlers' calls"]++
			if parent := j.orders[strings.TrimSuffix(c.locked.Order.ID, "+")]; parent == nil || sender(parent) == nil {
				j.broken("R3", "%v was made by a handler that did not succeed", c)
			}
			continue
		}
		if c.locked.Order.Act == escrow.Deny {
			j.broken("R2", "%v is saved though its Send handler refused", c)
		}
		// An attempt that was called a duplicate did not save it.
		var fresh int
		var origin *history.Attempt
		for _, a := range j.attempts[k] {
			if carries(a, c) && a.Fate != ferryv1.Fate_FATE_REFUSED && a.Cause != ferryv1.Cause_CAUSE_FORGOTTEN &&
				!a.Duplicate {
				origin = a
			}
			if a.Fate == ferryv1.Fate_FATE_SAVED && !a.Duplicate {
				fresh++
			}
		}
		if origin == nil {
			j.broken("answers", "%v is saved, and each of its %d attempts was refused or called a duplicate", c,
				len(j.attempts[k]))
			continue
		}
		if fresh > 1 {
			j.broken("P6", "%d attempts were each told that they saved %v", fresh, c)
		}
		if want := c.locked.Time + int64(cmp.Or(origin.TimeoutMs, defaultTimeoutMs)); c.locked.Deadline != want {
			j.broken("R3", "the deadline of %v is %d, not %d", c, c.locked.Deadline, want)
		}
		if first := j.keys[key{k.service, origin.After}]; origin.After != "" &&
			(first == nil || first.locked.Pair != c.locked.Pair || first.locked.Index >= c.locked.Index) {
			j.broken("R7", "%v was to come after %q, which is %v", c, origin.After, first)
		}
	}
}

// sender returns the run of a handler of c that made a call.
func sender(c *call) *escrow.Entry {
	switch c.locked.Order.Act {
	case escrow.Forward:
		return c.executed
	case escrow.Again:
		return c.released
	}
	return nil
}

func (j *court) checkChild(parent *call) {
	if run := sender(parent); run != nil {
		child := j.orders[parent.locked.Order.Child().ID]
		if child == nil || !child.fromHandler() || child.locked.Height != run.Height {
			j.broken("R2", "a handler of %v made a call in block %d, which is %v", parent, run.Height, child)
		}
	}
}

func (j *court) checkAttempts() {
	for k, attempts := range j.attempts {
		c := j.keys[k]
		for _, a := range attempts {
			j.Seen["attempts"]++
			switch a.Fate {
			case ferryv1.Fate_FATE_SAVED:
				j.checkSaved(a, c)
			case ferryv1.Fate_FATE_REFUSED:
				j.Seen[a.Cause.String()]++
				j.checkRefused(k, a, c)
			case ferryv1.Fate_FATE_UNKNOWN:
				if a.Gateway != history.GoClient {
					j.Seen["unknown fates"]++
				}
				if a.Cause == ferryv1.Cause_CAUSE_FORGOTTEN && (!dated(a.Key) || a.Retry != ferryv1.Retry_RETRY_NEVER) {
					j.broken("R7", "a key that is kept for good was forgotten, or a forgotten one is to be resent: %+v",
						*a)
				}
			default:
				j.broken("answers", "an answer has no fate: %+v", *a)
			}
		}
	}
}

func (j *court) checkSaved(a *history.Attempt, c *call) {
	if a.Duplicate {
		j.Seen["duplicates"]++
	}
	switch {
	case c == nil:
		j.broken("P1", "a saved call is lost: %+v", *a)
	case !carries(a, c):
		j.broken("R7", "the key of %v was said to save other content: %+v", c, *a)
	case a.Index != c.locked.Index || a.Height != c.locked.Height:
		j.broken("P1", "%v is in block %d, and its caller heard %+v", c, c.locked.Height, *a)
	case a.Outcome != nil && (c.outcome == nil || *a.Outcome != c.outcome.End):
		j.broken("P3", "the caller of %v waited and heard %+v, and the outcome is %+v", c, *a.Outcome, c.outcome)
	}
}

// retries is the API's table, for the refusals that the audit's callers can meet.
var retries = map[ferryv1.Cause]ferryv1.Retry{
	ferryv1.Cause_CAUSE_GATEWAY_FULL: ferryv1.Retry_RETRY_SAME_KEY,
	ferryv1.Cause_CAUSE_UNAVAILABLE:  ferryv1.Retry_RETRY_SAME_KEY,
	ferryv1.Cause_CAUSE_OUT_OF_ORDER: ferryv1.Retry_RETRY_SAME_KEY,
	ferryv1.Cause_CAUSE_BACKPRESSURE: ferryv1.Retry_RETRY_SAME_KEY,
	ferryv1.Cause_CAUSE_CONFLICT:     ferryv1.Retry_RETRY_NEW_KEY,
	ferryv1.Cause_CAUSE_WITHDRAWN:    ferryv1.Retry_RETRY_NEW_KEY,
	ferryv1.Cause_CAUSE_CONTRACT:     ferryv1.Retry_RETRY_NEVER,
}

// checkRefused wants a true cause. A refusal by Call names no block, so some causes are checked less there.
func (j *court) checkRefused(k key, a *history.Attempt, c *call) {
	savedBefore := func(c *call) bool { return c != nil && c.locked.Height < a.Height }
	promise, sound := "R7", false
	switch a.Cause {
	case ferryv1.Cause_CAUSE_GATEWAY_FULL, ferryv1.Cause_CAUSE_UNAVAILABLE:
		sound = true
	case ferryv1.Cause_CAUSE_CONFLICT:
		sound = c != nil && !carries(a, c) && (a.Height == 0 || c.locked.Height <= a.Height)
	case ferryv1.Cause_CAUSE_WITHDRAWN:
		sound = c == nil && j.asked(k, history.Withdraw)
	case ferryv1.Cause_CAUSE_OUT_OF_ORDER:
		first := j.keys[key{k.service, a.After}]
		sound = a.After != "" && !savedBefore(c) && (!savedBefore(first) || first.locked.Pair != a.Pair)
	case ferryv1.Cause_CAUSE_CONTRACT:
		promise, sound = "R2", a.Order.Act == escrow.Deny
	case ferryv1.Cause_CAUSE_BACKPRESSURE:
		promise, sound = "R8", !savedBefore(c) && a.RetryAfterMs > 0 && a.Message != ""
	case ferryv1.Cause_CAUSE_FROZEN:
		promise = "R15" // Every ledger of an audit is honest.
	default:
		promise = "answers"
	}
	if sound && a.Retry != retries[a.Cause] {
		j.broken("answers", "%v came with %v: %+v", a.Cause, a.Retry, *a)
	}
	if !sound {
		j.broken(promise, "a call was refused without ground (%v), and its key holds %v: %+v", a.Cause, c, *a)
	}
}
