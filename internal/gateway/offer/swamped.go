package offer

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/txn"
)

// A ledger cannot tell calls that queue for a worker from calls that it takes long over, but the worker's gateway can.
// It says so, and the ledger then states those calls as a backlog (R8).

// quickRun is the longest that a worker may hold a run, if its calls' wait is to be put down to the ledger.
const quickRun = 1500 * time.Millisecond

// isSwamped reports whether the worker is at work on its ration, or with all its hands on runs as long as it takes.
// With shorter runs, a longer queue would only make it quicker. On a ledger that is strained, a quick worker's calls
// queue too, for the blocks that take its votes.
func (d *desk) isSwamped(now time.Time, strained bool) bool {
	if now.Sub(d.owedSince) > txn.SwampedFor {
		return false
	}
	if strained && !slices.ContainsFunc(d.inHand(), func(h *handed) bool { return d.held(h, now) > quickRun }) {
		return true
	}
	if len(d.byCaller) < d.concurrency || d.ration.binds() {
		return d.ration.isWorkedOn()
	}
	last := d.runs[len(d.runs)-1]
	return uint64(last.offers) >= d.length(last.pair)
}

// swamp counts a stream's looks at its desk since a time, and those that found it swamped.
type swamp struct {
	since          time.Time
	looks, swamped int
}

func (s *stream) tellIfSwamped(w *swamp, now time.Time) {
	strained := s.gateway.LatelyStrained()
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.looks++; s.desk.isSwamped(now, strained) {
		w.swamped++
	}
	if now.Sub(w.since) < txn.SwampedEvery {
		return
	}
	// An empty desk is looked at only once, so a worker that has had time to spare has few looks.
	if 4*w.swamped >= 3*w.looks && w.swamped >= int(txn.SwampedEvery/watchEvery/4) && s.speaks() {
		s.post(txn.Op{Kind: txn.Swamped, Service: s.service})
	}
	*w = swamp{since: now}
}
