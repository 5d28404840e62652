package offer

import (
	"slices"
	"time"
)

// A run is void once its first call has ended without its vote, or it has been recalled. Its pair goes on, but the
// worker may still be at it. If the worker awaits void runs, that takes up a hand until it says that it has stopped,
// and the pair's next run waits. No call is timed while it waits so (W6).

// void lets a run's pair go on.
func (d *desk) void(h *handed, now time.Time) {
	if h.pair.current, h.lingers, h.voided = nil, d.awaitsVoid, now; h.lingers {
		d.ration.release(h, h.offers)
	}
}

// inVain reports whether a run's round is over, so that its calls will be offered again.
func (s *stream) inVain(h *handed) bool { return h.round != s.roundOf(h.pair) }

// followVote deals with a pair's run if an unseen vote has decided a call of it. The worker's own vote, which took
// another way, frees its hand, and an earlier shift's does not. Until the shift holds the baton or has lost its bid, it
// may be either.
func (s *stream) followVote(o *offered, now time.Time) {
	switch h := o.current; {
	case h == nil || h.outvoted < h.open[0]:
	case s.shift.held && !s.inVain(h):
		s.desk.noteBegun(h, now)
		s.desk.answer(h, h.outvoted, now)
	case h.begun.IsZero() || !s.speaks():
		s.desk.answer(h, h.outvoted, now)
	case s.inVain(h):
		s.desk.void(h, now)
	}
}

// followVotes takes a change of the baton.
func (s *stream) followVotes() {
	for _, o := range s.pairs {
		s.followVote(o, time.Now())
		s.review(o)
	}
}

// inHand returns the runs that the worker has begun.
func (d *desk) inHand() []*handed {
	runs := d.runs
	if d.behind > 0 {
		runs = slices.Clone(runs[:min(len(runs), d.hands()+d.behind)])
		runs = slices.DeleteFunc(runs, func(h *handed) bool { return h.behind })
	}
	return runs[:min(len(runs), d.hands())]
}

// line notes which of a pair's runs wait for a void one, and begins the runs that have come into the worker's hands.
func (d *desk) line(from caller, now time.Time) {
	behind, changed := d.unfinished[from] != nil, false
	for _, h := range d.byCaller[from] {
		if h.behind != behind {
			d.setBehind(h, behind)
			changed = true
		}
		behind = behind || h.lingers
	}
	for _, h := range slices.Backward(d.inHand()) {
		if h.begun.IsZero() {
			h.begun, h.carrying = now, d.carrying
		} else if !changed {
			break
		}
	}
}

func (d *desk) setBehind(h *handed, behind bool) {
	if h.behind {
		d.behind--
	}
	if h.behind = behind; behind {
		d.behind++
	}
}

// noteBegun takes a vote on a run. If that seemed to wait for a void one, the worker has left that without a word.
// But beside a live run, the vote may only have overtaken that one's.
func (d *desk) noteBegun(h *handed, now time.Time) {
	var before []*handed
	if h.behind {
		before = d.byCaller[h.pair.from]
		d.finish(h.pair.from, now)
	} else if h.begun.IsZero() && !slices.ContainsFunc(d.inHand(), func(run *handed) bool { return !run.lingers }) {
		before = d.inHand()
	}
	for _, void := range before {
		if void.lingers {
			void.lingers = false
			d.line(void.pair.from, now)
		}
	}
}
