package relay

import "time"

// doubtRest spaces a link's comparisons of its ledger's nodes, so that they add little to busy machines.
const doubtRest = 4 * time.Second

// doubt moves the link to another node if this one is silent or behind the others. It does not block.
func (l *link) doubt() {
	if len(l.nodes) == 1 {
		return
	}
	now, allowedAt := l.relay.now(), l.mayDoubtAt.Load()
	rested := int64(now) >= allowedAt
	if rested && l.mayInquire(now) && l.mayDoubtAt.CompareAndSwap(allowedAt, int64(now+doubtRest)) {
		l.relay.metrics.comparisons.Inc()
		l.client.Compare()
	}
}
