package decide

import "time"

// early follows the previews of large segments, which travel before their
// block is final. A preview that does not reach the destination shows that the
// carrier is out while there is still time, so a standby that steps in on it
// costs the route nothing.
type early struct {
	// upcoming is the last segment announced, and size the largest of its block.
	upcoming uint64
	size     int
	// previewed is the last segment whose preview the destination has taken.
	previewed uint64
	// since is when the wait for the next preview began.
	since time.Duration
}

// Upcoming reports that the source announced a segment that is not final yet.
// It returns whether the caller should pass on its preview, if it has that.
func (r *Route) Upcoming(now time.Duration, segment uint64, size int) bool {
	if e := &r.early; segment > e.upcoming {
		if !r.previewMissing() {
			e.since, e.size = now, 0
		}
		e.upcoming, e.size = segment, max(e.size, size)
	}
	return r.role.carrying && r.destinationUp && !r.cursor.Blocked && segment > r.cursor.Pending
}

func (e *early) taken(now time.Duration, segment uint64) {
	if segment > e.previewed {
		e.previewed, e.since = segment, now
	}
}

func (r *Route) previewMissing() bool {
	return r.early.upcoming > max(r.early.previewed, r.head.Segment, r.cursor.Pending)
}

func (r *Route) watchPreviews(now time.Duration, fx *Effects) {
	if !r.previewMissing() || r.role.carrying || r.doze.asleep || r.cursor.Blocked || !r.cursorKnown() {
		return
	}
	wait := r.role.turn() * r.wait(now, r.early.size)
	if due := r.early.since + wait; now < due {
		fx.wake(due)
		return
	}
	r.role.stepIn(now)
}
