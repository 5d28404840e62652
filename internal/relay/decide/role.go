package decide

import "time"

// role says whether this relay carries the route or waits.
type role struct {
	rank     int
	carrying bool
	// promoted says that the relay has become the first, and has seen no other deliver since.
	promoted bool
	// losses counts the races in a row that another relay won.
	losses int
	// After a yield, the relay does not reclaim the route before reclaimAt.
	holdOff, reclaimAt time.Duration
	steppedInAt        time.Duration
	// waryUntil is when the last false alarm will have been forgotten.
	waryUntil time.Duration
	// wonBytes is what the destination has accepted from the relay since it last stood down or lost a race.
	wonBytes int
	// filled says that the destination has been without room, and has taken sinceFull from the relay since.
	filled    bool
	sinceFull int
}

func (r *role) adopter() bool { return r.rank >= Watchers }

// turn is the multiple of the wait that this relay lets pass. See journal/ownership.md.
func (r *role) turn() time.Duration { return time.Duration(min(max(r.rank, 1), lastTurn)) }

// patience is the factor by which recent false alarms lengthen the wait.
func (r *role) patience(now time.Duration) time.Duration {
	return 1 << ((max(r.waryUntil-now, 0) + forgetAlarm - 1) / forgetAlarm)
}

func (r *role) falseAlarm(now time.Duration) {
	r.waryUntil = min(max(r.waryUntil, now)+forgetAlarm, now+maxDoublings*forgetAlarm)
}

func (r *role) stepIn(now time.Duration) {
	if !r.carrying {
		r.carrying, r.losses, r.steppedInAt = true, 0, now
	}
}

func (r *role) standDown(now time.Duration) {
	if r.carrying && r.steppedInAt != 0 && now-r.steppedInAt < forgetAlarm {
		r.falseAlarm(now)
	}
	r.carrying, r.promoted, r.wonBytes = false, false, 0
}

func (r *role) won(bytes int) {
	r.losses, r.holdOff, r.wonBytes = 0, 0, min(r.wonBytes+bytes, maxFlightBytes)
	r.sinceFull = min(r.sinceFull+bytes, fullParts*maxFlightBytes)
}

func (r *role) blocked() { r.filled, r.sinceFull = true, 0 }

// window lowers the bound on unanswered bytes. Any relay but the owner earns it, since it may be adding its duplicates
// to a slow link that it took for a dead carrier. And what is on its way when a mempool fills is refused.
func (r *role) window(window int) int {
	if r.filled {
		window = min(window, firstFlightBytes+r.sinceFull/fullParts)
	}
	if r.rank > 0 {
		window = min(window, firstFlightBytes+r.wonBytes)
	}
	return window
}

func (r *role) lost(now time.Duration) {
	r.losses, r.promoted, r.wonBytes = r.losses+1, false, 0
	if r.losses < lossesToYield || !r.carrying {
		return
	}
	r.carrying = false
	r.holdOff = min(max(2*r.holdOff, minHoldOff), maxHoldOff)
	r.reclaimAt = now + r.holdOff
}

// reclaim allows for two races: the other relay stands down only once it has
// seen the first.
func (r *role) reclaim(now time.Duration) {
	if !r.carrying && !r.adopter() && now >= r.reclaimAt {
		r.carrying, r.losses = true, lossesToYield-2
	}
}
