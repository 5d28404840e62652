package broker

import (
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// pair is one end of a pair. Both ends take messages in index order into an inbox, and work through
// it: the destination decides calls, and the source applies receipts.
//
// While done < received, the pair is in exactly one of its route's queues: ready or held.
type pair struct {
	id     []byte
	source bool
	name   route.Pair
	// routes is nil until the record has been read.
	routes *peerRoutes
	// early is set for a late twin, and is the pair whose pending calls it settles.
	early *pair

	// The counters of R1. done is `callback` on the source and `inbound` on the destination.
	outbound, received, done, rollback uint64
	usage                              usage
	// round counts the times that a worker's later votes became void.
	round uint64
	voting
	// remarks counts the pair's remark records, so that most calls need not look for one.
	remarks     uint64
	hold        ferryv1.Hold
	heldSinceMs int64 // by the stall clock
	holdDetail  string
	outbox      queue
	// number names a source's pair in the records of keys. Its calls up to lastPlain were saved before it had one.
	number, lastPlain uint64
	settled           settledLog
	// allowed, if not zero, bounds a source's open calls while the peer is behind.
	allowed uint64
	// allowedMs is when a receipt last set that.
	allowedMs int64
	// A source may carry the records of its first open calls, and a destination what acks will release.
	carried [pairSlots][]byte
	unacked [pairSlots]unacked
	runs    runs
	// withheld counts the last of a source's waitlisted calls, which wait for more than room in its windows.
	withheld uint64
	// overfilled is the id of the last pair whose waitlist the handlers of this one took past its quota.
	overfilled []byte

	// The rest lasts for one block.
	dirty, settling bool
	// windowed means that the shares have been read, and so are written with the pair.
	windowed bool
	// next is behind this pair in its route's ready or held queue.
	next *pair
	// The last messages of the inbox are not stored, but chained through the block's arrivals.
	arrived, firstArrival, lastArrival uint32
	caller, callee                     *share
	trial                              trial
}

// pairSlots is how many of either a pair has room for. Its record flags those in use with a bit each.
const pairSlots = 2

func (p *pair) append(out []byte) []byte {
	out = p.usage.append(codec.AppendUints(out, p.outbound, p.received, p.done, p.rollback, p.round, p.remarks))
	out = codec.AppendUints(p.appendStanding(p.outbox.append(out)), uint64(p.heldSinceMs))
	out = codec.AppendBytes(out, p.holdDetail)
	for i := range pairSlots {
		if p.carried[i] != nil {
			out = codec.AppendBytes(out, p.carried[i])
		} else if p.unacked[i].segment > 0 {
			out = p.unacked[i].append(codec.AppendUints(out, p.unacked[i].segment))
		}
	}
	if !p.source {
		return p.voting.append(out)
	}
	return append(codec.AppendUints(out, p.number, p.lastPlain, p.allowed, p.settled.pages), p.settled.tail...)
}

func (p *pair) read(r *codec.Reader) {
	p.outbound, p.received, p.done, p.rollback, p.round, p.remarks = r.Uint(), r.Uint(), r.Uint(), r.Uint(),
		r.Uint(), r.Uint()
	p.usage.read(r)
	p.outbox.read(r)
	slots := p.readStanding(r)
	p.heldSinceMs, p.holdDetail = r.Int(), r.Text()
	for i := range pairSlots {
		switch used := slots>>i&1 == 1; {
		case used && p.source:
			p.carried[i] = r.Bytes()
		case used:
			p.unacked[i] = unacked{r.Uint(), readRelease(r)}
		}
	}
	// The record of rules version 1 ends here.
	if !p.source {
		p.voting.read(r)
	} else if r.Len() > 0 {
		p.number, p.lastPlain, p.allowed, p.settled = r.Uint(), r.Uint(), r.Uint(), settledLog{r.Uint(), r.Rest()}
	}
}

func (p *pair) held() bool { return p.hold != ferryv1.Hold_HOLD_UNSPECIFIED }

func (p *pair) place(index uint64) event.Place {
	return event.Place{Peer: p.routes.peer.Name, Pair: p.name, Index: index}
}

// pair returns one end of a pair. One that has had no call is all zero, and is not written unless touched.
func (s *state) pair(routes *peerRoutes, source bool, name route.Pair) *pair {
	p, _ := s.findPair(source, routes.peer.Name, name)
	return s.readPair(p, routes)
}

// findPair returns a pair that may not have been read yet, and whether this is its first mention.
func (s *state) findPair(source bool, peer string, name route.Pair) (p *pair, first bool) {
	s.id = appendPairID(s.id[:0], source, peer, name)
	p, id := s.decoded.pairs.find(s.id, &s.arena)
	if id != nil {
		// The names come from the id, which is nearer at hand than whatever mentioned them.
		p.id = id
		p.source, _, p.name = readPairID(id)
	}
	return p, id != nil
}

// readPair completes what findPair gave.
func (s *state) readPair(p *pair, routes *peerRoutes) *pair {
	if p.routes != nil {
		return p
	}
	p.routes, p.outbox.tag, p.outbox.owner = routes, tagOutbox, p.id
	if stored := s.reader.Get(s.keys.plain(tagPair, p.id)); stored != nil {
		r := codec.NewReader(stored)
		p.read(&r)
		mustDecode("pair", r.Done())
	}
	return p
}

// pairByID is pair for a stored item of a queue.
func (s *state) pairByID(id []byte) *pair {
	source, peer, name := readPairID(id)
	p := s.pair(s.routesWith(peer), source, name)
	if len(id) > len(p.id) {
		return s.lateTwin(p)
	}
	return p
}

func readPairID(id []byte) (source bool, peer string, name route.Pair) {
	r := codec.NewReader(id)
	source, peer, name = r.Bool(), r.Text(), route.ReadPair(&r)
	if r.Len() > 0 && r.Byte() != lateMark {
		r.Fail()
	}
	mustDecode("queue", r.Done())
	return source, peer, name
}

// addresses writes the pair as contracts see it.
func (s *state) addresses(p *pair) contract.Pair {
	from, to := p.routes.peer.Name, s.broker.config.Ledger
	if p.source {
		from, to = to, from
	}
	return contract.Pair{
		From: contract.Address{Ledger: from, Service: p.name.From},
		To:   contract.Address{Ledger: to, Service: p.name.To},
		Lane: p.name.Lane,
	}
}

// touch has the pair, and every record that counts its calls, written at the end of the block.
func (b *Block) touch(p *pair) {
	if !p.dirty {
		p.dirty, p.routes.dirty = true, true
		b.dirtyPairs = append(b.dirtyPairs, p)
	}
	if !p.windowed {
		return
	}
	for _, s := range [2]*share{p.caller, p.callee} {
		if !s.dirty {
			s.dirty = true
			b.dirtyShares = append(b.dirtyShares, s)
		}
	}
}

// enqueue puts one of the block's arrivals at the end of its pair's inbox.
func (b *Block) enqueue(p *pair, position uint32) {
	if p.arrived == 0 {
		p.firstArrival = position
	} else {
		b.arrivals[p.lastArrival].next = position
	}
	p.lastArrival, p.arrived, p.received = position, p.arrived+1, p.received+1
}

// head is the first message of an inbox that is not empty. On a source it comes with the record of its call.
func (b *Block) head(p *pair) (message route.Message, call []byte) {
	if p.received-p.done == uint64(p.arrived) {
		first := &b.arrivals[p.firstArrival]
		return first.message(), first.call
	}
	if p.source && p.early == nil {
		call = b.storedCall(p, p.done+1)
	}
	return b.inbox(p, p.done+1), call
}

// inbox returns a stored message: between blocks, any from done+1 to received.
func (s *state) inbox(p *pair, index uint64) route.Message {
	r := codec.NewReader(s.reader.Get(s.keys.numbered(tagInbox, p.id, index)))
	message := route.ReadMessage(&r)
	mustDecode("inbox", r.Done())
	return message
}

// finish takes the head off the inbox, with its remark.
func (b *Block) finish(p *pair, reason contract.Reason, hasRemark bool) {
	p.done++
	b.noteTurn(p)
	if p.received-p.done < uint64(p.arrived) {
		p.arrived, p.firstArrival = p.arrived-1, b.arrivals[p.firstArrival].next
	} else {
		b.store.Delete(b.keys.numbered(tagInbox, p.id, p.done))
	}
	if hasRemark {
		b.store.Delete(b.keys.numbered(tagRemark, p.id, p.done))
		p.remarks--
	}
	if reason != contract.Executed && reason != contract.Pending {
		p.rollback = max(p.rollback, p.done)
	}
	if p.held() {
		b.agenda.blocked -= p.received - p.done
		b.agenda.held--
	}
	p.hold, p.heldSinceMs, p.holdDetail = ferryv1.Hold_HOLD_UNSPECIFIED, 0, ""
	b.agenda.backlog--
	b.stats.Steps++
	b.touch(p)
}

// countLateRollback follows the end of a call that was pending (R1).
func (b *Block) countLateRollback(p *pair, index uint64, reason contract.Reason) {
	if reason != contract.Executed {
		p.rollback = max(p.rollback, index)
		b.touch(p)
	}
}

// holdUp records why the head cannot move. The time held counts from the first hold of this kind.
func (b *Block) holdUp(p *pair, hold ferryv1.Hold, detail string) {
	if p.hold == hold && p.holdDetail == detail {
		return
	}
	if !p.held() {
		b.agenda.blocked += p.received - p.done - 1
		b.agenda.held++
	}
	if p.hold != hold {
		if p.heldSinceMs = b.stall().nowMs; hold == ferryv1.Hold_HOLD_WORKER {
			p.tries.excusedMs = b.stall().excusedMs
		}
	}
	p.hold, p.holdDetail = hold, detail
	b.touch(p)
}

func (b *Block) savePair(p *pair) {
	for position := p.firstArrival; p.arrived > 0; p.arrived, position = p.arrived-1, b.arrivals[position].next {
		message := b.arrivals[position].message()
		b.noteStored(&message)
		b.set(b.keys.numbered(tagInbox, p.id, message.Index), message.AppendTo(b.value[:0]))
	}
	b.saveQueue(&p.outbox)
	b.saveRun(p)
	if p.settling {
		b.logSettled(p)
	}
	b.set(b.keys.plain(tagPair, p.id), p.append(b.value[:0]))
	if w := b.decoded.workers[p.name.To]; w != nil && w.dirty {
		b.saveWorker(w)
	}
	if !p.source && p.done < p.received && b.settings.services[p.name.To].isWorker() {
		offer := event.Offer{Place: p.place(p.done + 1), Last: b.offerable(p), Round: p.round}
		if offer.Last > p.done {
			b.events.Offers = offer.AppendTo(b.events.Offers)
		}
	}
}
