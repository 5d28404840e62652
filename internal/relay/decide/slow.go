package decide

import "time"

// A cursor also rests while a large delivery crosses a slow link, and a second copy would then only slow it further.
const (
	// A relay that hesitates lets a piece of a backlog cross a link of 2 Mbit/s, beside three others.
	slowPieceBytes = 512 << 10
	slowPerKiB     = 16 * time.Millisecond
	// A copy of smallBytes harms no link, and a delivery that takes under slowDelivery shows no slow one.
	smallBytes   = 32 << 10
	slowDelivery = time.Second
	// A route has a backlog if its cursor is backlogAge behind, or backlogSegments when the relay first sees it.
	backlogAge      = 5 * time.Second
	backlogSegments = 4
	// After knownStrides moves of the cursor, a relay takes a rest of strideFactor times the longest for a stop.
	knownStrides, strideFactor = 4, 4
	// A backlog is measured once in gapEvery.
	gapEvery = 15 * time.Second
)

// slowness is what a relay has seen of a route's pace.
type slowness struct {
	// perKiB is how long other relays' large deliveries have lately taken.
	perKiB time.Duration
	// goal was the head at goalAt, once the relay has seen both ends.
	seen    bool
	goal    uint64
	goalAt  time.Duration
	backlog bool
	// level says that the cursor was at the head when the route last looked.
	level bool
	// gap is how many segments the cursor was behind at gapAt. losing says that it had grown, and that the relay has
	// not been overtaken since.
	gap    uint64
	gapAt  time.Duration
	losing bool
	// triedAt is when the relay last began to step in.
	triedAt time.Duration
	// The cursor last rose at movedAt, which is zero unless that left it behind. stride is how long it has lately
	// rested between such moves, of which strides have been seen.
	movedAt, stride time.Duration
	strides         int
}

// moved notes a rise of the cursor that a higher relay has caused.
func (s *slowness) moved(now time.Duration, behind bool) {
	if s.movedAt != 0 {
		s.stride, s.strides = max(now-s.movedAt, s.stride-s.stride/16), s.strides+1
	}
	if s.movedAt = 0; behind {
		s.movedAt = now
	}
}

// followPace counts the time that a ledger is out of reach as time behind.
func (r *Route) followPace(now time.Duration) {
	s, known := &r.slowness, r.endsKnown()
	switch {
	case known && !s.seen:
		*s = slowness{seen: true, goal: r.head.Segment, goalAt: now, gapAt: now - gapEvery}
		s.backlog = r.head.Segment >= r.cursor.Pending+backlogSegments
	case s.level:
		s.goal, s.goalAt, s.backlog = r.head.Segment, now, false
	case known && r.cursor.Pending >= s.goal:
		s.goal, s.goalAt, s.backlog = r.head.Segment, now, now-s.goalAt > backlogAge
	case now-s.goalAt > backlogAge:
		s.backlog = true
	}
	s.level = known && r.cursor.Pending >= r.head.Segment
	switch {
	case s.level || r.cursor.Blocked:
		s.gap, s.gapAt, s.losing = 0, now-gapEvery, false
	case known && now-s.gapAt >= gapEvery:
		gap := r.head.Segment - r.cursor.Pending
		s.gap, s.gapAt, s.losing = gap, now, s.gap >= backlogSegments && gap > s.gap
	}
}

func (s *slowness) observe(took time.Duration, bytes int) {
	if bytes > smallBytes {
		s.perKiB /= 2
		if took > slowDelivery {
			s.perKiB = max(s.perKiB, took/time.Duration(bytes>>10))
		}
	}
}

// Hesitation is how long to put a Fetch off, in case the cursor moves. A standby that follows a live route goes by
// the pace that it has seen, and so does any relay that has watched a backlog move. Others go by the slowest. The
// first on duty has nobody to wait for, and
// nobody waits for a carrier that is losing ground.
func (r *Route) Hesitation() time.Duration {
	if r.role.rank == 0 || r.role.carrying || r.slowness.losing || r.head.Segment <= r.cursor.Pending {
		return 0
	}
	perKiB := slowPerKiB * (lastTurn - 1 + r.role.turn()) / lastTurn
	if !r.slowness.backlog && !r.role.adopter() {
		perKiB = min(perKiB, 2*r.slowness.perKiB)
	}
	bytes := min(r.head.Segment-r.cursor.Pending, slowPieceBytes) * uint64(min(r.toldSize, slowPieceBytes))
	hesitation := perKiB * time.Duration(max(int(min(bytes, slowPieceBytes))-smallBytes, 0)>>10)
	if r.slowness.strides >= knownStrides {
		hesitation = min(hesitation, r.role.turn()*strideFactor*r.slowness.stride)
	}
	return hesitation
}

// Informed is false while a relay that steps in awaits the source's answer, without which Hesitation is a guess.
func (r *Route) Informed() bool { return r.role.carrying || !r.source.open }
