package simulation

import (
	"slices"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/wire/route"
)

// watch is what one relay has asked a ledger to say about one of its routes.
type watch struct {
	track    *track
	interest decide.Interest
}

// setWatch ends the watch if the interest is Unchanged.
func (l *ledger) setWatch(t *track, interest decide.Interest) {
	l.watches = slices.DeleteFunc(l.watches, func(w *watch) bool { return w.track == t })
	if interest != decide.Unchanged {
		l.watches = append(l.watches, &watch{t, interest})
	}
}

// stale reads finalized state, which in a storm may be some blocks old.
func (l *ledger) stale() *broker.View {
	if l.chance(l.staleReads) {
		l.note("stale read", l)
		return l.chain[max(0, l.final-l.IntN(6))].view
	}
	return l.finalized()
}

func (l *ledger) watchOutgoing(t *track, interest decide.Interest) {
	l.setWatch(t, interest)
	head, _, _ := l.stale().Outgoing(t.destination.name)
	t.hear(l, func() { t.core.Head(l.now, decide.Head{Segment: head.Segment, Link: head.Link}) })
}

func (l *ledger) watchIncoming(t *track) {
	l.setWatch(t, decide.Heads)
	l.tell(t, nil, decide.Cursor{})
}

// publish attests a block and pushes its segments.
func (l *ledger) publish(b *block) {
	if len(b.Segments) == 0 {
		return
	}
	commitment := route.Commit(b.Statements)
	b.attestation = l.attest(b.env.Height, commitment.Root())
	for position, segment := range b.Segments {
		delivery := route.EncodeDelivery(segment.Previous, [][]byte{segment.Body},
			commitment.Prove(position, b.attestation))
		l.note("segment", l, "to", segment.Seal.Destination, segment.Seal.Head.Segment,
			"acks", segment.Seal.Ack.Segment, "bytes", len(segment.Body))
		for _, w := range l.watches {
			if t := w.track; t.source == l && t.destination.name == segment.Seal.Destination {
				head := decide.Head{
					Segment: segment.Seal.Head.Segment, Link: segment.Seal.Head.Link, Size: len(delivery),
				}
				if w.interest == decide.Deliveries {
					head.Delivery = delivery
				}
				t.hear(l, func() { t.core.Head(l.now, head) })
			}
		}
	}
}

// readRoute makes deliveries of a few segments each from state alone (R13).
func (l *ledger) readRoute(peer string, after uint64) (parcels []decide.Parcel) {
	view := l.stale()
	for range 1 + l.IntN(3) {
		var run []broker.Segment
		for room, most := 32<<10, 1+l.IntN(8); len(run) < most; {
			segment, kept := view.Segment(peer, after+uint64(len(run))+1)
			if room -= len(segment.Body); !kept || room < 0 && len(run) > 0 {
				break
			}
			if run = append(run, segment); segment.Rotation {
				break
			}
		}
		if len(run) == 0 {
			break
		}
		parcel := decide.Parcel{After: after, Last: after + uint64(len(run)), Bytes: l.encode(run)}
		parcels, after = append(parcels, parcel), parcel.Last
	}
	return parcels
}

func (l *ledger) encode(run []broker.Segment) []byte {
	var bodies [][]byte
	for _, segment := range run {
		bodies = append(bodies, segment.Body)
	}
	last := run[len(run)-1]
	b := l.chain[last.Height]
	return route.EncodeDelivery(run[0].Previous, bodies, route.Commit(b.Statements).Prove(last.Position, b.attestation))
}

// admit offers a transaction to the mempool. The carrier is nil unless an honest relay brings it.
func (l *ledger) admit(raw []byte, carrier *track) {
	candidate := l.pool.Admit(raw)
	if carrier != nil {
		answer := decide.Refused
		switch candidate.Admission {
		case mempool.Accepted:
			answer = decide.Accepted
		case mempool.Duplicate:
			answer = decide.Duplicate
		}
		l.note("delivery "+admissions[candidate.Admission], carrier, candidate.Offered, candidate.Detail)
		l.announced[candidate.Peer], _ = l.pool.Route(candidate.Peer)
		l.tell(carrier, carrier.relay, decide.Cursor{Offered: candidate.Offered, Answer: answer})
		for _, w := range l.watches {
			if w.track != carrier && w.track.source == carrier.source && w.track.destination == l {
				l.tell(w.track, carrier.relay, decide.Cursor{Offered: candidate.Offered})
			}
		}
	}
	if candidate.Admission == mempool.Accepted && l.chance(l.evictions) {
		pending := l.pool.Pending()
		l.note("eviction", l)
		l.pool.Drop(pending[l.IntN(len(pending)):][:1])
	}
	l.announce()
}

var admissions = [...]string{
	mempool.Accepted: "accepted", mempool.Duplicate: "duplicate", mempool.Gap: "after a gap",
	mempool.Invalid: "invalid", mempool.Full: "without room", mempool.Frozen: "from a frozen peer",
}

// announce tells watchers of the cursors that have moved.
func (l *ledger) announce() {
	for _, now := range l.pool.Routes() {
		if before := l.announced[now.Peer]; before.Pending == now.Pending && before.Frozen == now.Frozen &&
			before.Full == now.Full {
			continue
		}
		l.announced[now.Peer] = now
		for _, w := range l.watches {
			if w.track.destination == l && w.track.source.name == now.Peer {
				l.tell(w.track, nil, decide.Cursor{})
			}
		}
	}
}

// tell completes a notice of the cursor and sends it.
func (l *ledger) tell(t *track, carrier *relay, cursor decide.Cursor) {
	incoming, _ := l.pool.Route(t.source.name)
	cursor.Pending, cursor.Link, cursor.Blocked = incoming.Pending.Segment, incoming.Pending.Link, incoming.Frozen ||
		incoming.Full
	switch {
	case carrier == nil:
	case carrier == t.relay:
		cursor.Carrier = decide.Self
	case l.roster.Above(t.source.name, carrier.name, t.name):
		cursor.Carrier = decide.Higher
	default:
		cursor.Carrier = decide.Lower
	}
	t.hear(l, func() { t.core.Cursor(l.now, cursor) })
}
