package relay

import (
	"cmp"
	"errors"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/hold"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// complaintInterval spaces the warnings about one route.
	complaintInterval = time.Minute
	maxEnvelopeBytes  = limit.DeliveryBytes + limit.ProofBytes
)

// A track is the relay's part in one route. It has no goroutine: whichever
// brings an event performs the effects.
type track struct {
	relay *relay
	ends
	// changes counts the nodes left since the cursor came to failedAt. These three are for suspectForEver alone.
	changes     int
	failedAt    uint64
	mayChangeAt time.Duration

	mu     sync.Mutex
	closed bool
	core   *decide.Route
	// from and to are the streams that core was last told of.
	from, to *stream
	told     told
	// root is the destination's trust root for the source. unmet says that it did not attest the last seal checked.
	root  route.TrustRoot
	unmet bool
	// These are the other end's announcements that were last offered on from and on to.
	offeredFrom, offeredTo *[]byte
	// fetching is the read that is running, if one is.
	fetching *fetch
	carrying bool
	// needy says that the route is counted among those that share the memory.
	needy bool
	// adopting says that the relay has stepped in while off duty, and has yet to be the first to deliver.
	adopting bool
	// offeredAt is when a delivery last went into to's queue, and moved is to's count at the last progress.
	offeredAt time.Duration
	moved     int64
	// busyAt is when the head last moved, or zero before the first event.
	busyAt, mayCheckAt time.Duration
	// The timer rings at ringAt, or not at all if that is zero.
	timer      *time.Timer
	ringAt     time.Duration
	complainAt time.Duration
	// assuring says that an errand is bringing the source's word. The next waits for mayAssureAt.
	assuring    bool
	mayAssureAt time.Duration
	// shared belongs to the audit of the destination.
	shared shared
}

func newTrack(r *relay, e ends) *track {
	t := &track{relay: r, ends: e, core: decide.New(e.source.rank())}
	t.core.SetSpread(e.source.spread() + e.destination.spread())
	t.carrying = t.core.Status().Carrying
	return t
}

// step gives the core an event, which may be nil, and performs the effects. It
// reports whether the track was still open.
func (t *track) step(event func(now time.Duration)) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed && (t.source.ctx.Err() != nil || t.destination.ctx.Err() != nil) {
		t.retire()
	}
	if t.closed {
		return false
	}
	// An adopter would be done before it had heard why it was made.
	if event != nil || t.busyAt != 0 {
		t.advance(event)
	}
	return true
}

func (t *track) advance(event func(now time.Duration)) {
	if s := t.source.stream.Load(); s != t.from {
		t.from, t.offeredFrom, t.told.head = s, nil, 0
		t.core.SourceConnected(s != nil)
	}
	if s := t.destination.stream.Load(); s != t.to {
		t.to, t.offeredTo, t.told = s, nil, told{head: t.told.head, bulkyUntil: t.told.bulkyUntil}
		t.core.DestinationConnected(s != nil)
	}
	t.announce()
	t.core.SetRoundTrips(t.from.roundTrip() + t.to.roundTrip())
	t.core.SetTimetable(t.to.timetable())
	now := t.relay.now()
	t.core.SetAllowance(t.relay.allowance(now))
	t.core.SetStrain(t.relay.strainOn(now, t.ends))
	t.core.SetRank(t.source.rank())
	t.core.SetShare(t.relay.memory.share())
	t.busyAt = cmp.Or(t.busyAt, now)
	if event != nil {
		event(now)
	}
	t.told.note(now)
	t.followFetch(now)
	t.followOffers(now)
	for !t.perform(now, t.core.Next(now)) {
		now = t.relay.now()
	}
}

// perform reports false if the core has heard more meanwhile, and must be asked again.
func (t *track) perform(now time.Duration, fx decide.Effects) bool {
	if fx.Done {
		t.noteRole(false)
		t.retire()
		return true
	}
	done := true
	for _, parcel := range fx.Deliver {
		sent, assumed := t.send(now, parcel)
		done = done && sent && !assumed
		if !sent {
			t.core.Unsent(now, parcel)
			break
		}
	}
	switch fx.WatchSource {
	case decide.Heads:
		t.from.watchOutgoing(t.destination.name, ledgerv1.Interest_INTEREST_PROGRESS)
	case decide.Deliveries:
		t.from.watchOutgoing(t.destination.name, ledgerv1.Interest_INTEREST_DELIVERIES)
	case decide.Unchanged:
	}
	if fx.WatchDestination {
		t.told.watchedAt = cmp.Or(t.told.watchedAt, now)
		t.to.watchIncoming(t.source.name, ledgerv1.Interest_INTEREST_PROGRESS)
	}
	// A route whose own links are slow says nothing of the machines that carry the others.
	if fx.Late > 0 && t.delay(now) < leastStrain {
		t.relay.observe(now, fx.Late)
	}
	if fx.DoubtSource {
		t.source.doubt()
	}
	if t.noteNeed(t.core.NeedsShare()); fx.Fetch {
		t.startFetch(fx.FetchAfter)
	}
	if t.fetching != nil && !t.core.WantsFetch() {
		t.dropFetch()
	}
	t.noteRole(t.core.Status().Carrying)
	if done {
		t.setTimer(now, t.watchForTrouble(now, fx.Deadline))
	}
	return done
}

