package offer

import (
	"bytes"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

// An early run has calls that are in no block yet (W7). Until they are known to have arrived as they were offered, its
// votes go out only in ballots that name their digest, and its pair gets no other run. So no vote that counts on a
// false call can take effect. If they do not arrive so, the stream ends the pair's round. See journal/early-offers.md.

// An early run's calls have so long to arrive, beside the ledger's finality.
const arrivalTime, arrivalBlocks = 2 * time.Second, 10

// early is what a stream knows of an early run.
type early struct {
	pair  *offered
	round uint64
	// unsure has the last of its calls, which are not known to have arrived as they were offered.
	unsure []*ferryv1.WaitingCall
	// flying counts its early ballots that have no result yet. held has those that had no effect, to be cast again.
	flying int
	held   []txn.Op
	// void says that its round is over, or is being ended.
	void  bool
	lapse *time.Timer
	// shown is when a block first showed that one of its calls waits, or zero.
	shown time.Time
}

// shownFor is how long blocks have shown that a run's pair waits. Only from then do other copies show that they live.
func (h *handed) shownFor(now time.Time) time.Duration {
	switch {
	case h.early == nil:
		return now.Sub(h.sent)
	case h.early.shown.IsZero():
		return 0
	}
	return now.Sub(h.early.shown)
}

// noteShown takes a block that leaves a pair with calls up to an index.
func (o *offered) noteShown(last, height uint64) {
	if h := o.current; h != nil && h.early != nil && h.early.shown.IsZero() && last >= h.open[0] {
		h.early.shown, o.firstSince = time.Now(), max(o.firstSince, height)
	}
}

// covers reports whether the calls up to an index are known to be those that were offered.
func (e *early) covers(index uint64) bool { return len(e.unsure) == 0 || index < e.unsure[0].Index }

// isTestable reports whether a read could now tell if the next of the calls has arrived as it was offered. One that is
// decided can no longer be read, but a ballot that is on its way may be what decided it.
func (e *early) isTestable() bool {
	o := e.pair
	return !e.void && !e.covers(max(o.received, o.decided)) && (e.flying == 0 || e.covers(o.decided))
}

func (s *stream) arrivalWait() time.Duration {
	return arrivalTime + arrivalBlocks*s.limits.Interval + s.limits.Finality
}

// incomingOf returns the calls that a pair's early run could have now.
func (s *stream) incomingOf(o *offered, room uint64) []*ferryv1.WaitingCall {
	last := max(o.received, o.decided)
	calls := s.incoming.after(o.from, last)
	if len(calls) == 0 || o.read < last || o.early != nil || !s.shift.held || !s.serves(o) {
		return nil
	}
	// A call that is short of time is left to the rules for passing.
	soonMs, size := max(time.Now().UnixMilli()+s.marginMs(o), o.passBeforeMs), 0
	for i, call := range calls {
		if size += len(call.Payload); uint64(i) == min(room, txn.EarlyCalls) || size > txn.EarlyBytes ||
			call.Index != last+1+uint64(i) || call.DeadlineUnixMs < soonMs {
			return calls[:i]
		}
	}
	return calls
}

// earlyRun returns nil if the pair that has just been read has no call to offer early.
func (s *stream) earlyRun(o *offered, inbox *ledgerv1.Inbox) *ferryv1.Run {
	calls := slices.Clone(s.incomingOf(o, o.room))
	if len(calls) == 0 {
		return nil
	}
	last := calls[len(calls)-1].Index
	if s.incoming.after(o.from, last); inbox.Barred || inbox.Pair.AwaitsAck {
		return nil
	}
	if o.decided >= o.received {
		o.firstSince = o.height
	}
	run := s.runOf(o, inbox.Pair.Pair, calls)
	e := &early{pair: o, round: run.Round, unsure: calls}
	e.lapse = time.AfterFunc(s.arrivalWait(), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if o.early == e && max(o.received, o.decided) < last && s.request.Err() == nil {
			s.retract(e)
		}
	})
	o.early, o.current.early, run.Early, run.Round = e, e, true, run.Round^txn.EarlyMark
	return run
}

// compare takes a read of a pair that has an early run.
func (s *stream) compare(e *early, inbox *ledgerv1.Inbox) {
	if !e.isTestable() {
		return
	}
	if !e.covers(e.pair.decided) {
		s.retract(e)
		return
	}
	arrived := inbox.Calls
	for len(arrived) > 0 && e.covers(arrived[0].Index) {
		arrived = arrived[1:]
	}
	for i, offered := range e.unsure {
		if offered.Index > inbox.Through {
			break
		}
		if i == len(arrived) || !isSame(offered, arrived[i]) {
			s.retract(e)
			return
		}
	}
	s.confirm(e, inbox.Through)
}

