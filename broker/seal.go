package broker

import (
	"slices"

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

// outgoing is a message on its way into a segment.
type outgoing struct {
	pair    *pair
	message route.Message
	// callBytes is, for a receipt, the size of the call that it answers.
	callBytes uint64
}

// size bounds the message's share of a segment, and is within route.MaxMessageOverhead of its body.
func (o *outgoing) size() uint64 {
	const fixed = route.MaxMessageOverhead - 2*route.MaxNameBytes
	return uint64(fixed + len(o.message.Pair.From) + len(o.message.Pair.To) + len(o.message.Body))
}

func (b *Block) emit(o outgoing) {
	r := o.pair.routes
	if r.fresh == nil {
		r.fresh = b.outgoing[r.peer.Name]
	}
	r.fresh = append(r.fresh, o)
	b.touch(o.pair)
}

// seal cuts the route's segments for this block.
func (b *Block) seal(r *peerRoutes, out *Output) {
	terms := &r.peer.Send
	messages := b.admitToRoute(r)
	if r.unsealed.len() > 0 {
		b.agenda.sealing = append(b.agenda.sealing, r)
	}
	if b.rotation != nil {
		messages = append(slices.Clip(messages),
			outgoing{message: route.Message{Kind: route.Rotation, Body: b.rotation.Encode()}})
	}
	// The peer stops deciding a pair at PairBytes of unacked results, so the ack must not wait that long (R13).
	// With its window filling, it must also be able to tell stuck callees from a silent ledger.
	filling := r.owedMessages > 0 &&
		(4*r.inbound.calls >= r.peer.Accept.RouteCalls || 4*r.inbound.bytes >= r.peer.Accept.RouteBytes)
	if len(messages) == 0 && (filling || 4*r.owedMessages >= terms.PairCalls || 4*r.owedBytes >= terms.PairBytes) {
		b.cut(r, nil, 0, out)
	}
	for len(messages) > 0 {
		count, size := 1, messages[0].size()
		for ; count < len(messages) && size+messages[count].size() <= terms.SegmentBytes; count++ {
			size += messages[count].size()
		}
		b.cut(r, messages[:count], size, out)
		messages = messages[count:]
	}
}

// admitToRoute picks the messages to seal. A route is first in, first out from here on, so it takes
// no more than the peer's intake rate, and when that is too little each pair gets a turn (R9).
func (b *Block) admitToRoute(r *peerRoutes) []outgoing {
	intervalMs := uint64(b.env.Interval.Milliseconds())
	maxMessages := max(1, r.peer.Send.IntakeMessages*intervalMs/1000)
	maxBytes := max(1, r.peer.Send.IntakeBytes*intervalMs/1000)
	var size uint64
	for i := range r.fresh {
		size += r.fresh[i].size()
	}
	if r.unsealed.len() == 0 && uint64(len(r.fresh)) <= maxMessages && size <= maxBytes {
		return r.fresh
	}

	for i := range r.fresh {
		o := &r.fresh[i]
		if o.pair.outbox.len() == 0 {
			r.unsealed.push(o.pair.id)
		}
		o.pair.outbox.push(o.message.AppendTo(codec.AppendUints(make([]byte, 0, o.size()), o.callBytes)))
	}
	r.unsealedMessages += uint64(len(r.fresh))
	var admitted []outgoing
	for size = 0; r.unsealed.len() > 0 && uint64(len(admitted)) < maxMessages && size < maxBytes; {
		p := b.pairByID(b.pop(&r.unsealed))
		stored := codec.NewReader(b.pop(&p.outbox))
		o := outgoing{pair: p, callBytes: stored.Uint(), message: route.ReadMessage(&stored)}
		mustDecode("outbox", stored.Done())
		if p.outbox.len() > 0 {
			r.unsealed.push(p.id)
		}
		b.touch(p)
		admitted, size = append(admitted, o), size+o.size()
	}
	r.unsealedMessages -= uint64(len(admitted))
	return admitted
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
	// tally has the pair, call bytes and result bytes of each receipt, which the ack gives back.
	tally []byte
}

func (s *segmentRecord) append(out []byte) []byte {
	out = codec.AppendUints(append(s.head.Append(out), s.previous[:]...), s.height, s.position, s.sealedCalls,
		uint64(s.cutMs))
	return append(codec.AppendBool(out, s.rotation), s.tally...)
}

// segmentRecord returns the record of a segment from acked+1 to head.
func (s *state) segmentRecord(r *peerRoutes, number uint64) segmentRecord {
	in := codec.NewReader(s.reader.Get(s.keys.numbered(tagSegment, r.id, number)))
	record := segmentRecord{
		route.ReadCursor(&in), in.Hash(), in.Uint(), in.Uint(), in.Uint(), in.Int(), in.Bool(), in.Rest(),
	}
	mustDecode("segment", in.Done())
	return record
}

func (b *Block) cut(r *peerRoutes, messages []outgoing, size uint64, out *Output) {
	body := make([]byte, 0, route.SaltMessageBytes+size)
	if len(messages) > 0 {
		body = b.env.Proposal.Seed.AppendSaltMessage(body, uint64(len(out.Statements)))
	}
	for i := range messages {
		if body = messages[i].message.AppendTo(body); messages[i].message.Kind == route.Call {
			r.sealedCalls++
		}
	}
	root, last, err := b.hasher.HashRecords(body)
	mustDecode("segment", err)
	previous := r.head.Link
	r.head, r.owedMessages, r.owedBytes, r.dirty = r.head.Next(root), 0, 0, true

	kept := segmentRecord{
		head: r.head, previous: previous, height: b.env.Height, position: uint64(len(out.Statements)),
		sealedCalls: r.sealedCalls,
		cutMs:       b.nowMs, rotation: len(last) > 0 && route.Kind(last[0]) == route.Rotation,
	}
	record := kept.append(b.value[:0])
	for i := range messages {
		if o := &messages[i]; o.message.Kind == route.Receipt {
			record = codec.AppendUints(o.message.Pair.Append(record), o.callBytes, uint64(len(o.message.Body)))
		}
	}
	b.set(b.keys.numbered(tagSegment, r.id, r.head.Segment), record)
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
