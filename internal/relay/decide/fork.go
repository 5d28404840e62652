package decide

import "time"

// fork is the suspicion that the source has gone back and sealed another
// history, as one restored from a backup does. Only the destination can tell,
// and freeze it (R15), so it is shown the head, again and again while the
// doubt lasts: evidence may be lost like any transaction.
type fork struct {
	// dueAt is when the head is next shown; 0 if there is no doubt.
	dueAt time.Duration
	// fetching means that the open fetch is for evidence.
	fetching bool
	evidence []Parcel
}

func (r *Route) accuse(now time.Duration, fx *Effects) {
	var unknown [32]byte
	head, cursor := r.head, r.cursor
	behind := head.Segment < cursor.Pending
	differs := head.Segment == cursor.Pending && cursor.Link != unknown && cursor.Link != head.Link
	// Evidence does not continue the cursor, so it bypasses the pipe. A head that was only stale needs none.
	if behind || differs || head.Link == unknown {
		fx.Deliver = append(fx.Deliver, r.fork.evidence...)
	}
	r.fork.evidence = nil
	if !behind && !differs || head.Segment == 0 || head.Link == unknown || cursor.Blocked || !r.cursorKnown() {
		r.fork.dueAt = 0
		return
	}
	if behind && r.fork.dueAt == 0 {
		r.fork.dueAt = now + forkWait + r.roundTrips + r.leeway()
	}
	if now >= r.fork.dueAt && !r.fetch.open && now >= r.retryAt {
		r.fetchFrom(now, head.Segment-1, fx)
		fx.DoubtSource = behind
		// The head is asked for again, in case it was only stale.
		r.fork, r.source.wanted = fork{dueAt: now + forkWait + r.roundTrips, fetching: true}, true
	}
	if now < r.fork.dueAt {
		fx.wake(r.fork.dueAt)
	}
}