func isSame(offered, arrived *ferryv1.WaitingCall) bool {
	return offered.Index == arrived.Index && offered.DeadlineUnixMs == arrived.DeadlineUnixMs &&
		offered.Long == arrived.Long && arrived.Deal == nil && bytes.Equal(offered.Payload, arrived.Payload)
}

// confirm notes that the calls up to an index have arrived as they were offered. Votes on those are like any others.
func (s *stream) confirm(e *early, index uint64) {
	if e.void {
		return
	}
	for o := e.pair; !e.covers(index); e.unsure = e.unsure[1:] {
		o.read, o.received = max(o.read, e.unsure[0].Index), max(o.received, e.unsure[0].Index)
	}
	e.held = slices.DeleteFunc(e.held, func(op txn.Op) bool {
		sure := e.covers(op.LastVoted())
		if sure {
			op.Kind = txn.Ballot
			s.post(op)
		}
		return sure
	})
	if len(e.unsure) == 0 && e.pair.early == e {
		e.pair.early = nil
		e.lapse.Stop()
	}
}

// retract ends the run's round. The read that finds it over has the worker told.
func (s *stream) retract(e *early) {
	o := e.pair
	if e.void {
		return
	}
	e.void = true
	s.log.Info("voiding an early offer, whose calls have not arrived as they were offered", "service", s.service,
		"caller", o.from.address(), "lane", o.from.lane, "index", e.unsure[0].Index)
	s.postThen([]txn.Op{o.from.op(txn.Retract, s.service, e.round)}, func(height uint64) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if o.early != e {
			return
		}
		if h := o.current; h != nil {
			s.desk.void(h, time.Now())
		}
		o.stale, s.readFrom = true, max(s.readFrom, height)
		s.review(o)
		wake.Raise(s.wake)
	})
}

// startOver forgets a pair's offers, since a read has shown that their round is over. An early run's calls may never be
// offered again or decided, so the worker is told at once.
func (s *stream) startOver(o *offered) {
	if e := o.early; e != nil {
		e.void, o.early = true, nil
		e.lapse.Stop()
		s.voids = append(s.voids, &ferryv1.Run{Pair: s.pairOf(o), Round: e.round, Restart: true, Height: s.height})
	}
	o.restart()
}

// takeVoids returns the empty runs that say which early ones are void.
func (s *stream) takeVoids() (voids []*ferryv1.Run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	voids, s.voids = s.voids, nil
	return voids
}

// unmark returns a ballot on one of the stream's early runs with its true round, or else nil. It also returns that run,
// unless all of the round's calls that were offered early are known to have arrived.
func (s *stream) unmark(ballot *ferryv1.Ballot) (*ferryv1.Ballot, *early) {
	if !s.asksEarly {
		return nil, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	plain := &ferryv1.Ballot{
		Pair: ballot.Pair, Round: ballot.Round ^ txn.EarlyMark, Votes: ballot.Votes, Dropped: ballot.Dropped,
	}
	// A run's last ballot may have overtaken this one, and taken the run off the desk.
	if o := s.pairs[callerOf(ballot.Pair)]; o != nil && s.serves(o) && plain.Round == s.shiftOf(o).Round(o.round) {
		return plain, o.early
	}
	if h, _ := s.desk.find(plain); h != nil && h.early != nil {
		return plain, h.early
	}
	return nil, nil
}

// bind completes an early ballot, which is then owed a call of landed. One whose calls are all known to have arrived
// becomes a plain one.
func (s *stream) bind(e *early, op *txn.Op) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := op.LastVoted()
	if e.covers(last) {
		op.Kind = txn.Ballot
		return
	}
	digest := txn.NewOffersDigest()
	for _, call := range e.unsure {
		if call.Index <= last {
			digest.Add(call.Index, call.DeadlineUnixMs, call.Long, call.Payload)
		}
	}
	op.Kind, op.Index, op.Digest = txn.EarlyBallot, e.unsure[0].Index, digest.Sum()
	e.flying++
}

// landed takes an early ballot's result. counted is false if that is unknown.
func (s *stream) landed(e *early, op txn.Op, counted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if e.flying--; counted {
		s.confirm(e, op.LastVoted())
	} else if !e.void {
		e.held = append(e.held, op)
		s.confirm(e, 0)
	}
	s.review(e.pair)
	wake.Raise(s.wake)
}
