package decide

import "time"

// Summoned reports that a ledger has waited too long for something that this route should bring or take. The route
// stops trusting what it remembers, and asks both ledgers again. It then waits its turn as a standby does.
func (r *Route) Summoned(now time.Duration) {
	r.checkUntil = now + forkWait + r.timeout(maxDeliveryBytes)
	// A relay that is at work hears from both ends anyway, and a question would only queue behind its deliveries.
	if r.steppingIn || r.fetch.open || !r.pipe.idle() || r.fork.dueAt != 0 {
		return
	}
	// The remembered head may be from a history that the source has lost, and no notice would lower it.
	if !r.behind {
		r.head = Head{}
	}
	r.source.wanted, r.destination.wanted = true, true
}

// checking reports whether an adopter has yet to see that the route is in order.
func (r *Route) checking(now time.Duration, fx *Effects) bool {
	if r.endsKnown() && (r.cursor.Blocked || r.head.Segment <= r.cursor.Pending && r.fork.dueAt == 0) {
		r.checkUntil = 0
	}
	if now < r.checkUntil {
		fx.wake(r.checkUntil)
	}
	return now < r.checkUntil || r.checkUntil != 0 && r.behind && r.sourceUp
}
