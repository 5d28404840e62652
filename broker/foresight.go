package broker

import (
	"slices"

	"tidewater.example/ferry/internal/wire/route"
)

// These guess which calls workReady will come to next, by going round the routes and their pairs as it does. They
// change no record, and a wrong guess costs only time.

// foreseenTurns is how far a guess reaches. The next is made half way there.
const foreseenTurns = 512

// foresight returns what workReady calls before each route's turn.
func (b *Block) foresight() func(*peerRoutes) {
	helpers := b.broker.helpers
	// An order is for a call that hangs or ends the process, which no helper may meet.
	if !b.settings.decodes || helpers == nil || len(b.skipping.orders) > 0 {
		return func(*peerRoutes) {}
	}
	round, left := slices.Clone(b.agenda.ready), 0
	return func(r *peerRoutes) {
		if left--; left > 0 {
			return
		}
		left = foreseenTurns / 2
		first := slices.Index(round, r)
		if helpers.Willing() && b.foresee(slices.Concat(round[first:], round[:first])) {
			helpers.Help(b.decodings)
		}
	}
}

// foresee reports whether it has given the helpers more to do.
func (b *Block) foresee(round []*peerRoutes) (more bool) {
	var walks []routeWalk
	for _, r := range round {
		if q := &r.ready.calls; q.len() > 0 {
			walks = append(walks, routeWalk{stored: q.queue, chained: q.first, unchained: q.chained})
		}
	}
	for turns := min(foreseenTurns, b.env.Steps-b.stats.Steps); len(walks) > 0; {
		again := walks[:0]
		for _, walk := range walks {
			if turns--; turns < 0 || b.decodings != nil && b.decodings.bytes >= mostForeseenBytes {
				return more
			}
			next, found := b.nextOf(&walk)
			if !found {
				continue
			}
			if s := b.decoderOf(next.pair); s != nil {
				more = b.foreseeCall(next, s) || more
			}
			if next.index < next.pair.received {
				walk.later = append(walk.later, b.after(next))
			}
			again = append(again, walk)
		}
		walks = again
	}
	return more
}

// A routeWalk has what is left of a route's ready pairs: those in the store, then the block's own, and then those that
// the walk has passed once.
type routeWalk struct {
	stored    queue
	chained   *pair
	unchained uint64
	later     []inboxPlace
}

// An inboxPlace is a call in a pair's inbox. arrival is its position, or for a stored call that of the pair's first.
type inboxPlace struct {
	callAt
	arrival uint32
}

func (at inboxPlace) isStored() bool { return at.pair.received-at.index >= uint64(at.pair.arrived) }

func (b *Block) after(at inboxPlace) inboxPlace {
	if !at.isStored() {
		at.arrival = b.arrivals[at.arrival].next
	}
	at.index++
	return at
}

func (b *Block) nextOf(w *routeWalk) (next inboxPlace, found bool) {
	var p *pair
	switch {
	case w.stored.head < w.stored.tail:
		p = b.pairByID(b.peek(&w.stored))
		w.stored.head++
	case w.unchained > 0:
		p, w.chained, w.unchained = w.chained, w.chained.next, w.unchained-1
	case len(w.later) > 0:
		next, w.later = w.later[0], w.later[1:]
		return next, true
	default:
		return next, false
	}
	return inboxPlace{callAt{p, p.done + 1}, p.firstArrival}, true
}

// decoderOf returns the pair's service, if that has a Decode and will probably be given the pair's calls.
func (b *Block) decoderOf(p *pair) *service {
	s := b.service(p.name.To)
	if p.source || s == nil || s.handlers.Decode == nil || s.handlers.Execute == nil || !s.admits(p) || p.awaitsAck() {
		return nil
	}
	return s
}

func (b *Block) foreseeCall(at inboxPlace, s *service) (added bool) {
	if b.decodings == nil {
		b.decodings = &Decodings{byCall: map[callAt]*decoding{}}
	}
	if at.index > at.pair.received || b.decodings.byCall[at.callAt] != nil {
		return false
	}
	var call route.Message
	if at.isStored() {
		call = b.inbox(at.pair, at.index)
	} else {
		call = b.arrivals[at.arrival].message()
	}
	if call.Leg || b.clockMs > call.DeadlineMs {
		return false
	}
	b.decodings.expect(at.callAt, s.handlers.Decode, call.Body)
	return true
}
