package simulation

import (
	"fmt"
	"slices"
	"time"

	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/relay/rank"
	"tidewater.example/ferry/internal/wire/sweep"
)

// relay is a shell round the real decisions, ranking and sweep. It verifies nothing, so all that keeps
// the promises is on the ledgers (R16).
type relay struct {
	*world
	name  string
	place int
	// delay is the way to any ledger.
	delay time.Duration

	up       bool
	wakesAt  time.Duration
	tracks   []*track
	cutOffOf *ledger
	doubts   sweep.Doubts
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

func (t *track) unit() rank.Unit { return rank.Route(t.source.name, t.destination.name) }

func (r *relay) start() {
	if r.up {
		return
	}
	r.up = true
	for _, source := range r.ledgers {
		for _, destination := range r.ledgers {
			if source != destination &&
				r.roster.Rank(rank.Route(source.name, destination.name), r.name) < decide.Watchers {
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
	t.core = decide.New(r.roster.Rank(t.unit(), r.name))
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
	if effects.UnwatchDestination {
		t.ask(t.destination, func() { t.destination.setWatch(t, decide.Unchanged) })
	}
	for _, sibling := range t.tracks {
		if effects.Vouch != 0 && sibling != t && sibling.unit() == t.unit() {
			t.after(0, func() { sibling.handle(func() { sibling.core.Vouched(effects.Vouch) }) })
		}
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

func (r *relay) sweep() {
	r.after(sweep.Turn(r.now, r.place, len(r.relays)), r.sweep)
	var round sweep.Round
	for _, l := range r.ledgers {
		if !r.reaches(l) {
			continue
		}
		for _, lag := range round.Add(l.name, l.survey()) {
			r.after(sweep.Waits*decide.Wait(4*r.delay, 0), func() {
				if destination := r.ledger(lag.Destination); r.reaches(destination) &&
					lag.Neglected(destination.survey()) {
					t := r.track(r.ledger(lag.Source), destination)
					r.note("sweep finds a neglected route", t)
					t.handle(func() { t.core.Neglected(r.now, lag.Head) })
				}
			})
		}
	}
	for _, doubt := range round.Doubts().Since(r.doubts) {
		t := r.track(r.ledger(doubt.Source), r.ledger(doubt.Destination))
		r.note("sweep doubts a head", t)
		t.handle(func() { t.core.Doubted(r.now) })
	}
	r.doubts = round.Doubts()
}
