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

// restart takes the open calls to have come now.
func (a *ages) restart(open int, now time.Time) {
	if a.marks = nil; open > 0 {
		a.marks = []mark{{a.entered - open + 1, now}}
	}
}

// age is that of the oldest open call.
func (a *ages) age(now time.Time) time.Duration {
	if len(a.marks) == 0 {
		return 0
	}
	return now.Sub(a.marks[0].at)
}
