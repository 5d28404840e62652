package broker

import (
	"time"

	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/route"
)

// Sealed is a segment that a block cut.
type Sealed struct {
	Seal route.Seal
	// Previous is the link before it.
	Previous route.Hash
	Body     []byte
}

// seal cuts the route's segments for this block.
func (b *Block) seal(r *peerRoutes, out *Output) {
	if r.gone() {
		if b.discard(r); r.waitlistIsDue() {
			b.agenda.sealing = append(b.agenda.sealing, r)
		}
		return
	}
	debt := b.debtOf(r)
	b.unpark(r)
	b.pace(r)
	b.admitToRoute(r, b.env.Interval-debt)
	// Calls that wait for an ack need no block until it comes.
	sealable := r.unsealed.answers.len() + r.sealableCalls(r.draft.load)
	if inDebt := b.carryDebt(r, debt); inDebt || sealable > 0 || r.waitlistIsDue() {
		b.agenda.sealing = append(b.agenda.sealing, r)
	}
	b.stateBacklog(r)
	b.stateTerms(r)
	if r.draft.messages > 0 || r.owesAck() {
		b.stateLoad(r)
	}
	defer b.greet(r, out)
	if b.rotation != nil {
		b.draftOf(r).add(&outgoing{message: route.Message{Kind: route.Rotation, Body: b.rotation.Encode()}})
	}
	if segments := b.draftOf(r).segments; len(segments) > 0 {
		for i := range segments {
			b.cut(r, &segments[i], out)
		}
		return
	}
	if r.owesAck() {
		b.cut(r, new(openSegment), out)
	}
}

// owesAck reports whether an ack must not wait for other traffic.
func (r *peerRoutes) owesAck() bool {
	terms := &r.peer.Send
	// The peer stops deciding a pair at PairBytes of unacked results, so the ack must not wait that long (R13).
	// With its window filling, it must also be able to tell stuck callees from a silent ledger.
	filling := r.owedMessages > 0 &&
		(4*r.inbound.calls >= r.peer.Accept.RouteCalls || 4*r.inbound.bytes >= r.peer.Accept.RouteBytes)
	return filling || r.mayAwaitAck() || r.tookEnding ||
		4*r.owedMessages >= terms.PairCalls || 4*r.owedBytes >= terms.PairBytes
}

// intakeOf is what the peer takes in the part of a block's interval that is left once any debt is paid.
func (b *Block) intakeOf(r *peerRoutes, left time.Duration) (messages, bytes uint64) {
	if inDebt := left < b.env.Interval; inDebt && left <= 0 {
		return 0, 0
	}
	leftMs := uint64(left.Milliseconds())
	return max(1, r.peer.Send.IntakeMessages*leftMs/1000), max(1, r.peer.Send.IntakeBytes*leftMs/1000)
}

// takesAll reports whether the route can seal all of the block's messages so far.
func (b *Block) takesAll(r *peerRoutes, left time.Duration) bool {
	maxMessages, maxBytes := b.intakeOf(r, left)
	return r.unsealed.len() == 0 && r.draft.messages <= maxMessages && r.draft.size <= maxBytes &&
		(r.draft.load == 0 || r.flight.hasRoom(r.draft.load) && !r.mayLackRoom())
}

// admitToRoute leaves the messages to seal in the route's draft. A route is first in, first out from here on, so it
// takes no more than the peer's intake rate, and when that is too little each pair gets a turn (R9).
func (b *Block) admitToRoute(r *peerRoutes, left time.Duration) {
	d := b.draftOf(r)
	if b.takesAll(r, left) {
		if d.segmentBytes != r.peer.Send.SegmentBytes {
			b.takeBack(r, d.add)
		}
		b.putLightPairsFirst(r)
		return
	}
	ownBytes, drains := d.size, r.drainsOutboxes()
	b.takeBack(r, b.putInOutbox)
	maxMessages, maxBytes := b.intakeOf(r, left)
	part, last := ownBytes+b.outboxes.part(), uint64(0)
	for d.messages < maxMessages && d.size < min(maxBytes, part) && !wouldOvershoot(d.size+last, part) {
		p := b.nextUnsealed(r, d.load)
		if p == nil {
			break
		}
		if b.lacksRoom(p) {
			r.unsealed.parked.push(p.id)
			r.dirty = true
			continue
		}
		o := decodeOutgoing(b.pop(&p.outbox))
		o.pair, r.unsealedMessages = p, r.unsealedMessages-1
		if p.outbox.len() > 0 {
			b.pushUnsealed(p)
		}
		last = o.size()
		b.noteSealed(&o)
		b.emit(&o)
		b.sealCancelOf(&o)
	}
	if drains {
		b.outboxes.spend(d.size - min(d.size, ownBytes))
	}
}

