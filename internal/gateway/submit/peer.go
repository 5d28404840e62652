package submit

import (
	"cmp"
	"slices"
	"time"
)

// A peerFlow is the calls to one peer, from admission until their outcome.
//
// A route carries in order. So a call that is open when one from a later block has ended waits for its own pair,
// which must not count against others (P5), and is let out. The ledger holds such pairs back itself (R8). But at a peer
// that is known to be overloaded most pairs may be waiting, so there a block's calls count while any of them still end.
type peerFlow struct {
	flow
	// saved has the open calls that are saved, oldest first.
	saved []savedCalls
	// usual is the time from a call's block to its outcome's, or zero before the first.
	usual time.Duration
	// reached is the last block that has saved a call with an outcome.
	reached uint64
	// ended is about the present block's outcomes.
	ended endedCalls
	// callees remembers a few stays.
	callees
	// overstay is the wait with which later ones under the limit are compared, or zero.
	overstay wait
}

// A wait is the age of calls at their outcome, and how many were open when they were saved.
type wait struct {
	age  time.Duration
	open int
}

type savedCalls struct {
	height uint64
	// count is of those that are still open, and beside of all that were open with them at first.
	count, beside int
	at, lastEnded time.Time
}

type endedCalls struct {
	count int
	// timed leaves out those that ran out of time, which says nothing of how long the way is. The sums are theirs.
	timed, besides int
	youngest, ages time.Duration
	// lateCallees counts those that were noted.
	lateCallees int
}

func (p *peerFlow) save(height uint64, now time.Time) {
	if len(p.saved) == 0 || p.saved[len(p.saved)-1].height != height {
		p.saved = append(p.saved, savedCalls{height: height, beside: p.open, at: now, lastEnded: now})
	}
	p.saved[len(p.saved)-1].count++
}

// end notes an outcome. It may be that of another gateway's call, which then stands for one of this one's.
func (p *peerFlow) end(savedHeight uint64, callee string, timedOut bool, now time.Time) {
	p.reached = max(p.reached, savedHeight)
	at, found := slices.BinarySearchFunc(p.saved, savedHeight,
		func(s savedCalls, height uint64) int { return cmp.Compare(s.height, height) })
	if !found || p.saved[at].count == 0 {
		return
	}
	saved, e := &p.saved[at], &p.ended
	saved.count, saved.lastEnded, e.count = saved.count-1, now, e.count+1
	if age := now.Sub(saved.at); !timedOut {
		e.timed, e.ages, e.youngest = e.timed+1, e.ages+age, min(cmp.Or(e.youngest, age), age)
		e.besides += saved.beside
		late := p.isLate(age)
		if late && !p.late[callee].Equal(now) && e.lateCallees < manyCallees {
			p.noteLate(callee, now)
			e.lateCallees++
		}
		p.judge(callee, !late, now)
	}
}

func (p *peerFlow) isLate(age time.Duration) bool { return p.usual > 0 && age-p.usual >= leastBlock }

// isDistance takes each wait under a limit, and reports whether it is one that no limit shortens. A queue's wait falls
// with its length. If instead the callee just takes so long, fewer calls only lower the pace, and with it the limit.
func (p *peerFlow) isDistance(w wait, limits Limits) bool {
	before := p.overstay
	halved := w.open <= before.open/2
	switch {
	case w.age-p.usual <= limits.tolerated()+leastBlock/2:
		p.overstay = wait{}
	case halved && w.age >= before.age*7/8 && w.age <= before.age*9/8:
		p.overstay = wait{}
		return true
	case halved || w.open > before.open || w.age > before.age*9/8:
		p.overstay = w
	}
	return false
}

// finishBlock comes after a block's outcomes.
func (p *peerFlow) finishBlock(now time.Time, limits Limits) {
	ended, limit, passed := p.ended, p.limit(now), 0
	for ; len(p.saved) > 0; p.saved = p.saved[1:] {
		first := &p.saved[0]
		stuck := first.height < p.reached && (limit == 0 || now.Sub(first.lastEnded) > p.stay)
		if first.count > 0 && !stuck {
			break
		}
		passed += first.count
	}
	p.open, p.ended = p.open-ended.count-passed, endedCalls{}
	if ended.timed == 0 {
		return
	}
	left, age := ended.count+passed, ended.youngest
	if limit > 0 {
		left, age = ended.count, ended.ages/time.Duration(ended.timed)
	}
	// A wait behind other calls must not pass for distance. Under the least limit there is none.
	queued := limit > leastLimit || limit == 0 && p.hasGrown()
	if limit == 0 {
		p.overstay = wait{}
	}
	switch {
	case p.usual == 0 || limit > 0 && p.isDistance(wait{age, ended.besides / ended.timed}, limits):
		p.usual = age
	case age < p.usual:
		p.usual -= (p.usual - age) / usualFallParts
	case !queued:
		p.usual += min(age-p.usual, toleratedWait) / usualRiseParts
	}
	if p.delay != nil && now.Sub(p.moved) > limits.lateAfter() {
		p.delay.interrupted = true
	}
	p.advance(now, left, limits.saving()+p.usual, age-p.usual, limits)
	p.forgetBefore(now.Add(-silentStays * p.stay))
}
