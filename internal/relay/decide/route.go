package decide

import (
	"math"
	"time"

	"tidewater.example/ferry/internal/wire/hold"
)

// A Route is one relay's state for one route. It is not safe for concurrent use.
type Route struct {
	role       role
	pipe       pipe
	roundTrips time.Duration
	// spread is added to every wait, and no wait is shorter than allowance.
	spread, allowance time.Duration
	strain            time.Duration
	timetable         hold.Timetable
	// late is owed to the caller as Effects.Late.
	late time.Duration

	sourceUp, destinationUp bool
	// source and destination are the watches, whose answers are a head and a cursor.
	source, destination, fetch request
	interest                   Interest
	fetchAfter                 uint64

	head   Head
	headAt time.Duration
	// toldSize is that of the source's last notice.
	toldSize int
	cursor   Cursor
	fork     fork
	// checkUntil is zero unless a summons is being followed up.
	checkUntil time.Duration
	slowness   slowness

	// behind means that the cursor has rested behind the head since behindAt.
	behind   bool
	behindAt time.Duration
	// steppingIn means that the wait is over, and lasts until the relay
	// delivers or the cursor moves without it.
	steppingIn bool
	restingAt  uint64

	failures int
	retryAt  time.Duration

	deliver []Parcel
}

// request is one exchange with a ledger.
type request struct {
	wanted, open bool
	sentAt       time.Duration
}

func (q *request) start(now time.Duration) { *q = request{open: true, sentAt: now} }

// New returns the route as seen by the relay of this rank, 0 being the owner.
// Both ledgers start out disconnected. Tell an adopter [Route.Summoned]
// before the first Next, or it is done at once.
func New(rank int) *Route {
	return &Route{role: role{rank: rank, carrying: rank == 0}}
}

// Status is a route's state, for metrics and tests.
type Status struct {
	Rank int
	// Carrying is false while the relay waits for others to deliver.
	Carrying      bool
	Head, Pending uint64
	HeadLink      [32]byte
	// HeldBytes is the memory that waiting parcels take.
	HeldBytes int
	// Failures counts the attempts that have failed since the cursor last rose.
	Failures int
}

// Status returns the route's present state.
func (r *Route) Status() Status {
	return Status{
		Rank: r.role.rank, Carrying: r.role.carrying,
		Head: r.head.Segment, Pending: r.cursor.Pending, HeldBytes: r.pipe.heldBytes,
		HeadLink: r.head.Link, Failures: r.failures,
	}
}

// Next returns what to do now.
func (r *Route) Next(now time.Duration) Effects {
	clear(r.deliver)
	fx := Effects{Deliver: r.deliver[:0], Late: r.late}
	r.late = 0
	r.expire(now, &fx)
	r.followPace(now)
	if r.sourceUp && r.destinationUp {
		r.watchProgress(now, &fx)
		r.forward(now, &fx)
		r.accuse(now, &fx)
	}
	if r.finished(now, &fx) {
		return Effects{Done: true}
	}
	r.watch(now, &fx)
	r.awaitAnswers(&fx)
	r.deliver = fx.Deliver
	return fx
}

func (r *Route) finished(now time.Duration, fx *Effects) bool {
	if !r.role.adopter() {
		return false
	}
	return r.failures >= failuresToGiveUp || !r.role.carrying && !r.steppingIn && r.pipe.idle() && !r.checking(now, fx)
}

// expire gives up on requests that went unanswered.
func (r *Route) expire(now time.Duration, fx *Effects) {
	if r.source.open && now >= r.source.sentAt+r.timeout(0) {
		r.source = request{wanted: true}
	}
	if r.destination.open && now >= r.destination.sentAt+r.timeout(0) {
		r.destination = request{wanted: true}
	}
	if r.fetch.open && now >= r.fetch.sentAt+r.timeout(maxDeliveryBytes) {
		r.fetch.open = false
		r.source.wanted = true
		r.fail(now)
	}
	if !r.pipe.idle() && now >= r.pipe.heardAt+r.timeout(r.pipe.flightBytes) {
		r.pipe.reset()
		r.fail(now)
	}
	if now < r.retryAt {
		fx.wake(r.retryAt)
	}
}

// watchProgress runs a waiting relay's clock.
func (r *Route) watchProgress(now time.Duration, fx *Effects) {
	if !r.cursorKnown() {
		return
	}
	lagging := r.head.Segment > r.cursor.Pending && !r.cursor.Blocked
	overtaken := r.steppingIn && r.cursor.Pending > r.restingAt
	if overtaken {
		r.role.falseAlarm(now)
		// A try that began with no hesitation shows that this relay is no quicker.
		r.slowness.losing = r.slowness.losing && r.slowness.triedAt < r.slowness.gapAt
	}
	if !lagging || overtaken {
		r.behind, r.steppingIn = false, false
	}
	if r.steppingIn {
		r.restingAt = r.cursor.Pending
	}
	if !lagging || r.role.carrying || r.steppingIn {
		return
	}
	if !r.behind {
		r.behind, r.behindAt = true, now
	}
	due := Due(r.holding(r.head.Size), r.behindAt, r.wait(now, r.nextBytes()), r.role.turn())
	if now < due && !r.role.promoted {
		fx.wake(due)
		return
	}
	// The question queues behind the owner's delivery, if there is one. So a
	// busy destination, or a pause of this relay, makes no duplicate.
	r.steppingIn, r.restingAt, r.destination.wanted = true, r.cursor.Pending, true
	r.slowness.triedAt = now
	r.fetchFrom(now, r.cursor.Pending, fx)
}

