package broker

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// intake is one delivery, vetted in full before any of it takes effect (R15).
type intake struct {
	// number tells this delivery's trials from those of earlier ones in the block.
	number uint64
	// window is the route's inbound usage as it would be.
	window usage
	// acked is the last segment that would be acked, and released what that gives back to the route.
	acked    uint64
	released release
	// receipts and ackedCalls are the route's totals as they would be. A peer that answers a call has
	// acked it, which keeps the segments that wait for an ack within the window.
	receipts, ackedCalls uint64
	// heard is what it says of its source, and stated says that the segment in hand has had terms.
	heard  route.Stated
	stated bool
	// landed is the route's as it would be, and loadStated is as stated.
	landed     landing
	loadStated bool
	queues     statedQueues
	// room is what the segment in hand offers.
	room uint64
	// grant is the last that any of the segments states.
	grant route.Grant
	// rotation is that of the segment in hand, and rotationBytes the size of all so far.
	rotation      *route.TrustRoot
	rotationBytes uint64
}

// arrival is a message of one of the block's deliveries.
type arrival struct {
	pair         *pair
	index        uint64
	deadlineMs   int64
	body, parcel []byte
	// call is the record of the call that a receipt answers, which cannot change once that has arrived.
	call []byte
	// next is the position of the pair's next arrival.
	next      uint32
	kind      route.Kind
	reason    contract.Reason
	long, leg bool
}

func (a *arrival) message() route.Message {
	return route.Message{
		Kind: a.kind, Pair: a.pair.name, Index: a.index, DeadlineMs: a.deadlineMs, Reason: a.reason, Body: a.body,
		Long: a.long, Leg: a.leg, Parcel: a.parcel,
	}
}

// trial is a pair's counters as they would be, part way through the delivery being vetted.
type trial struct{ number, received, calls, bytes uint64 }

func (in *intake) trial(p *pair) *trial {
	if p.trial.number != in.number {
		window := p.usageAt(in.acked)
		p.trial = trial{in.number, p.received, window.calls, window.bytes}
	}
	return &p.trial
}

// deliver is R12. It returns an error for anything that a relay could have made up or replayed. What
// only the peer's validators could have said is either taken or freezes the peer.
func (b *Block) deliver(tx *txn.Tx) error {
	delivery := tx.Delivery
	r := b.routesWith(delivery.Seal.Source)
	switch {
	case r == nil:
		return ErrUnknownPeer
	case r.frozen != "":
		return ErrFrozen
	case uint64(delivery.Size) > r.peer.Accept.DeliveryBytes:
		return ErrTooLarge
	}
	receiver := b.rewound(r, delivery.Seal.Head.Segment)
	receiver.NowMs = b.clockMs
	checked, err := receiver.Check(b.broker.config.Verifier, delivery)
	if err != nil && !errors.Is(err, route.ErrFork) {
		return err
	}
	before := len(b.arrivals)
	if err == nil {
		if b.overRate(r) {
			return ErrOverRate
		}
		err = b.vet(r, delivery.Seal.Ack, checked.Fresh)
	}
	if err != nil {
		b.arrivals = slices.Delete(b.arrivals, before, len(b.arrivals))
		if b.pardons(r, delivery.Seal.Ack, checked.AttestedMs) {
			return ErrPardoned // the relay hears this, so it must not say what the contradiction is (R18)
		}
		b.freeze(r, tx.Raw, err)
		b.noteLead(r, checked.AttestedMs)
		b.freezes = append(b.freezes,
			route.Freeze{Peer: r.peer.Name, Seal: sha256.Sum256(delivery.Proof.Statement), Taken: receiver.Cursor})
		return nil
	}

	r.dirty, r.heard, r.flight.room = true, true, b.intake.room
	b.takeAck(r, delivery.Seal.Ack)
	b.takeHeard(r)
	b.chargeRate(r, b.arrivals[before:], checked.AttestedMs)
	b.takeBacklog(r, b.arrivals[before:])
	b.takeGrant(r)
	b.noteCaller(r)
	b.timeDelivery(r, b.arrivals[before:], &checked)
	for position := before; position < len(b.arrivals); position++ {
		b.prefetchArrivals(b.arrivals[before:], position-before)
		b.take(r, uint32(position))
	}
	for _, cursor := range checked.Cursors {
		b.keepLink(r, cursor)
	}
	r.cursor, r.receivedMs = checked.Next.Cursor, b.nowMs
	b.noteMoved(r.peer.Name)
	if !checked.Next.Root.Equal(receiver.Root) {
		b.followRotation(r, checked.Next.Root)
	}
	return nil
}

func (b *Block) followRotation(r *peerRoutes, root route.TrustRoot) {
	b.store.Set(b.keys.plain(tagRoot, r.id), root.Encode())
	b.setPeerKey(r, b.peerKey(r).After(root))
	b.notice(event.Rotated, r.peer.Name, "the peer has new validators")
}

