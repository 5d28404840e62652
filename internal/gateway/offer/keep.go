package offer

import (
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/txn"
)

// A copy whose hands are all on slow calls could serve no other pair. So it keeps those calls' pairs, and its lots go
// to the other copies. Its stream ends with the last of those calls, and it then joins again (W5). See
// journal/kept-pairs.md.

// usualGrowth is the most by which one slow run raises a service's usual time.
const usualGrowth = 4

// keeps is what a stream knows of the pairs that copies keep.
type keeps struct {
	// kept has each one's shift.
	kept map[caller]uint64
	// asking says that the stream's own Keep is on its way, and askedIn is the block that ran the last. It asks again
	// only once a read has shown what came of that.
	asking  bool
	askedIn uint64
}

func keptOf(res *ledgerv1.InboxResponse) (kept map[caller]uint64) {
	for i, pair := range res.Kept[:min(len(res.Kept), max(len(res.Crew)-txn.Lots, 0))] {
		if kept == nil {
			kept = map[caller]uint64{}
		}
		kept[callerOf(pair)] = res.Crew[txn.Lots+i]
	}
	return kept
}

// usualRun returns the time that a service's runs take, with one more taken into account unless that is zero. It falls
// at once and rises by steps, so it is long only while all of them are.
func (o *offering) usualRun(service string, took time.Duration) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.usual == nil {
		o.usual = map[string]time.Duration{}
	}
	if took > 0 {
		o.usual[service] = min(took, max(usualGrowth*o.usual[service], leastHang/gapFactor))
	}
	return o.usual[service]
}

// keeping returns the operations that free the copy of its other pairs, if they are due.
func (s *stream) keeping(now time.Time) (ops []txn.Op) {
	c, d := s.crew, s.desk
	inHand := d.inHand()
	if len(inHand) < d.hands() || len(c.lots) == 0 || c.asking ||
		c.readAt < c.askedIn || !c.bench.since.IsZero() || d.isSilent(now) {
		return nil
	}
	slow, added := max(gapFactor*s.offering.usualRun(s.service, 0), leastHang), 0
	for _, h := range inHand {
		if min(d.held(h, now), h.shownFor(now)) <= slow {
			return nil
		}
		if !s.counts(h) || s.inVain(h) {
			continue
		}
		keep := h.pair.from.op(txn.Keep, s.service, h.round)
		keep.Index = min(h.open[len(h.open)-1], h.pair.received)
		if ops = append(ops, keep); c.kept[h.pair.from] == 0 {
			added++
		}
	}
	if len(ops) == 0 || len(c.kept)+added > txn.MaxKept {
		return nil
	}
	if holders := copiesOf(c.lots[:txn.Lots]); len(holders) > 1 && slices.Contains(holders, c.name) &&
		s.canTellTheDead(now) {
		ops[len(ops)-1].Accept = true
		return append(s.summonAll(c.lots, max(inHand[0].pair.firstSince, c.settled)), ops...)
	}
	if added == 0 {
		return nil
	}
	return ops
}

// keepIfBusy needs the lock.
func (s *stream) keepIfBusy(now time.Time) {
	ops := s.keeping(now)
	if len(ops) == 0 {
		return
	}
	s.crew.asking = true
	s.postThen(ops, func(height uint64) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.crew.asking, s.crew.askedIn = false, height
	})
}