func (b *Block) putInOutbox(o *outgoing) {
	p := o.pair
	if o.message.Kind == route.Cancel {
		if p = b.outboxOfCancel(p, o.message.Index); p == nil {
			return
		}
		b.touch(p)
	}
	if p.outbox.len() == 0 {
		b.pushUnsealed(p)
	}
	b.noteUnsealed(o)
	p.outbox.push(o.message.AppendTo(codec.AppendUints(make([]byte, 0, o.size()), o.callBytes)))
	p.routes.unsealedMessages++
}

// segmentRecord is what is kept of a segment, beside its body, until it is acked.
type segmentRecord struct {
	head     route.Cursor
	previous route.Hash
	// The seal is the statement at position in the block at height.
	height, position uint64
	// sealedCalls is the route's count with this segment.
	sealedCalls uint64
	cutMs       int64
	rotation    bool
	// load is its part of the route's flight.
	load uint64
	// noted is the sum of the receipts that their pairs have noted. tally has the pair, call bytes and result bytes
	// of each of the others.
	noted release
	tally []byte
}

// The flags of a segment's record.
const (
	rotationBit = 1 << iota
	notedBit
	loadBit
)

func (s *segmentRecord) append(out []byte) []byte {
	out = codec.AppendUints(append(s.head.Append(out), s.previous[:]...), s.height, s.position, s.sealedCalls,
		uint64(s.cutMs))
	var flags byte
	if s.rotation {
		flags |= rotationBit
	}
	at := len(out)
	out = append(out, flags)
	if s.noted != (release{}) {
		out[at] |= notedBit
		out = s.noted.append(out)
	}
	if s.load > 0 {
		out[at] |= loadBit
		out = codec.AppendUints(out, s.load)
	}
	return append(out, s.tally...)
}

// segmentRecord returns the record of a segment from acked+1 to head.
func (s *state) segmentRecord(r *peerRoutes, number uint64) segmentRecord {
	in := codec.NewReader(s.reader.Get(s.keys.numbered(tagSegment, r.id, number)))
	record := segmentRecord{
		head: route.ReadCursor(&in), previous: in.Hash(), height: in.Uint(), position: in.Uint(),
		sealedCalls: in.Uint(), cutMs: in.Int(),
	}
	flags := in.UpTo(rotationBit | notedBit | loadBit)
	if flags&notedBit != 0 {
		record.noted = readRelease(&in)
	}
	if flags&loadBit != 0 {
		record.load = in.Uint()
	}
	record.rotation, record.tally = flags&rotationBit != 0, in.Rest()
	mustDecode("segment", in.Done())
	return record
}

func (b *Block) cut(r *peerRoutes, segment *openSegment, out *Output) {
	position, previous := uint64(len(out.Statements)), r.head.Link
	body, root := segment.close(&b.env.Proposal.Seed, position)
	r.head, r.owedMessages, r.owedBytes, r.dirty = r.head.Next(root), 0, 0, true
	r.sealedCalls += segment.calls

	record := segmentRecord{
		head: r.head, previous: previous, height: b.env.Height, position: position, sealedCalls: r.sealedCalls,
		cutMs: b.nowMs, rotation: segment.rotation, noted: release{resultBytes: segment.endedBytes},
	}
	if r.paced() {
		record.load = segment.load
		r.flight.add(segment.load, b.nowMs)
	}
	if segment.ends {
		b.editLongTally(r.id, func(t *longTally) { t.endedIn = r.head.Segment })
	}
	b.tallyReceipts(&record, segment.receipts)
	b.set(b.keys.numbered(tagSegment, r.id, r.head.Segment), record.append(b.value[:0]))
	if len(body) > 0 {
		b.store.Set(b.keys.numbered(tagBody, r.id, r.head.Segment), body)
	}

	seal := b.sealOf(r, r.head)
	out.Segments = append(out.Segments, Sealed{seal, previous, body})
	out.Statements = append(out.Statements, seal.Statement())
}

func (b *Block) sealOf(r *peerRoutes, head route.Cursor) route.Seal {
	config := &b.broker.config
	return route.Seal{
		Network: config.Network, Source: config.Ledger, Destination: r.peer.Name, Head: head, Ack: r.cursor,
	}
}