// vet lists the delivery's releases and arrivals, or says how the peer contradicts itself. It changes no record.
func (b *Block) vet(r *peerRoutes, ack route.Cursor, bodies [][]byte) error {
	b.intake = intake{
		number: b.intake.number + 1, window: r.inbound, receipts: r.saved - r.unanswered(), ackedCalls: r.ackedCalls,
		acked: max(r.acked.Segment, ack.Segment), landed: r.landed,
	}
	b.releases = emptied(b.releases)
	if err := b.vetAck(r, ack); err != nil {
		return err
	}
	for i, body := range bodies {
		b.hearGreeting(body)
		b.intake.rotation = nil
		if err := b.vetSegment(r, route.Unsalted(body)); err != nil {
			return fmt.Errorf("segment %d: %w", r.cursor.Segment+uint64(i)+1, err)
		}
	}
	// Only a rotation that ends the delivery can be followed, and a root's keys are slow to check.
	if last := b.intake.rotation; last != nil {
		return b.broker.config.Verifier.CheckRoot(*last)
	}
	return nil
}

// vetAck comes before the calls, since the peer counted on the room that its ack gives back (R8).
func (b *Block) vetAck(r *peerRoutes, ack route.Cursor) error {
	if ack.Segment < r.acked.Segment {
		return nil
	}
	made := r.acked
	for made.Segment < min(ack.Segment, r.head.Segment) {
		record := b.segmentRecord(r, made.Segment+1)
		made, b.intake.ackedCalls = record.head, record.sealedCalls
		b.intake.released.add(record.noted)
		b.intake.landed.add(&record, b.nowMs)
		b.listReleases(r, record.tally)
	}
	b.fetch()
	for _, freed := range b.releases {
		t := b.intake.trial(b.readPair(freed.pair, r))
		t.calls, t.bytes = t.calls-1, t.bytes-freed.bytes
	}
	b.intake.window.free(b.intake.released)
	if made != ack {
		return fmt.Errorf("%w: segment %d", errAck, ack.Segment)
	}
	return nil
}

func (b *Block) vetSegment(r *peerRoutes, body []byte) error {
	if uint64(len(body)) > r.peer.Accept.SegmentBytes {
		return fmt.Errorf("%w: the segment is %d bytes", errTerms, len(body))
	}
	first := len(b.arrivals)
	ending := b.listArrivals(r, body)
	b.fetch()
	for i := first; i < len(b.arrivals); i++ {
		if err := b.vetArrival(r, &b.arrivals[i]); err != nil {
			return err
		}
	}
	return ending
}

