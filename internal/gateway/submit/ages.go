package submit

import (
	"slices"
	"time"
)

// ages tells how long a flow's calls have been open, from their counts alone, as if they left in the order of their
// coming. So it covers the calls of other gateways too, and a few prompt calls cannot hide a queue.
type ages struct {
	// entered counts all calls so far. marks has some of the open ones, oldest first.
	entered int
	marks   []mark
	// longest is the most that a call has taken since it was last cleared.
	longest time.Duration
}

// A mark is when the call with a number came.
type mark struct {
	number int
	at     time.Time
}

// enter adds calls. Marks get sparser as the oldest ages, so an outage leaves few.
func (a *ages) enter(calls int, now time.Time) {
	if last := len(a.marks) - 1; last < 0 || now.Sub(a.marks[last].at) >= max(markGap, a.age(now)/markParts) {
		a.marks = append(a.marks, mark{a.entered + 1, now})
	}
	a.entered += calls
}

// leave takes out all but the newest calls. The last mark that it passes stands for the calls up to the next.
func (a *ages) leave(open int, now time.Time) {
	left := a.entered - open
	if len(a.marks) == 0 || a.marks[0].number > left {
		return
	}
	a.longest = max(a.longest, a.age(now))
	next := slices.IndexFunc(a.marks, func(m mark) bool { return m.number > left+1 })
	if next < 0 {
		next = len(a.marks)
	}
	if a.marks = a.marks[next-1:]; open == 0 {
		a.marks = nil
	} else {
		a.marks[0].number = left + 1
	}
}

// age is that of the oldest open call.
func (a *ages) age(now time.Time) time.Duration {
	if len(a.marks) == 0 {
		return 0
	}
	return now.Sub(a.marks[0].at)
}

// A trend tells a queue that stays from one that drains, as that of an outage or a single burst does.
type trend struct {
	// shortest is the fewest calls that were open. A lap began with so many, and ends when as many have passed.
	shortest, lap, passed int
	// stood says that in the last whole lap new calls took the places of nearly all that passed.
	stood bool
	// spilled counts the calls that would have joined the queue, had their shares had room.
	spilled int
}

// stays takes a period. The watch begins again if there is no queue, or if the flow has only just resumed.
func (t *trend) stays(open, passed int, queued, resumed bool) bool {
	if !queued || resumed {
		*t = trend{shortest: open, lap: open}
		return false
	}
	if t.passed += passed; t.passed >= t.lap {
		t.stood, t.lap, t.passed = t.lap-open < t.passed/standingParts, open, 0
	}
	t.shortest = min(t.shortest, open)
	grown := open+t.spilled > t.shortest+t.shortest/growthToLimit
	t.spilled = 0
	return t.stood || grown
}

// A probe tells a queue that nobody states from a callee that just takes long. Under a limit, a queue's wait falls with
// its length. If fewer calls take as long, the limit only lowers the pace, and with that itself.
type probe struct {
	// began is when the limit did. open and took are of the period with which later ones are compared.
	began time.Time
	open  int
	took  time.Duration
}

// findsDistance takes a period, and whether such a limit holds.
func (p *probe) findsDistance(open int, took time.Duration, limited bool, now time.Time) (found bool) {
	switch {
	case !limited || p.began.IsZero():
		*p = probe{began: now}
	case took > now.Sub(p.began): // These calls came before the limit.
	case open > p.open || took < p.took*7/8:
		p.open, p.took = open, took
	case open <= p.open*2/3:
		*p, found = probe{began: now}, true
	}
	return found
}
