package offer

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

// A call that expires after it was offered voids its pair's later votes (W3), and in a backlog some call always would.
// So while a pair's calls are expiring, those that no vote could reach in time are passed in place of being offered
// (W4). See journal/passes.md.

const (
	// The margin is the pair's last time from an offer to its verdict, of a block at least, and spareMarginBlocks.
	spareMarginBlocks = 2
	leastMargin       = 500 * time.Millisecond
	// A read for a run of some length asks for passingFactor times as many calls, and passingExtra more.
	passingFactor, passingExtra = 2, 8
)

// expiries is what a stream knows of a pair's deadlines, in block time.
type expiries struct {
	// Calls with a deadline before passBeforeMs are passed. Verdicts alone have raised it to provenMs.
	passBeforeMs, provenMs int64
	// voting says that the worker has voted on the pair. One that is dead has no live call given up for it.
	voting bool
	// offeredAt has the block time of each batch of undecided offers.
	offeredAt []offerTime
	// lag follows the time from an offer to its verdict, as of the block at laggedMs.
	lag      time.Duration
	laggedMs int64
	// doubledMs doubles with each block in which calls expire while the worker is voting, until a vote decides one. The
	// last such block was at doubledAtMs.
	doubledMs, doubledAtMs int64
	// passing says that the pair waits for its passes to run. The other calls up to sifted were in time when those were
	// made, and the wait does not count against them: each pass would otherwise lead to more.
	passing bool
	sifted  uint64
}

type offerTime struct {
	through uint64
	timeMs  int64
}

func (e *expiries) restart() { e.passBeforeMs, e.offeredAt, e.sifted = e.provenMs, nil, 0 }

func (e *expiries) noteOffers(through uint64, timeMs int64) {
	if last := len(e.offeredAt) - 1; last >= 0 && e.offeredAt[last].timeMs == timeMs {
		e.offeredAt = e.offeredAt[:last]
	}
	e.offeredAt = append(e.offeredAt, offerTime{through, timeMs})
}

func (s *stream) marginMs(o *offered) int64 {
	margin := max(o.lag, s.limits.Interval) + spareMarginBlocks*s.limits.Interval
	return min(max(margin, leastMargin), s.stallLimit).Milliseconds()
}

// noteDeadlines takes a verdict, and the time of its block.
func (s *stream) noteDeadlines(o *offered, index uint64, reason contract.Reason, timeMs int64) {
	for len(o.offeredAt) > 0 && o.offeredAt[0].through < index {
		o.offeredAt = o.offeredAt[1:]
	}
	if reason <= contract.Refused {
		// One slow call says little of the next, and a margin that has shrunk holds for earlier expiries too.
		beforeMs, most := s.marginMs(o), o.lag
		if timeMs > o.laggedMs {
			most = 2 * max(o.lag, s.limits.Interval+s.limits.Finality)
		}
		if o.lag, o.laggedMs, o.doubledMs = 0, timeMs, 0; len(o.offeredAt) > 0 {
			o.lag = min(time.Duration(timeMs-o.offeredAt[0].timeMs)*time.Millisecond, most)
		}
		shrunkMs := max(0, beforeMs-s.marginMs(o))
		o.passBeforeMs, o.provenMs = o.passBeforeMs-shrunkMs, o.provenMs-shrunkMs
	}
	if reason == contract.Expired {
		o.provenMs = timeMs + max(s.marginMs(o), s.lateMarginMs(o, timeMs))
		o.passBeforeMs = max(o.passBeforeMs, o.provenMs)
	}
}

// lateMarginMs takes an expiry, and returns the margin that it calls for. With too short a margin no vote is ever in
// time, so none would show how long they take.
func (s *stream) lateMarginMs(o *offered, timeMs int64) int64 {
	if o.voting && timeMs > o.doubledAtMs {
		firstMs := (1 + spareMarginBlocks) * s.limits.Interval.Milliseconds()
		o.doubledMs, o.doubledAtMs = min(max(2*o.doubledMs, firstMs), s.stallLimit.Milliseconds()), timeMs
	}
	if len(o.offeredAt) == 0 {
		return 0
	}
	return min(o.doubledMs, 2*(timeMs-o.offeredAt[0].timeMs))
}

