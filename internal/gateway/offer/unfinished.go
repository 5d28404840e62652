package offer

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/txn"
)

// A worker may open a stream while it is still at runs of an earlier one. Like a void run, each takes up a hand and
// holds up its pair until it is dropped (W6). They are not among the desk's runs, since no vote is owed for them.

func unfinishedOf(req *ferryv1.OffersRequest) map[caller]*ferryv1.UnfinishedRun {
	unfinished := map[caller]*ferryv1.UnfinishedRun{}
	for _, run := range req.Unfinished {
		unfinished[callerOf(run.Pair)] = run
	}
	return unfinished
}

// clearsOf returns the operations that tell the ledger which calls have not crashed the worker.
func clearsOf(service string, outlived []*ferryv1.UnfinishedRun) (ops []txn.Op, _ *ferryv1.Failure) {
	for _, run := range outlived {
		e := submit.Entry{Op: callerOf(run.Pair).op(txn.Clear, service, run.Round)}
		if e.Check(run.Pair.GetLane()); e.Failure != nil {
			return nil, e.Failure
		}
		e.Op.Index = run.Index
		ops = append(ops, e.Op)
	}
	return ops, nil
}

// hands is how many of the desk's runs the worker can have in progress.
func (d *desk) hands() int { return d.concurrency - len(d.unfinished) }

// finishes reports whether a ballot ends an unfinished run.
func (d *desk) finishes(ballot *ferryv1.Ballot) bool {
	run := d.unfinished[callerOf(ballot.Pair)]
	return ballot.Dropped && run != nil && run.Round == ballot.Round
}

// finish frees the hand of a pair's unfinished run, if it has one.
func (d *desk) finish(from caller, now time.Time) {
	if d.unfinished[from] != nil {
		delete(d.unfinished, from)
		d.owedSince, d.heardAt = now, now
		d.line(from, now)
	}
}

// owed returns the runs in hand, and then those that only unfinished ones keep from being so.
func (d *desk) owed() []*handed {
	if d.hands() == 0 {
		return d.runs[:min(len(d.runs), d.concurrency)]
	}
	runs := slices.Clip(d.inHand())
	for from := range d.unfinished {
		runs = append(runs, d.byCaller[from]...)
	}
	return runs
}

// overstays reports whether a run waits for an unfinished one, which is at the same call.
func (d *desk) overstays(h *handed) bool {
	return h.behind && d.unfinished[h.pair.from].GetIndex() == h.open[0]
}

// leaveToOthers refuses a shared copy that has no free hand, unless no other is in the crew.
func (s *stream) leaveToOthers(ctx context.Context) *ferryv1.Failure {
	if s.desk.hands() > 0 {
		return nil
	}
	lots, failure := s.readLots(ctx, s.height)
	if !slices.ContainsFunc(copiesOf(lots), func(name uint32) bool { return name != s.replaces }) {
		return failure
	}
	if slices.Contains(copiesOf(lots), s.replaces) {
		_, failure = s.cast(ctx, []txn.Op{s.crewOp(txn.Leave, s.replaces)}, func() {})
	}
	return cmp.Or(failure, s.signFromOutside(ctx),
		noPlace("unfinished runs take up all of this copy's concurrency, so others have the pairs"))
}

// signFromOutside shows the ledger that a copy which is refused is at work, in case the others are dead. The sign is
// that of a shift which never votes, so it moves no pair and times no call. An idle ledger gets none.
func (s *stream) signFromOutside(ctx context.Context) *ferryv1.Failure {
	req := &ledgerv1.HeldRequest{Service: s.service, Limit: uint32(firstStride)}
	held, failure := s.gateway.Held(ctx, s.height, req)
	at := slices.IndexFunc(held.GetPairs(), func(p *ferryv1.PairStatus) bool {
		return p.Hold == ferryv1.Hold_HOLD_WORKER
	})
	if at < 0 {
		return failure
	}
	res, failure := s.gateway.Inbox(ctx, held.Height, &ledgerv1.InboxRequest{Service: s.service})
	if failure == nil {
		waiting, shift := held.Pairs[at], txn.Baton{Version: res.Version}.Begin(rand.Uint32())
		sign := callerOf(waiting.Pair).op(txn.Sign, s.service, shift.Round(waiting.Round))
		sign.Accept = true
		s.post(sign)
	}
	return failure
}
