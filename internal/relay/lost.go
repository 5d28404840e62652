package relay

import (
	"context"
	"time"

	musterv1 "tidewater.example/ferry/api/ferry/muster/v1"
)

// A ledger may be in reach of only some relay that does not attend it. So a relay that cannot reach one of its posts
// reports that at the others, whose nodes pass it on to their relays. Each of those visits the ledger, and reports it
// in turn if it fails too. The word spreads to the whole fleet in a few steps, or stops at the first that succeed.
const (
	// lostAfter outlasts a restart of a ledger's one node, and is over before a visit is.
	lostAfter = 4 * time.Second
	// A relay follows up a report once in reportRest. While the ledger stays away, its own come ever more rarely.
	reportRest, longestReportRest = 30 * time.Second, 10 * time.Minute
)

// noteReach reports the post's ledger if none of its nodes has been in reach for long enough.
func (p *post) noteReach(now time.Duration, reached bool) {
	r := p.relay
	p.reached.Store(reached)
	switch {
	case reached || len(p.unattended) > 0:
		p.lostAt = 0
	case p.lostAt == 0:
		p.lostAt, p.mayReportAt = now, now+lostAfter
		time.AfterFunc(lostAfter, func() { r.do(p.review) })
	case now >= p.mayReportAt:
		p.mayReportAt = now + min(reportRest+now-p.lostAt, longestReportRest)
		for _, other := range r.posts {
			other.report(p.name)
		}
	}
}

// report tells one of the post's nodes.
func (p *post) report(lost string) {
	for _, said := range p.said {
		if said.node != nil {
			p.relay.workers.Go(func() {
				ctx, cancel := context.WithTimeout(p.ctx, reportRest)
				defer cancel()
				_, _ = said.node.Report(ctx, &musterv1.ReportRequest{Lost: lost}) // Other relays report it too.
			})
			return
		}
	}
}

// seek follows up another relay's report. Those are rationed, since any relay or node can make one up.
func (r *relay) seek(lost string) {
	now := r.now()
	if r.view.Load().ledgers[lost] == nil || now < r.patrol.maySeekAt[lost] || !r.patrol.searches.spend(now) {
		return
	}
	if r.patrol.maySeekAt[lost] = now + reportRest; r.visit(lost) {
		p := r.posts[lost]
		p.attendUpTo(len(p.nodes))
		p.review()
	}
}
