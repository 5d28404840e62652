package relay

import (
	"time"

	"tidewater.example/ferry/internal/wire/sweep"
)

// A relay never polls a ledger's nodes: a fleet has a link for each relay and ledger, and polling on all of
// them costs several times the carrying. It compares the nodes only when it has a reason to doubt its own.
const (
	// A greeting or a request that has had no answer for doubtSilence is such a reason.
	doubtSilence = 900 * time.Millisecond
	// maxDoubtRest spaces a link's comparisons, so that they add little to machines that are merely busy.
	// A small fleet has few standbys on other nodes, and few links, so it rests only from sweep to sweep.
	maxDoubtRest = 10 * time.Second
)

// doubt moves the link to another node if this one is silent or behind the others. It does not block.
func (l *link) doubt() {
	if len(l.nodes) == 1 {
		return
	}
	now, allowedAt := l.relay.now(), l.mayDoubtAt.Load()
	rest := min(sweep.Period(l.relay.view.Load().roster.Len()), maxDoubtRest)
	rested := int64(now) >= allowedAt
	if rested && l.mayInquire(now) && l.mayDoubtAt.CompareAndSwap(allowedAt, int64(now+rest)) {
		l.relay.metrics.comparisons.Inc()
		l.client.Compare()
	}
}
