package simulation

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/ferry/internal/relay/decide"
)

// relay is a shell round the real decisions and ranking. It verifies nothing, so all that keeps
// the promises is on the ledgers (R16).
type relay struct {
	*world
	name string
	// delay is the way to any ledger.
	delay time.Duration

	up       bool
	wakesAt  time.Duration
	tracks   []*track
	cutOffOf *ledger
	debts    map[[2]*ledger]debt
}

// track is a relay's part in one route.
type track struct {
	*relay
	source, destination *ledger
	core                *decide.Route
	closed              bool
	// streams counts the changes of either connection. What was sent before one is lost.
	streams  int
	deadline time.Duration
}

func (t *track) String() string { return fmt.Sprint(t.name, " ", t.source, ">", t.destination) }

func (r *relay) start() {
	if r.up {
		return
	}
	r.up = true
	for _, source := range r.ledgers {
		for _, destination := range r.ledgers {
			if source != destination &&
				r.roster.Rank(source.name, r.name) < decide.Watchers {
				r.track(source, destination).step()
			}
		}
	}
}

func (r *relay) crash() {
	r.note("relay crashes", r.name)
	for r.up = false; len(r.tracks) > 0; {
		r.tracks[0].close()
	}
}

func (r *relay) track(source, destination *ledger) *track {
	for _, t := range r.tracks {
		if t.source == source && t.destination == destination {
			return t
		}
	}
	t := &track{relay: r, source: source, destination: destination}
	t.core = decide.New(r.roster.Rank(source.name, r.name))
	t.core.SetRoundTrips(4 * r.delay)
	t.core.SourceConnected(source.up)
	t.core.DestinationConnected(destination.up)
	r.tracks = append(r.tracks, t)
	return t
}

func (t *track) close() {
	t.closed, t.tracks = true, slices.DeleteFunc(t.tracks, func(other *track) bool { return other == t })
	t.source.setWatch(t, decide.Unchanged)
	t.destination.setWatch(t, decide.Unchanged)
}

// connected tells the routes of a ledger that it has started or crashed.
func (r *relay) connected(l *ledger) {
	for _, t := range slices.Clone(r.tracks) {
		switch l {
		case t.source:
			t.core.SourceConnected(l.up)
		case t.destination:
			t.core.DestinationConnected(l.up)
		default:
			continue
		}
		t.streams++
		t.handle(func() {})
	}
}

// ask sends a request to a ledger.
func (t *track) ask(l *ledger, request func()) {
	if t.cutOffOf != l {
		t.send(t.delay, func() {
			if l.up {
				request()
			}
		})
	}
}

// hear sends the relay an event from a ledger.
func (t *track) hear(l *ledger, event func()) {
	if streams := t.streams; t.cutOffOf != l {
		t.send(t.delay, func() {
			if t.streams == streams {
				t.handle(event)
			}
		})
	}
}

// handle runs an event as soon as the relay is awake.
func (t *track) handle(event func()) {
	switch {
	case t.closed:
	case t.now < t.wakesAt:
		t.after(t.wakesAt-t.now, func() { t.handle(event) })
	default:
		event()
		t.step()
	}
}

func (t *track) step() {
	effects := t.core.Next(t.now)
	if effects.Done {
		t.close()
		return
	}
	for _, parcel := range effects.Deliver {
		t.ask(t.destination, func() { t.destination.admit(parcel.Bytes, t) })
	}
	if effects.WatchSource != decide.Unchanged {
		t.ask(t.source, func() { t.source.watchOutgoing(t, effects.WatchSource) })
	}
	if effects.WatchDestination {
		t.ask(t.destination, func() { t.destination.watchIncoming(t) })
	}
	if effects.Fetch {
		t.ask(t.source, func() {
			parcels := t.source.readRoute(t.destination.name, effects.FetchAfter)
			t.hear(t.source, func() { t.core.Fetched(t.now, parcels) })
		})
	}
	if deadline := effects.Deadline; deadline != t.deadline {
		if t.deadline = deadline; deadline == 0 {
			return
		}
		if deadline <= t.now {
			t.fail("%s asks to be woken at %v, which has passed", t, deadline)
		}
		t.after(deadline-t.now, func() {
			if t.deadline == deadline {
				t.handle(func() {})
			}
		})
	}
}

func (r *relay) reaches(l *ledger) bool { return r.up && r.now >= r.wakesAt && l.up && r.cutOffOf != l }

// attend stands in for the ledgers' summonses. A ledger knows only what its own state says that it is owed.
func (r *relay) attend() {
	r.after(r.between(time.Second, 2*time.Second), r.attend)
	for _, l := range r.ledgers {
		for _, peer := range r.ledgers {
			if !r.reaches(l) {
				break
			}
			if r.isOverdue(l, peer) {
				r.check(l, peer)
				r.check(peer, l)
			}
		}
	}
}

// A real node summons no relay before a peer's receipts, or else its ack, have been owed for so long.
const receiptsPatience, ackPatience = 8 * time.Second, time.Minute

// debt is what a ledger has been owed since some time, with nothing paid.
type debt struct {
	calls    bool
	receipts uint64
	since    time.Duration
}

func (r *relay) isOverdue(l, peer *ledger) bool {
	owed, between := l.finalized().Owed(peer.name), [2]*ledger{l, peer}
	if owed.Calls == 0 && !owed.Ack {
		delete(r.debts, between)
		return false
	}
	d, known := r.debts[between]
	if !known || d.calls != (owed.Calls > 0) || d.receipts != owed.Receipts {
		d = debt{owed.Calls > 0, owed.Receipts, r.now}
		r.debts[between] = d
	}
	return r.now-d.since >= ackPatience || d.calls && r.now-d.since >= receiptsPatience
}

func (r *relay) check(source, destination *ledger) {
	t := r.track(source, destination)
	r.note("relay is summoned", t)
	t.handle(func() { t.core.Summoned(r.now) })
}
