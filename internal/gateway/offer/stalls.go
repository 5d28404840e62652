package offer

import (
	"slices"
	"sync/atomic"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// A stream times its worker, and tells the ledger once that has held a pair's first call for a whole limit (W6). So no
// wait for a block counts. The stream may end sooner, so the ledger also counts tries: it hears of one after half the
// limit, or when the call leaves the worker's hands. See journal/who-times-a-call.md.

// sweepsPerLimit is how often a stream looks for calls that wait outside its desk.
const sweepsPerLimit = 8

// timing is what a stream knows of the time that a pair's first call has taken.
type timing struct {
	// casting counts the worker's ballots that are in the gateway's hands, and refusedAt is when it last gave one back.
	casting   atomic.Int32
	refusedAt time.Time
	// Sweeps have found the round and call of waiting first, and outside the desk, since waitingSince.
	waiting      [2]uint64
	waitingSince time.Time
}

// held is how long the worker has had a run's first open call. It may have begun that in an earlier stream.
func (s *stream) held(h *handed, now time.Time) time.Duration {
	if s.desk.overstays(h) {
		return now.Sub(h.sent) + h.heldBefore
	}
	return s.desk.held(h, now)
}

// hasStalled is the rule. It takes a call, and the time for which the worker has had it.
func (s *stream) hasStalled(o *offered, index uint64, held time.Duration, now time.Time) bool {
	return index == o.decided+1 && o.casting.Load() == 0 && min(held, now.Sub(o.refusedAt)) >= s.stallLimit
}

// wordsOfSlowRuns returns what is due to be told of the calls in the worker's hands.
func (s *stream) wordsOfSlowRuns(now time.Time) (ops []txn.Op) {
	for _, h := range s.desk.timed() {
		held := s.held(h, now)
		switch {
		case held < s.stallLimit/2 && !h.timed, !s.counts(h):
		case h.told == s.news(h) && now.Sub(h.toldAt) < s.stallLimit/2:
		case !h.timed && (!s.speaks() || s.mayRecall(h)):
		case s.hasStalled(h.pair, h.open[0], held, now):
			ops = append(ops, s.tell(h, held, now))
		case !s.desk.overstays(h):
			ops = s.appendTry(ops, h, held, now)
		}
	}
	return ops
}

// sweep times the calls that hold up their pairs and are in no run. The worker has left those out of a ballot, or does
// not take their documents. While it owes no vote, sweep also says that the wait of any other call is not its fault.
func (s *stream) sweep(now time.Time) (ops []txn.Op) {
	if s.desk == nil || now.Sub(s.sweptAt) < s.stallLimit/sweepsPerLimit {
		return nil
	}
	if s.sweptAt = now; !s.speaks() {
		return s.standingBy(now)
	}
	for _, o := range s.pairs {
		first := [2]uint64{s.roundOf(o), o.decided + 1}
		if !s.waitsOutside(o) {
			o.waiting = [2]uint64{}
			continue
		}
		if o.waiting != first {
			o.waiting, o.waitingSince = first, now
			continue
		}
		held := now.Sub(o.waitingSince)
		if !o.isLeftOut() {
			o.waitingSince = now
		} else if s.hasStalled(o, first[1], held, now) {
			ops, o.waitingSince = append(ops, s.stall(o, first[1], held)), now
		}
		if len(s.desk.runs) == 0 && now.Sub(s.signedAt) >= s.stallLimit/signsPerLimit {
			ops, s.signedAt = append(ops, s.sign(o)), now
		}
	}
	return ops
}

// standingBy says that the worker is there, while the stream holds it back for another copy that may be dead.
func (s *stream) standingBy(now time.Time) []txn.Op {
	o := s.awaitedRedo(s.noted)
	if o == nil || !s.timesCalls() || now.Sub(s.signedAt) < s.stallLimit/signsPerLimit {
		return nil
	}
	s.signedAt = now
	return []txn.Op{s.sign(o)}
}

// waitsOutside reports whether the stream serves a pair whose first call is in no run.
func (s *stream) waitsOutside(o *offered) bool {
	return o.decided < o.received && s.serves(o) && (o.current == nil || o.current.open[0] > o.decided+1)
}

// isLeftOut reports whether such a call will be in no later run of its round either. If a later round has been
// announced, the call waits for a read, and that is the gateway's delay.
func (o *offered) isLeftOut() bool {
	return o.read > o.decided && !o.stale && o.round >= o.announced && o.early == nil
}

func (s *stream) stall(o *offered, index uint64, held time.Duration) txn.Op {
	op := s.sign(o)
	op.Index, op.Timeout = index, min(held, limit.Timeout)
	return op
}

// tell asks for a run's first call to stall.
func (s *stream) tell(h *handed, held time.Duration, now time.Time) txn.Op {
	h.tried, h.told, h.toldAt = s.news(h), s.news(h), now
	return s.stall(h.pair, h.open[0], held)
}

func (s *stream) renewal(o *offered, index uint64) txn.Op {
	op := o.from.op(txn.Renew, s.service, s.roundOf(o))
	op.Index = index
	return op
}

// appendTry has the ledger count the try of a run's first call, unless it has.
func (s *stream) appendTry(ops []txn.Op, h *handed, held time.Duration, now time.Time) []txn.Op {
	if h.tried == s.news(h) || s.isSpared(h, now) {
		return ops
	}
	h.tried, h.timed = s.news(h), false
	if !s.timesCalls() { // The ledger then times the try itself.
		return append(ops, s.tell(h, held, now))
	}
	try := s.renewal(h.pair, h.open[0])
	try.Timeout = min(held, limit.Timeout)
	return append(ops, try)
}

// counts reports whether the run's pair waits for it.
func (s *stream) counts(h *handed) bool {
	return h.pair.current == h && !h.recalled && s.serves(h.pair) && (h.early == nil || h.open[0] <= h.pair.received)
}

// isSpared reports whether a run in hand is no try yet. If it is in vain, its first call needs a whole limit after it.
// But that call may hang, so it is spared for one limit only.
func (s *stream) isSpared(h *handed, now time.Time) bool {
	return s.inVain(h) && s.desk.held(h, now) < s.stallLimit
}

// news is what there is to tell the ledger of a run in hand.
func (s *stream) news(h *handed) [2]uint64 { return [2]uint64{s.roundOf(h.pair), h.open[0]} }

// inherit takes the first run of a round, whose first call may have used up some of its limit without this copy.
func (s *stream) inherit(o *offered, status *ferryv1.PairStatus) []txn.Op {
	ops := s.replacing()
	if s.desk != nil {
		if o.current.timed = status.HandedOver; status.HandedOver || status.Renewals > 0 {
			o.inherited = status.Inbound + 1
		}
		return ops
	}
	// This stream cannot time its worker, so the ledger's limit must begin again.
	waited := time.Duration(s.notedMs-status.HeldSinceUnixMs) * time.Millisecond
	late := status.Hold == ferryv1.Hold_HOLD_WORKER && waited > time.Duration(patience(s.limits))*s.limits.Interval
	if late && status.Renewals < txn.MaxRenewals {
		ops = append(ops, s.renewal(o, status.Inbound+1))
	}
	return ops
}

// leaving returns the tries of a stream that ends, since a call in hand may be what stopped the worker. The next stream
// offers a run's first call alone.
func (s *stream) leaving() []txn.Op {
	ops := s.givingUp(func(h *handed) bool { return !s.desk.isGuess(h) })
	for _, o := range s.pairs {
		if s.timesCalls() && s.speaks() && s.waitsOutside(o) && o.isLeftOut() && o.casting.Load() == 0 {
			ops = append(ops, s.renewal(o, o.decided+1))
		}
	}
	return ops
}

func (s *stream) givingUp(blamed func(*handed) bool) (ops []txn.Op) {
	for _, h := range s.desk.inHand() {
		if s.counts(h) && s.speaks() && blamed(h) {
			ops = s.appendTry(ops, h, 0, time.Now())
		}
	}
	return ops
}

// timed returns the runs whose first calls the worker is at.
func (d *desk) timed() []*handed {
	runs := slices.Clip(d.inHand())
	for from := range d.unfinished {
		for _, h := range d.byCaller[from] {
			if d.overstays(h) {
				runs = append(runs, h)
			}
		}
	}
	return runs
}

// excuse takes time in which the gateway itself stood still, and so may have left a vote unread.
func (s *stream) excuse(span time.Duration) {
	if span > 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.desk.carrying += span
	}
}

// take keeps the pairs of a poll's votes from stalling, until letGo.
func (p *poll) take() {
	for _, own := range p.own {
		if own.on != nil {
			own.on.casting.Add(1)
		}
	}
}

// letGo is told whether the gateway has refused the votes.
func (p *poll) letGo(refused bool) {
	for _, own := range p.own {
		if own.on == nil {
			continue
		}
		if refused {
			own.stream.mu.Lock()
			own.on.refusedAt = time.Now()
			own.stream.mu.Unlock()
		}
		own.on.casting.Add(-1)
	}
}
