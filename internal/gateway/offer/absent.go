package offer

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

// A copy that dies with its gateway stays in the crew. So a gateway summons at once all the copies that it does not
// watch: when one of them has not answered, when it takes out a copy of its own, and when the crew is full. The time
// until a live copy has a waiting call then does not depend on how many are dead (W5). See journal/dead-copies.md.

const (
	// settlingBlocks is how long the ledger counts a copy that has joined as heard.
	settlingBlocks = 4
	// fullCrewRetry spaces the attempts of a copy that finds every place taken.
	fullCrewRetry = time.Second
)

// absences is what a stream needs to tell which copies are dead.
type absences struct {
	// summonses are those of this stream that have run, until it knows what came of them.
	summonses []summons
	// otherHeard is the last block that showed another copy at work, and otherHeardAt when it came.
	otherHeard   uint64
	otherHeardAt time.Time
	// Copies that joined before this one may count as heard up to the block settled, which came at settledAt.
	settled   uint64
	settledAt time.Time
	// stranded has the copies of this one's lost gateway, until a block after joined shows them at work. The block
	// joined may have had that gateway's last votes.
	stranded []uint32
	joined   uint64
	// others has the waits for copies at other gateways.
	others pulse
}

// A summons took a copy out in the block ranIn, unless that was the last copy, or had been heard after a block.
type summons struct {
	name         uint32
	after, ranIn uint64
}

func (s *stream) summonsOf(name uint32, after uint64) txn.Op {
	op := s.crewOp(txn.Leave, name)
	op.Index = max(after, 1) // Zero would name no block.
	return op
}

// elsewhere names the copies that this gateway does not watch.
func (s *stream) elsewhere(lots []uint64) []uint32 {
	return slices.DeleteFunc(copiesOf(lots), func(name uint32) bool { return s.offering.watches(s.service, name) })
}

func (s *stream) summonAll(lots []uint64, after uint64) (ops []txn.Op) {
	for _, name := range s.elsewhere(lots) {
		ops = append(ops, s.summonsOf(name, after))
	}
	return ops
}

// givingWay returns the operations that take this copy out, unless no other is watched or heard after a block. The
// ledger takes summonses in order, and nothing can answer this copy's own.
func (s *stream) givingWay(after uint64) []txn.Op {
	slow := s.givingUp(func(*handed) bool { return true })
	return append(slices.Concat(slow, s.summonAll(s.crew.lots, after)), s.summonsOf(s.crew.name, math.MaxUint64))
}

// canTellTheDead reports whether a summons would now leave only the live ones among the copies before this one.
func (s *stream) canTellTheDead(now time.Time) bool {
	c := s.crew
	return !c.settledAt.IsZero() && now.Sub(c.settledAt) > leastHang || len(s.elsewhere(c.lots)) == 0
}

// makeRoom answers a Join that found the crew full, once it has summoned the copies that have not lately been at work.
func (s *stream) makeRoom(ctx context.Context, refused submit.Reply) *ferryv1.Failure {
	lots, failure := s.readLots(ctx, refused.Height)
	if failure == nil {
		_, failure = s.cast(ctx, s.summonAll(lots, excess(refused.Height, patience(s.limits))), func() {})
	}
	return cmp.Or(failure, noPlace(refused.Failure.Message))
}

// noPlace refuses a copy for now. Every gateway would, so it gives a client no cause to try another.
func noPlace(why string) *ferryv1.Failure {
	return cause.Retryable(ferryv1.Cause_CAUSE_BACKPRESSURE, fullCrewRetry, why)
}

// hear takes a block that shows a copy at work.
func (c *crew) hear(name uint32, height uint64) {
	a, awaited := c.awaited[name]
	if delete(c.awaited, name); name == c.name {
		return
	}
	if c.otherHeard, c.otherHeardAt = height, time.Now(); awaited {
		c.others.note(c.otherHeardAt.Sub(a.since), c.otherHeardAt)
	}
	if height > c.joined {
		c.stranded = slices.DeleteFunc(c.stranded, func(other uint32) bool { return other == name })
	}
}

func (s *stream) noteHeight(height uint64, now time.Time) {
	c := s.crew
	if height >= c.settled && c.settledAt.IsZero() {
		c.settledAt = now
	}
	if len(c.summonses) > 0 {
		wake.Raise(s.calling)
	}
}

// noteSummonses takes the operations of a roll call, which have run by a block.
func (s *stream) noteSummonses(ops []txn.Op, height uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, op := range ops {
		if op.Kind == txn.Leave {
			s.crew.summonses = append(s.crew.summonses, summons{txn.NameOf(op.Round), op.Index, height})
			wake.Raise(s.calling)
		}
	}
}

// followUp returns the operations that follow from summonses which had no answer.
func (s *stream) followUp() (ops []txn.Op) {
	c := s.crew
	c.summonses = slices.DeleteFunc(c.summonses, func(made summons) bool {
		if made.ranIn > min(s.noted, c.readAt) {
			return false
		}
		switch copies := copiesOf(c.lots); {
		case len(ops) > 0:
		case !slices.Contains(copies, made.name):
			ops = s.summonAll(c.lots, made.after)
		case len(copies) == 1 && c.otherHeard <= made.after:
			// A summons spares the last copy. With the crew empty, those that sit out come back.
			ops = []txn.Op{s.crewOp(txn.Leave, made.name)}
		}
		return true
	})
	return ops
}
