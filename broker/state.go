package broker

import (
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// state decodes records on first use and remembers them. Block and View share it.
type state struct {
	broker     *Broker
	reader     kv.Reader
	settings   *settings
	decoded    *cache
	arena      arena
	keys       keys
	id         []byte
	remembered memory
	scheduled  schedule
	stalls     *stallClock
	doubts     *doubted
	documents  *book
}

func (b *Broker) newState(reader kv.Reader, decoded *cache) state {
	return state{broker: b, reader: reader, settings: b.settings(reader), decoded: decoded}
}

// peerRoutes is this ledger's end of the route to a peer and of the route from it.
type peerRoutes struct {
	id   []byte
	peer *registry.Peer

	// head is the last segment cut, acked the last that the peer has, and cursor the last received.
	head, acked, cursor route.Cursor
	// outbound is the window of calls to the peer, and inbound that of calls from it.
	outbound, inbound usage
	// owedMessages and owedBytes arrived after the last seal, which carried the last ack.
	owedMessages, owedBytes uint64
	// ready has the pairs with work, held those whose head cannot move, and unsealed those with an outbox.
	ready                               readyPairs
	held                                turns
	unsealed                            unsealedPairs
	unsealedMessages, undecided         uint64
	saved, settled, decided, frozenFrom uint64
	// sealedCalls counts the calls in segments up to head, and ackedCalls those up to acked.
	sealedCalls, ackedCalls uint64
	receivedMs              int64
	frozen                  string
	// paidUntilUs is the time that the messages taken so far have used up, at the intake rate.
	paidUntilUs int64
	lag         lag
	waitlist    waitlist
	known       windowSizes
	told        acquaintance
	flight      flight

	// The rest lasts for one block.
	dirty   bool
	draft   *draft
	unasked uint64
	landed  landing
	// heard says that a delivery was taken.
	heard bool
	// tookEnding calls for an ack at once. No receipt will show the peer that its ending, or its cancel of a pending
	// call, has arrived.
	tookEnding bool
}

// mendedRoute ends a route's record from rules 6 on. The release that has only rules 5 reads a copy of a ledger without
// asking for its rules, and would overlook words that wait in the outboxes. It fails on this byte.
const mendedRoute = 6

func (r *peerRoutes) append(out []byte) []byte {
	out = r.inbound.append(r.outbound.append(r.cursor.Append(r.acked.Append(r.head.Append(out)))))
	out = r.unsealed.calls.append(r.held.append(r.ready.calls.append(out)))
	out = codec.AppendUints(out, r.owedMessages, r.owedBytes,
		r.unsealedMessages, r.undecided, r.saved, r.settled, r.decided, r.frozenFrom, r.sealedCalls, r.ackedCalls,
		uint64(r.receivedMs))
	out = r.lag.append(codec.AppendUints(codec.AppendBytes(out, r.frozen), uint64(r.paidUntilUs)))
	out = r.told.append(r.known.append(r.lag.survey.overstay.append(r.lag.overstay.append(r.waitlist.append(out)))))
	out = r.unsealed.parked.append(r.unsealed.answers.append(r.ready.answers.append(r.flight.append(out))))
	return r.flight.link.append(append(out, mendedRoute))
}

func (b *Block) saveRoutes(r *peerRoutes) {
	b.saveTurns(&r.ready.calls)
	b.saveTurns(&r.ready.answers)
	b.saveTurns(&r.held)
	b.saveQueue(&r.unsealed.calls)
	b.saveQueue(&r.unsealed.answers)
	b.saveQueue(&r.unsealed.parked)
	b.saveQueue(&r.waitlist.pairs)
	b.set(b.keys.plain(tagRoute, r.id), r.append(b.value[:0]))
}

// unanswered counts the saved calls whose receipts have not arrived.
func (r *peerRoutes) unanswered() uint64 { return r.outbound.calls + r.waitlist.calls }

func (r *peerRoutes) read(in *codec.Reader) {
	r.head, r.acked, r.cursor = route.ReadCursor(in), route.ReadCursor(in), route.ReadCursor(in)
	r.outbound.read(in)
	r.inbound.read(in)
	r.ready.calls.read(in)
	r.held.read(in)
	r.unsealed.calls.read(in)
	r.owedMessages, r.owedBytes, r.unsealedMessages, r.undecided = in.Uint(), in.Uint(), in.Uint(), in.Uint()
	r.saved, r.settled, r.decided, r.frozenFrom = in.Uint(), in.Uint(), in.Uint(), in.Uint()
	r.sealedCalls, r.ackedCalls, r.receivedMs, r.frozen = in.Uint(), in.Uint(), in.Int(), in.Text()
	// The record of rules version 1 ends here.
	if in.Len() > 0 {
		r.paidUntilUs = in.Int()
		r.lag.read(in)
	}
	// That of rules 2 and 3 ends here.
	if in.Len() > 0 {
		r.waitlist.read(in)
		r.lag.overstay.read(in)
		r.lag.survey.overstay.read(in)
	}
	if in.Len() > 0 {
		r.known = readWindowSizes(in)
	}
	// That of rules 4 ends here at the latest.
	if in.Len() > 0 {
		r.told.read(in)
	}
	if in.Len() > 0 {
		r.flight.read(in)
		r.ready.answers.read(in)
		r.unsealed.answers.read(in)
		r.unsealed.parked.read(in)
	}
	// That of rules 5 ends here at the latest.
	if in.Len() > 0 && in.Byte() != mendedRoute {
		in.Fail()
	}
	if in.Len() > 0 {
		r.flight.link.read(in)
	}
}

// routesWith returns nil if the peer is not registered.
func (s *state) routesWith(peer string) *peerRoutes {
	if found := s.decoded.routes[peer]; found != nil {
		return found
	}
	registered := s.settings.peers[peer]
	if registered == nil {
		return nil
	}
	id, r := s.arena.clone(codec.AppendBytes(make([]byte, 0, 1+limit.NameBytes), peer)), s.decoded.routeSlab.take()
	under := func(tag byte) queue { return queue{tag: tag, owner: id} }
	*r = peerRoutes{
		id: id, peer: registered, held: turns{queue: under(tagHeld)}, waitlist: waitlist{pairs: under(tagWaitingPair)},
		ready:    readyPairs{calls: turns{queue: under(tagReady)}, answers: turns{queue: under(tagAnswered)}},
		unsealed: unsealedPairs{calls: under(tagUnsealed), answers: under(tagAnswering), parked: under(tagParked)},
	}
	if stored := s.reader.Get(s.keys.plain(tagRoute, id)); stored != nil {
		in := codec.NewReader(stored)
		r.read(&in)
		mustDecode("route", in.Done())
	}
	s.decoded.routes[registered.Name] = r
	return r
}

func (s *state) receiver(r *peerRoutes) route.Receiver {
	stored := codec.NewReader(s.reader.Get(s.keys.plain(tagRoot, r.id)))
	root := route.ReadTrustRoot(&stored)
	mustDecode("trust root", stored.Done())
	config := &s.broker.config
	return route.Receiver{
		Network: config.Network, Source: r.peer.Name, Destination: config.Ledger, Cursor: r.cursor, Root: root,
	}
}

// agenda is the work that waits for the end of a block. Its size does not depend on idle pairs or routes (R9).
type agenda struct {
	// These are the routes with pairs that are ready, held, or have messages to seal, in turn order.
	ready, holding, sealing []*peerRoutes
	// backlog counts the messages in all inboxes, and blocked those of them behind a head that is held.
	backlog, blocked uint64
	// held counts the heads that are held, and expected those that may move in the next block.
	held, expected uint64
	// stored is the load of the calls that have been written to inboxes.
	stored uint64
	// routesOver is kept for the routes that stay ready. pairsOver lasts for one block.
	routesOver overdrafts[*peerRoutes]
	pairsOver  overdrafts[*pair]
}

// claim is the number of steps that waiting messages could take.
func (a *agenda) claim() uint64 { return a.backlog - a.blocked - a.held + min(a.held, a.expected) }

func (a *agenda) due() bool { return a.backlog > 0 || len(a.sealing) > 0 }

func (a *agenda) append(out []byte) []byte {
	for _, list := range [...][]*peerRoutes{a.ready, a.holding, a.sealing} {
		out = codec.AppendUints(out, uint64(len(list)))
		for _, r := range list {
			out = append(out, r.id...)
		}
	}
	out = codec.AppendUints(out, a.backlog, a.blocked, a.expected)
	if a.stored > 0 || len(a.routesOver) > 0 {
		out = codec.AppendUints(out, a.stored)
	}
	if len(a.routesOver) > 0 {
		for _, r := range a.ready {
			out = codec.AppendUints(out, a.routesOver[r])
		}
	}
	return out
}

func (s *state) readAgenda() agenda {
	var a agenda
	stored := s.reader.Get(agendaKey)
	if stored == nil {
		return a
	}
	r := codec.NewReader(stored)
	for _, list := range [...]*[]*peerRoutes{&a.ready, &a.holding, &a.sealing} {
		for range r.UpTo(uint64(r.Len())) {
			*list = append(*list, s.routesWith(r.Text()))
		}
	}
	a.backlog, a.blocked = r.Uint(), r.Uint()
	// The record of rules version 1 ends here.
	if r.Len() > 0 {
		a.expected = r.Uint()
	}
	// That of rules 4 ends here.
	if r.Len() > 0 {
		a.stored = r.Uint()
	}
	// A record with no overdraft ends here.
	if r.Len() > 0 {
		for _, ready := range a.ready {
			a.routesOver.add(ready, r.Uint())
		}
	}
	mustDecode("agenda", r.Done())
	for _, holding := range a.holding {
		a.held += holding.held.len()
	}
	return a
}
