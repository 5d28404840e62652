package gateway

import "time"

// windowPeriods is how many periods of a window's tally make the service's stall limit. The window so holds a sixth
// to a third of that limit in work.
const windowPeriods = 6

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

// A window bounds the unanswered offers of a whole stream, so that a worker that takes them in order comes back to
// each pair before its first call stalls. See journal/offer-window.md.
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

// room is how many more offers one of so many pairs may have, if it has some unanswered and others are about to be
// made. A pair may take what is free, and has a right to an equal part and to one offer. So calls that the worker
// leaves unanswered hold up no other pair.
func (w *window) room(pairs int, unanswered, planned uint64) uint64 {
	size := firstOffers + w.answers.count
	part := max(size/uint64(max(pairs, 1)), 1)
	return max(part-min(part, unanswered), size-min(size, w.unanswered+planned))
}
