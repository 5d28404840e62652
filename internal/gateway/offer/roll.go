package offer

import (
	"context"
	"maps"
	"slices"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

// While a copy's pairs wait, blocks must show that it is at work. Its own gateway sees to that with a sign, unless the
// copy votes first. Other gateways send a Leave for the block in which they would give up on it, and the ledger drops
// that if it has heard of the copy by then (W5). See journal/crews.md.

const (
	// answerWithin is how long a copy's gateway waits for a vote before it sends a sign.
	answerWithin = 200 * time.Millisecond
	// These bound the time from a copy's death to the block that moves its pairs, if that is two intervals or more.
	// Between them, it is an interval and twice the longest that other gateways' copies have lately gone unheard.
	leastMove, longestMove = 800 * time.Millisecond, 1750 * time.Millisecond
	// emptyBlocks is how many must have shown nothing of a copy before it is summoned, if so many fit the wait.
	emptyBlocks = 2
)

// awaited is a copy whose pairs have waited since a block, which was the last to show anything of it.
type awaited struct {
	pair       *offered
	after      uint64
	since, due time.Time
}

// callRoll notes which copies a block leaves with waiting pairs. While one of them is at another gateway, this copy
// must be heard too, or it would be taken out with that one.
func (s *stream) callRoll(height uint64, now time.Time) {
	c, waiting := s.crew, map[uint32]*offered{}
	for _, o := range s.pairs {
		waiting[c.holder(o)] = o
	}
	if waiting[c.name] == nil && c.isIn(c.lots) {
		for _, name := range s.elsewhere(c.lots) {
			if waiting[name] != nil {
				waiting[c.name] = waiting[name]
			}
		}
	}
	maps.DeleteFunc(c.awaited, func(name uint32, _ awaited) bool { return waiting[name] == nil })
	for name, o := range waiting {
		if a, known := c.awaited[name]; known {
			c.awaited[name] = awaited{o, a.after, a.since, a.due} // The earlier pair may have changed hands.
			if !now.Before(a.due) {
				wake.Raise(s.calling)
			}
		} else if name == c.name || s.summons(name) {
			c.awaited[name] = awaited{o, height, now, now.Add(s.allowed(name))}
			wake.Raise(s.calling)
		}
	}
}

// summons reports whether it falls to this stream to give up on another copy. One stream of a gateway does that for all
// the copies whose streams are elsewhere.
func (s *stream) summons(name uint32) bool {
	streams := s.offering.of(s.service)
	first := slices.IndexFunc(streams, func(other *stream) bool { return other.watched.Load() != 0 })
	return first >= 0 && streams[first] == s && !s.offering.watches(s.service, name)
}

// allowed is how long after a block the stream waits for a copy.
func (s *stream) allowed(name uint32) time.Duration {
	interval := s.limits.Interval
	switch {
	case slices.Contains(s.crew.stranded, name):
		return 0
	case name != s.crew.name:
		// What the copy sent last may take an interval to its block. A Leave needs a quarter of one to make its own.
		within := min(max(interval+2*s.crew.others.longest(), leastMove), longestMove)
		return max(within/interval-1, 1)*interval - interval/4
	case len(s.elsewhere(s.crew.lots)) > 0:
		return answerWithin
	}
	// Only a standby could be waiting for this sign.
	return max(interval, answerWithin)
}

// lacksBlocks reports whether a wait has run out with too few blocks to show anything, as when the ledger is slow. The
// copy's votes may then only be queued. This copy's own signs bring more blocks, unless it sits out or is silent.
func (s *stream) lacksBlocks(a awaited) bool {
	expected := min(uint64(a.due.Sub(a.since)/s.limits.Interval), emptyBlocks)
	return expected > excess(s.noted, a.after) && s.crew.isIn(s.crew.lots) && !s.desk.isSilent(time.Now())
}

// overdue returns the operations for the copies whose time is up, and when the next one's is.
func (s *stream) overdue(now time.Time) (ops []txn.Op, next time.Time) {
	for name, a := range s.crew.awaited {
		if now.Before(a.due) {
			if next.IsZero() || a.due.Before(next) {
				next = a.due
			}
			continue
		}
		switch {
		case name != s.crew.name && s.lacksBlocks(a):
			continue
		case name != s.crew.name:
			ops = append(ops, s.summonsOf(name, a.after))
			s.crew.others.note(now.Sub(a.since), now) // If that is too hasty, the next is not.
		case s.desk.isSilent(time.Now()) && !s.crew.hasOthers():
		case s.serves(a.pair):
			ops = append(ops, a.pair.from.op(txn.Sign, s.service, s.roundOf(a.pair)))
		default:
			ops = append(ops, a.pair.from.op(txn.Sign, s.service, s.shift.Round(0)))
		}
		delete(s.crew.awaited, name)
	}
	return ops, next
}

func (s *stream) keepRoll(ctx context.Context) error {
	for {
		s.mu.Lock()
		ops, next := s.overdue(time.Now())
		s.post(s.followUp()...)
		s.mu.Unlock()
		s.postThen(ops, func(height uint64) { s.noteSummonses(ops, height) })
		var due <-chan time.Time
		if !next.IsZero() {
			due = time.After(time.Until(next))
		}
		select {
		case <-due:
		case <-s.calling:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
