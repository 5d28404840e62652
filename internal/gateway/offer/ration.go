package offer

import (
	"math"
	"time"
)

// A worker that is short of CPU, or whose gateway is, takes the longer over each run the more it has in all. Given a
// whole backlog, it answers every run too late. So once its runs come near their deadlines, it gets only what it
// answers in rationSpan. The rest wait on the ledger, where giving one up wastes no work. See journal/rations.md.

const (
	rationSpan  = time.Second
	leastRation = usualRunOffers
	// A worker that takes slowTrip over even a short run is waiting for something. Short runs would only starve it.
	slowTrip = rationSpan * 3 / 4
	// A ration ends when it has not been needed for so long.
	rationMemory = 10 * time.Second
)

// A ration is the unanswered offers that a desk's pairs share.
type ration struct {
	// size is zero while there is no bound. It began at since, and was last needed at neededAt.
	size            uint64
	since, neededAt time.Time
	// out counts the unanswered offers, and earlier those among them that were sent before it began.
	out, earlier uint64
	answered     uint64
	// movedAt is when a run was last sent or answered, and answeredAt when one was last answered.
	movedAt, answeredAt time.Time
	// helps says that the worker has answered a run within slowTrip, since it last failed a trial.
	helps bool
}

// mark is what a ration knows of a run.
type mark struct {
	// out is its part of the ration's count, and answered the ration's when it was sent.
	out, answered uint64
	// slack is the time that its first call had left then.
	slack time.Duration
	// trial says that it was sent under the least ration, and behind no earlier run.
	trial bool
}

func (r *ration) binds() bool { return r.size > 0 && 2*r.out >= r.size }

// isWorkedOn reports whether it binds a worker that has answered since it began. Until then its runs may only hang.
func (r *ration) isWorkedOn() bool { return r.binds() && r.answeredAt.After(r.since) }

// isSpent reports whether no further run may be sent, beside some offers that are planned. The runs that are out may
// hang, so one more goes once nothing has moved for two spans.
func (r *ration) isSpent(planned uint64, now time.Time) bool {
	return r.size > 0 && r.out+planned >= r.size && (planned > 0 || now.Sub(r.movedAt) <= 2*rationSpan)
}

// length is the most offers in a run, if so many pairs can be served at once. It is better that pairs take turns than
// that each gets a few offers, since those would always be the ones that are about to expire.
func (r *ration) length(pairs int) uint64 {
	if r.size == 0 {
		return math.MaxUint64
	}
	return max(r.size/uint64(max(pairs, 1)), leastRation)
}

func (r *ration) hand(h *handed) {
	h.mark.out, h.mark.answered, h.mark.trial = uint64(h.offers), r.answered, r.size == leastRation && r.earlier == 0
	if r.out, r.movedAt = r.out+h.mark.out, h.sent; r.binds() {
		r.neededAt = h.sent
	}
}

// release stops counting up to so many of a run's offers.
func (r *ration) release(h *handed, offers int) {
	count := min(uint64(offers), h.mark.out)
	if r.out, h.mark.out = r.out-count, h.mark.out-count; h.sent.Before(r.since) {
		r.earlier -= count
	}
}

// answer takes so many votes on one of the desk's runs.
func (r *ration) answer(h *handed, votes int, runs []*handed, now time.Time) {
	r.release(h, votes)
	took := max(now.Sub(h.sent), 1)
	r.answered, r.movedAt, r.helps = r.answered+uint64(votes), now, r.helps || took <= slowTrip
	if r.answeredAt = now; r.size == 0 {
		return
	}
	for _, other := range runs {
		if h.sent.Sub(other.sent) < rationSpan {
			break
		}
		r.release(other, other.offers) // It hangs or is slow, and holds up no other.
	}
	if now.Sub(r.neededAt) > rationMemory {
		r.size = 0
	} else if !h.sent.Before(r.since) && !r.fails(h, now) {
		r.size = max((r.answered-h.mark.answered)*uint64(rationSpan)/uint64(took), leastRation)
	}
}

// fails ends the ration if a run shows that the least one has not made the worker quick.
func (r *ration) fails(h *handed, now time.Time) bool {
	failed := h.mark.trial && r.size == leastRation && now.Sub(h.sent) > slowTrip
	if failed {
		r.size, r.helps = 0, false
	}
	return failed
}

// review begins a ration if most of the offers that are out have used up half of their time.
func (r *ration) review(runs []*handed, now time.Time) {
	var late uint64
	for _, h := range runs {
		if held := now.Sub(h.sent); held > rationSpan && 2*held > h.mark.slack {
			late += h.mark.out
		}
	}
	if r.size == 0 && r.helps && late > leastRation && 2*late > r.out {
		r.size, r.earlier, r.since, r.neededAt = leastRation, r.out, now, now
	}
}
