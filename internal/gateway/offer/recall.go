package offer

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

// A run's length is the gateway's guess, unless the worker names one. If such a run takes the stall limit, none of its
// calls need have. So the gateway recalls it: it ends the pair's round, and offers the calls again, the first one alone
// (W6). See journal/renewals.md.

// isGuess reports whether the run's time says nothing of its first call's.
func (d *desk) isGuess(h *handed) bool { return d.maxRun == 0 && len(h.open) > 1 }

func (s *stream) mayRecall(h *handed) bool { return s.desk.isGuess(h) && !s.shift.bidding() }

// recalls returns the operations for the runs whose time is up.
func (s *stream) recalls(now time.Time) (ops []txn.Op) {
	for _, h := range s.desk.inHand() {
		allowed := s.stallLimit
		if h.told == s.news(h) {
			allowed /= 2 // The recall must come before the ledger's limit ends.
		}
		switch {
		case s.desk.held(h, now) < allowed || !s.counts(h):
		case h.open[0] > h.pair.decided+1 && s.inVain(h):
			// Its round is over already, and an earlier call waits to be offered again.
			h.recalled = true
			s.followRecall(h.pair)
			wake.Raise(s.wake)
		case s.mayRecall(h):
			recall := s.renewal(h.pair, h.open[0])
			recall.Accept, h.recalled = true, true
			h.suspect()
			ops = append(ops, recall)
		}
	}
	return ops
}

// followRecall takes a block's word of a pair. If that has ended the round of a recalled run, the pair goes first.
func (s *stream) followRecall(o *offered) {
	if h := o.current; h != nil && h.recalled && o.stale && !o.queued {
		s.desk.void(h, time.Now())
		o.queued, o.urgent = true, true
		s.rota.first = slices.Insert(s.rota.first, 0, o)
	}
}
