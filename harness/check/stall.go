package check

import (
	"sort"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/record"
)

// W4's first margin.
const (
	marginBlocks  = 3
	leastMarginMs = 500
)

// stalls follows a pair's verdicts in order, for the two grounds on which a call may be rolled back as stalled.
type stalls struct {
	limitMs int64
	// arrivals are the pair's positions in its destination's Arrivals.
	arrivals []uint32
	// previousMs is the block time of the last verdict. The next call cannot have held the pair before it.
	previousMs int64
	// firstOffered is the lowest index that the worker was shown, or 0. It cannot have voted before that one arrived.
	firstOffered uint32
	// marginMs and cutoffMs are the most that W4 allows. Votes that come late leave no record, so a worker that could
	// have been voting at an expiry is taken to have been.
	marginMs, cutoffMs int64
	// expiredAt is the last block in which a call expired. A block ends one round that way at most, and not before a
	// call that a vote decides.
	expiredAt uint32
	// lagMs is the time that the last call to be decided by a vote took from its arrival. A pass's margin follows that.
	// earlierMs is the most that earlier margins reach, since a gateway sees an expiry before the verdicts ahead of it.
	lagMs, earlierMs int64
}

func (j *pairJudge) blockTimeMs(height uint32) int64 { return j.destination.Blocks[height-1].TimeMs }

func (j *pairJudge) firstOffered(offers []uint32) (lowest uint32) {
	for _, position := range offers {
		if index := j.destination.Offers[position].Index; lowest == 0 || index < lowest {
			lowest = index
		}
	}
	return lowest
}

// couldBeVoting reports whether the worker may have been shown a call of the pair before a block.
func (j *pairJudge) couldBeVoting(height uint32) bool {
	arrived, seen := j.arrivalOf(j.stalls.firstOffered)
	return j.stalls.firstOffered > 0 && (!seen || arrived < height)
}

// arrivalOf returns the block by whose end a worker's call was seen to wait.
func (j *pairJudge) arrivalOf(index uint32) (height uint32, seen bool) {
	arrivals := j.stalls.arrivals
	at := sort.Search(len(arrivals), func(i int) bool { return j.destination.Arrivals[arrivals[i]].Last >= index })
	if at == len(arrivals) {
		return 0, false
	}
	return j.destination.Arrivals[arrivals[at]].Height, true
}

// noteVerdict comes after the verdict has been judged.
func (j *pairJudge) noteVerdict(verdict *record.Verdict) {
	s := &j.stalls
	s.previousMs = j.blockTimeMs(verdict.Height)
	if j.served {
		j.notePasses(verdict)
	}
	switch {
	case voted(verdict):
		s.marginMs, s.expiredAt = 0, 0
	case verdict.Reason == contract.Expired && verdict.Height != s.expiredAt && j.couldBeVoting(verdict.Height):
		s.marginMs = min(max(2*s.marginMs, marginBlocks*j.destination.IntervalMs, leastMarginMs), s.limitMs)
		s.cutoffMs, s.expiredAt = max(s.cutoffMs, s.previousMs+s.marginMs), verdict.Height
	}
}

func voted(verdict *record.Verdict) bool {
	return verdict.Reason <= contract.Refused || verdict.Reason == contract.Pending
}

// notePasses allows for the calls that a gateway may pass after an expiry.
func (j *pairJudge) notePasses(verdict *record.Verdict) {
	s, intervalMs := &j.stalls, j.destination.IntervalMs
	reachMs := func() int64 {
		return s.previousMs + min(max(max(s.lagMs, intervalMs)+(marginBlocks-1)*intervalMs, leastMarginMs), s.limitMs)
	}
	if arrived, seen := j.arrivalOf(verdict.Index); seen && voted(verdict) {
		s.earlierMs = max(s.earlierMs, reachMs())
		s.lagMs = s.previousMs - j.blockTimeMs(arrived)
	}
	// It passes none unless it has another call to offer.
	arrived, seen := j.arrivalOf(s.firstOffered)
	beforeMs := max(s.earlierMs, reachMs())
	if verdict.Reason == contract.Expired && s.firstOffered > 0 && (!seen || j.blockTimeMs(arrived) < beforeMs) {
		s.cutoffMs = max(s.cutoffMs, beforeMs)
	}
}

// judgeStall holds a call that was rolled back as stalled to R5 and W4.
func (j *pairJudge) judgeStall(index uint32, s *slot, spec *app.Spec, deadlineMs int64) {
	if deadlineMs < j.stalls.cutoffMs {
		return
	}
	// A full window makes a call that sends a follow-on call not ready, and a worker may be away for any call.
	couldLast := j.served || spec == nil || spec.Behaviour&app.FollowOn != 0 || int64(spec.StallMs) > j.stalls.limitMs
	heldMs := j.blockTimeMs(s.verdict.Height) - max(j.stalls.previousMs, j.blockTimeMs(j.earliestArrival(index, s)))
	switch {
	case !couldLast:
		j.violate(WrongVerdict, index, "stalled, though it was ready after %d ms and the limit is %d ms",
			spec.StallMs, j.stalls.limitMs)
	case heldMs < j.stalls.limitMs:
		j.violate(WrongVerdict, index, "stalled, though it held its pair for %d ms at most and the limit is %d ms",
			heldMs, j.stalls.limitMs)
	}
}

// earliestArrival is a block of the destination before which the call was not there.
func (j *pairJudge) earliestArrival(index uint32, s *slot) uint32 {
	if j.served {
		if arrived, seen := j.arrivalOf(index); seen {
			return min(arrived, s.verdict.Height)
		}
		return s.verdict.Height
	}
	// Nothing announces a contract's call, but it cannot arrive before it is saved. The two blocks that were
	// planned last before then may have been cut late.
	savedUs, blocks := j.source.Blocks[s.send.Height-1].CutUs, j.destination.Blocks[:s.verdict.Height]
	plannedBefore := sort.Search(len(blocks), func(i int) bool { return blocks[i].CutUs >= savedUs })
	return uint32(max(plannedBefore-1, 1))
}