// forward sends what continues the cursor, and fetches what is missing.
func (r *Route) forward(now time.Duration, fx *Effects) {
	pending := r.cursor.Pending
	if !r.role.carrying && !r.steppingIn {
		r.pipe.dropThrough(math.MaxUint64)
		return
	}
	r.pipe.dropThrough(r.pipe.sent(pending))
	if !r.cursorKnown() || now < r.retryAt || r.cursor.Blocked {
		return
	}
	window := r.role.window(max(r.Window(), leastFlightBytes))
	for r.pipe.hasRoom(r.roundTrips, window) && r.pipe.sent(pending) < r.head.Segment {
		at := r.pipe.find(r.pipe.sent(pending))
		if at < 0 {
			r.fetchFrom(now, r.pipe.sent(pending), fx)
			return
		}
		fx.Deliver = append(fx.Deliver, r.pipe.send(now, at))
		r.steppingIn = false
		r.role.stepIn(now)
	}
}

func (r *Route) fetchFrom(now time.Duration, after uint64, fx *Effects) {
	if r.fetch.open || now < r.retryAt {
		return
	}
	r.fetch.start(now)
	r.fetchAfter, r.fork.fetching = after, false
	fx.Fetch, fx.FetchAfter = true, after
}

// watch renews the watches that are new, changed or in doubt.
func (r *Route) watch(now time.Duration, fx *Effects) {
	// Pushes that would be dropped take the link from the backlog, which then may never drain.
	r.pipe.overflowed = r.pipe.overflowed && r.pipe.sent(r.cursor.Pending) < r.head.Segment
	interest := Heads
	if r.role.carrying && r.destinationUp && !r.pipe.overflowed {
		interest = Deliveries
	}
	if r.sourceUp && (r.source.wanted || interest != r.interest) {
		r.source.start(now)
		r.interest, fx.WatchSource = interest, interest
	}
	if r.destinationUp && r.destination.wanted {
		r.destination.start(now)
		fx.WatchDestination = true
	}
}

func (r *Route) awaitAnswers(fx *Effects) {
	for _, q := range [...]*request{&r.source, &r.destination} {
		if q.open {
			fx.wake(q.sentAt + r.timeout(0))
		}
	}
	if r.fetch.open {
		fx.wake(r.fetch.sentAt + r.timeout(maxDeliveryBytes))
	}
	if !r.pipe.idle() {
		fx.wake(r.pipe.heardAt + r.timeout(r.pipe.flightBytes))
	}
}

func (r *Route) cursorKnown() bool { return !r.destination.wanted && !r.destination.open }

func (r *Route) endsKnown() bool {
	return r.sourceUp && r.destinationUp && r.cursorKnown() && !r.source.wanted && !r.source.open
}

// fail delays the next attempt, and has it start from a fresh cursor.
func (r *Route) fail(now time.Duration) {
	r.backOff(now)
	r.destination.wanted = true
}

func (r *Route) backOff(now time.Duration) {
	r.retryAt = now + min(minBackoff<<min(r.failures, 16), maxBackoff)
	r.failures++
}

func (r *Route) timeout(bytes int) time.Duration {
	return baseTimeout + 4*r.roundTrips + timeoutStrains*r.strain + timeoutPerKiB*time.Duration(bytes>>10)
}

// wait is how long the first standby lets a delivery of this size take.
func (r *Route) wait(now time.Duration, bytes int) time.Duration {
	transfer := Wait(r.roundTrips, min(bytes, maxDeliveryBytes))
	return max(r.role.patience(now)*transfer+r.spread, transfer-baseWait+r.leeway()) + WaitStrains*r.strain
}

// nextBytes is what the next delivery has to move: the newest segment, or a piece of a backlog.
func (r *Route) nextBytes() int {
	older := min(r.head.Segment-r.cursor.Pending-1, maxDeliveryBytes/backlogSegmentBytes)
	return r.head.Size + r.head.Beside + int(older)*backlogSegmentBytes
}

// inTime is stricter than the wait, so that a relay on the edge of it does not
// gain and lose the route by turns.
func (r *Route) inTime(now time.Duration) time.Duration {
	return r.wait(now, r.head.Size+r.head.Beside) * 3 / 4
}

func (fx *Effects) wake(at time.Duration) {
	if fx.Deadline == 0 || at < fx.Deadline {
		fx.Deadline = at
	}
}
