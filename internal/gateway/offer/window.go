package offer

import "time"

const (
	// A pair may have as many offers unanswered as its worker answered in the last one or two
	// answerPeriods, and firstOffers more, if the stream's window has room. So however deep a backlog is,
	// other pairs wait behind a few seconds of it, and a quick worker doubles its pace with each answer.
	firstOffers  = 32
	answerPeriod = 2 * time.Second
	// windowPeriods is how many periods of a window's tally make the service's stall limit. The window so holds a sixth
	// to a third of that limit in work.
	windowPeriods = 6
)

// A tally counts a worker's answers in the present period, and half of those of each period before. At a steady
// pace that is one or two periods' worth.
type tally struct {
	count uint64
	since time.Time
}

func (t *tally) age(now time.Time, period time.Duration) {
	if periods := now.Sub(t.since) / period; periods > 0 {
		t.count, t.since = t.count>>uint(periods), now
	}
}

// A window bounds the unanswered offers of a stream that states no concurrency, so that a worker that takes them in
// order comes back to each pair before its first call stalls. See journal/offer-window.md.
type window struct {
	period     time.Duration
	answers    tally
	unanswered uint64
}

func newWindow(stallLimit time.Duration) window {
	return window{period: max(stallLimit/windowPeriods, time.Millisecond)}
}

func (w *window) answer(count uint64, now time.Time) {
	w.answers.age(now, w.period)
	w.answers.count += count
}

// room is how many more offers one of so many pairs may have, if others are about to be made.
func (w *window) room(o *offered, pairs int, planned uint64) uint64 {
	return min(excess(firstOffers+o.recent.count, o.unanswered()),
		fairRoom(firstOffers+w.answers.count, pairs, o.unanswered(), w.unanswered+planned))
}

// fairRoom is how much more one of so many pairs may have of what they share. A pair may take what is free, and has a
// right to an equal part and to one offer. So calls that the worker leaves unanswered hold up no other pair.
func fairRoom(size uint64, pairs int, own, all uint64) uint64 {
	return max(excess(max(size/uint64(max(pairs, 1)), 1), own), excess(size, all))
}

// excess is by how much a is over b, or zero.
func excess(a, b uint64) uint64 { return a - min(a, b) }