// listArrivals takes a segment's messages up to a rotation or one that is malformed, and says what is wrong with that.
func (b *Block) listArrivals(r *peerRoutes, body []byte) error {
	warm(body)
	var p *pair
	for reader := codec.NewReader(body); reader.Len() > 0; {
		m := route.ReadMessage(&reader)
		if err := reader.Err(); err != nil {
			return err
		}
		var err error
		switch m.Kind {
		case route.Rotation:
			return b.vetRotation(r, m.Body, reader.Len() == 0)
		case route.Terms:
			err = b.vetTerms(m.Body)
		case route.Backlog:
			err = b.vetBacklog(m.Body)
		case route.Load:
			err = b.vetLoad(m.Body)
		case route.Call, route.Receipt, route.Cancel, route.Ending, route.Word, route.Release:
			p = b.wishPair(p, m.Kind == route.Receipt || m.Kind == route.Ending, r.peer.Name, m.Pair)
			b.arrivals = append(b.arrivals, arrival{
				pair: p, kind: m.Kind, index: m.Index, deadlineMs: m.DeadlineMs, reason: m.Reason, body: m.Body,
				long: m.Long, leg: m.Leg, parcel: m.Parcel,
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *Block) vetRotation(r *peerRoutes, encoded []byte, last bool) error {
	root, err := route.DecodeTrustRoot(encoded)
	if err != nil || !last {
		return errors.New("a rotation is malformed or not the last message")
	}
	// Validators' builds may differ in their verifiers for other kinds.
	if root.Kind != r.peer.Root.Kind {
		return errors.New("a rotation changes the kind of trust root")
	}
	b.intake.rotation, b.intake.rotationBytes = &root, b.intake.rotationBytes+uint64(len(encoded))
	return nil
}

func (b *Block) vetArrival(r *peerRoutes, message *arrival) error {
	terms, in, p := &r.peer.Accept, &b.intake, b.readPair(message.pair, r)
	t, size := in.trial(p), uint64(len(message.body))
	problem, kind := "", errOrder
	switch {
	case message.kind == route.Word:
		_, err := route.DecodeDealWord(message.body, b.settings.features())
		return err
	case message.kind == route.Release: // One for no loan has no effect.
	case countedBytes(message.body, message.leg, b.settings.features())+route.ParcelBytes(message.parcel) >
		terms.PayloadBytes:
		problem, kind = "is over the size in the terms", errTerms
	case message.kind == route.Ending: // One for a call that is not pending has no effect.
	case message.kind == route.Cancel:
		if message.index > t.received {
			problem = "is cancelled before it was sent"
		}
	case message.index != t.received+1:
		problem = fmt.Sprintf("follows index %d", t.received)
	case message.kind == route.Receipt:
		t.received++
		if t.received > p.outbound-p.waitlisted() {
			problem = "has a receipt, but was never sent"
			break
		}
		in.receipts++
		if in.receipts > in.ackedCalls {
			problem = "has a receipt, but its segment is not acked"
		}
	default:
		t.received, t.calls, t.bytes = t.received+1, t.calls+1, t.bytes+size
		in.window.calls, in.window.bytes = in.window.calls+1, in.window.bytes+size
		if t.calls > terms.PairCalls || t.bytes > terms.PairBytes || in.window.calls > terms.RouteCalls ||
			in.window.bytes > terms.RouteBytes {
			problem = "is beyond the window"
			kind = errTerms
		}
	}
	if problem != "" {
		return fmt.Errorf("%w: index %d of %s to %s, lane %d, %s", kind, message.index, p.name.From, p.name.To,
			p.name.Lane, problem)
	}
	return nil
}

// takeAck prunes what the peer has (R13).
func (b *Block) takeAck(r *peerRoutes, ack route.Cursor) {
	// A peer states its load in the last of a block's segments, which may repeat the ack of an earlier delivery.
	if r.landed = b.intake.landed; ack.Segment <= r.acked.Segment {
		return
	}
	for _, freed := range b.releases {
		freed.pair.usage.free(freed.release)
		b.touch(freed.pair)
	}
	r.inbound.free(b.intake.released)
	for number := r.acked.Segment + 1; number <= ack.Segment; number++ {
		b.store.Delete(b.keys.numbered(tagSegment, r.id, number))
		b.store.Delete(b.keys.numbered(tagBody, r.id, number))
	}
	r.acked, r.ackedCalls = ack, b.intake.ackedCalls
}

// take puts a vetted message in its pair's inbox.
func (b *Block) take(r *peerRoutes, position uint32) {
	p, message := b.arrivals[position].pair, &b.arrivals[position]
	size := uint64(len(message.body))
	r.owedMessages, r.owedBytes = r.owedMessages+1, r.owedBytes+size
	switch message.kind {
	case route.Cancel:
		if message.index > p.done {
			m := b.remark(p, message.index)
			m.condemn(contract.Cancelled, p)
			b.setRemark(p, message.index, m)
		} else {
			r.tookEnding = r.tookEnding || b.isDeferred(p, message.index)
			b.cancelDeferred(p, message.index)
		}
		return
	case route.Ending:
		r.tookEnding = true
		b.takeEnding(message)
		return
	case route.Word:
		r.tookEnding = true
		b.takeWord(r, message.body)
		return
	case route.Release:
		b.takeRelease(r, document.Ticket(message.body))
		return
	case route.Call:
		// A leg whose deadline is cut short no longer matches its manifest, and fails (D2).
		message.deadlineMs = min(message.deadlineMs, b.clockMs+farthestDeadline.Milliseconds())
		for _, window := range [2]*usage{&p.usage, &r.inbound} {
			window.calls, window.bytes = window.calls+1, window.bytes+size
		}
		r.undecided++
		r.noteOpen(p.window())
		if message.parcel != nil {
			b.wantForCall(message)
		}
	case route.Receipt:
		message.call = b.storedCall(p, message.index)
		call, windows := decodeCall(message.call), b.windows(p)
		b.timeReceipt(p, &call, message.reason)
		if message.reason == contract.Pending && !call.leg {
			b.notePending(message, &call)
		}
		b.noteReceipt(p, message.reason)
		if call.placed && message.reason != contract.Pending {
			b.freeLongPlace(p, message.index)
		}
		if call.leg && message.reason != contract.Pending {
			b.takeLegsEnd(message)
			message.reason = contract.Pending
		}
		if call.attached {
			b.noteAnswered(p, message.index)
		}
		b.wantForResult(message)
		b.wakeWaitlist(r)
		for _, window := range windows {
			*window = usage{window.calls - 1, window.bytes - call.size, window.outcomes + 1, window.resultBytes + size}
		}
	}
	b.expect(p)
	b.enqueue(p, position)
}

// expect comes before a message joins a pair's inbox.
func (b *Block) expect(p *pair) {
	if p.done == p.received {
		b.makeReady(p)
	}
	b.agenda.backlog++
	if p.held() {
		b.agenda.blocked++
	}
	b.touch(p)
}