// attachmentBytes bounds what one takes in a response.
const attachmentBytes = 80

// sift returns the calls of a read to offer, and passes those among them that are too late. It moves the pair on to
// the next call that can be offered, so that the ledger never comes to a late one before its pass does.
func (s *stream) sift(o *offered, inbox *ledgerv1.Inbox) (offers []*ferryv1.WaitingCall) {
	var passes []txn.Cast
	_, nowMs := s.feed.Tip()
	passing, through, bytes := s.speaks(), inbox.Through, 0
	// The call with the most time left is always tried.
	latestMs := int64(math.MaxInt64)
	if !o.voting {
		latestMs = 0
	} else if through >= o.received {
		latestMs = 0
		for _, call := range inbox.Calls {
			latestMs = max(latestMs, call.DeadlineUnixMs+s.aheadMs)
		}
	}
	var lastOfferMs int64
	for _, call := range inbox.Calls {
		deadlineMs := call.DeadlineUnixMs + s.aheadMs
		// The read may be older than the last block taken in, and a verdict has then set the margin from its own time.
		if deadlineMs < nowMs && call.Index > o.decided {
			o.passBeforeMs = max(o.passBeforeMs, s.notedMs+s.marginMs(o))
		}
		if passing && (deadlineMs < nowMs || call.Index > o.sifted && deadlineMs < min(o.passBeforeMs, latestMs)) {
			passes = append(passes, txn.Cast{Index: call.Index, Answer: txn.Passes})
			continue
		}
		bytes += len(call.Payload) + proto.Size(call.Deal) + len(call.Attachments)*attachmentBytes
		if uint64(len(offers)) == o.room || len(offers) > 0 && bytes > s.runBytes() {
			through = call.Index - 1
			break
		}
		offers, lastOfferMs = append(offers, call), o.passBeforeMs
	}
	if passing && o.passBeforeMs > nowMs && through == inbox.Through && through < o.received && len(offers) > 1 {
		// The last offer is read again, and no expiry behind it may have it passed.
		o.passBeforeMs = lastOfferMs
		through, offers = offers[len(offers)-1].Index-1, offers[:len(offers)-1]
		passes = slices.DeleteFunc(passes, func(pass txn.Cast) bool { return pass.Index > through })
	}
	ballots := s.appendBallots(nil, o.from.op(txn.Ballot, s.service, s.shiftOf(o).Round(o.round)), passes)
	if len(passes) > 0 && s.crew != nil && s.timesCalls() {
		s.awaitPasses(o, ballots)
		o.noteOffers(through, nowMs) // The next margin must allow for this wait.
		o.sifted, through = max(o.sifted, through), passes[0].Index-1
		offers = slices.DeleteFunc(offers, func(call *ferryv1.WaitingCall) bool { return call.Index > through })
	} else {
		s.passes = append(s.passes, ballots...)
	}
	if o.read = max(o.read, through); len(offers) > 0 {
		o.noteOffers(through, nowMs)
	}
	return offers
}

// awaitPasses keeps a crew's pair from being read until its passes have run. The ledger then hides those calls from
// every copy. So none is offered after a later one, whose reservation outlasts its round. See journal/webhook-order.md.
func (s *stream) awaitPasses(o *offered, ballots []txn.Op) {
	o.passing = true
	s.postThen(ballots, func(height uint64) {
		s.mu.Lock()
		defer s.mu.Unlock()
		o.passing, s.readFrom = false, max(s.readFrom, height)
		s.review(o)
		wake.Raise(s.wake)
	})
}

// postPasses waits for the worker's first vote, since a pass would take the baton for a worker that may be dead.
func (s *stream) postPasses() {
	if !s.shift.bidding() {
		s.post(s.passes...)
		s.passes = nil
	}
}