// send reports whether the parcel is on its way, and whether the core has been told that it is accepted.
func (t *track) send(now time.Duration, parcel decide.Parcel) (sent, assumed bool) {
	head, err := t.verify(parcel)
	if err != nil {
		// An unanswered delivery may hold a rotation, which only the destination can read (R14).
		if parcel.After <= t.core.Status().Pending && !t.told.assumed {
			t.relay.metrics.unverified.Inc()
			t.complain(now, "not carrying a delivery that fails verification", err.Error())
		}
		return false, false
	}
	tacit := t.mayBeTacit(now, parcel)
	o := offer{kind: deliveryOffer, bytes: parcel.Bytes, tacit: tacit, source: t.source.name, window: t.core.Window()}
	if !t.to.offer(o) {
		t.relay.metrics.unqueued.Inc()
		return false, false
	}
	if t.offeredAt = now; len(parcel.Bytes) >= hold.MaxBytes {
		t.told.bulkyUntil = now + bulkyFor
	}
	t.relay.metrics.bytes.Add(float64(len(parcel.Bytes)))
	if tacit {
		t.assumeAccepted(now, head)
	} else {
		t.told.offeredAt = cmp.Or(t.told.offeredAt, now)
	}
	return true, tacit
}

// followOffers tells the core of deliveries that are slow but moving. Sent again, they would only be slower.
func (t *track) followOffers(now time.Duration) {
	if t.to == nil {
		return
	}
	if moved := t.to.moved(); moved < t.moved || mux.Earned(moved-t.moved) >= silenceTimeout {
		if t.moved = moved; !t.to.hasEchoed(t.offeredAt) {
			t.core.Delivering(now)
		}
	}
}

// verify checks a delivery's seal, and returns its head. Only the destination can see whether the segments hash to
// that, and whether they start at its own link, which it must judge in order to freeze a peer that forks (R15).
func (t *track) verify(parcel decide.Parcel) (route.Cursor, error) {
	// A request that is over a destination's bound would end the stream that other routes share.
	if len(parcel.Bytes) > maxEnvelopeBytes {
		return route.Cursor{}, errors.New("delivery is larger than any terms allow")
	}
	delivery, err := envelope.Decode(parcel.Bytes)
	if err != nil {
		return route.Cursor{}, err
	}
	receiver := route.Receiver{
		Network: t.relay.config.Network, Source: t.source.name, Destination: t.destination.name, Cursor: delivery.Start,
	}
	if err := receiver.Place(&delivery.Heading); err != nil {
		return route.Cursor{}, err
	}
	if delivery.Start.Segment != parcel.After || delivery.Seal.Head.Segment != parcel.Last {
		return route.Cursor{}, errors.New("delivery is not of the segment that the source announced")
	}
	_, err = t.relay.config.Verifiers.Check(t.root, delivery.Proof)
	t.unmet = err != nil
	return delivery.Seal.Head, err
}

func (t *track) setTimer(now, deadline time.Duration) {
	switch {
	case deadline == t.ringAt:
	case deadline == 0:
		t.timer.Stop()
	case t.timer == nil:
		t.timer = time.AfterFunc(deadline-now, func() { t.step(nil) })
	default:
		t.timer.Reset(deadline - now)
	}
	t.ringAt = deadline
}

func (t *track) noteRole(carrying bool) {
	if carrying == t.carrying {
		return
	}
	t.carrying = carrying
	rank := t.core.Status().Rank
	t.adopting = carrying && rank >= decide.Watchers
	t.relay.config.Logger.Debug("role changed", "source", t.source.name, "destination", t.destination.name,
		"rank", rank, "carrying", carrying)
	if !carrying {
		t.relay.metrics.handovers.Inc()
		return
	}
	t.relay.metrics.takeovers.WithLabelValues(roleOf(rank)).Inc()
}

func (t *track) complain(now time.Duration, message, detail string) {
	if now >= t.complainAt {
		t.complainAt = now + complaintInterval
		t.relay.config.Logger.Warn(message, "source", t.source.name, "destination", t.destination.name, "error", detail)
	}
}

func (t *track) status() decide.Status {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.Status()
}

// retire ends the watches before it leaves the map, so it cannot end a successor's.
func (t *track) retire() {
	t.closed = true
	t.setTimer(0, 0)
	t.dropFetch()
	t.noteNeed(false)
	if t.from != nil {
		t.from.watchOutgoing(t.destination.name, ledgerv1.Interest_INTEREST_UNSPECIFIED)
	}
	if t.to != nil {
		t.to.watchIncoming(t.source.name, ledgerv1.Interest_INTEREST_UNSPECIFIED)
	}
	t.relay.forget(t)
}
