package relay

import (
	"context"
	"time"

	"connectrpc.com/connect/v2"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/relay/decide"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/envelope"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
)

// fetchSilence is how long a read waits on a connection that does not move.
const fetchSilence = 30 * time.Second

// A relay that steps in looks every informedEvery whether the source has told it of its head, for informedWithin.
const informedEvery, informedWithin = 10 * time.Millisecond, time.Second

// hesitateEvery is how soon a relay that hesitates finds that it has become the first on duty.
const hesitateEvery = 100 * time.Millisecond

// maxFetches bounds the requests to one source at a time, and so their memory.
const maxFetches = 4

// A fetch is one read of a route from its source.
type fetch struct {
	from   *stream
	cancel context.CancelFunc
	// moved is what the stream had counted when the core was last told of progress.
	moved int64
}

// startFetch leaves a read that has outlasted the core's patience to finish: on a very slow link, starting again would
// never end. It needs the lock, as do followFetch and dropFetch.
func (t *track) startFetch(after uint64) {
	if t.fetching != nil && t.fetching.from == t.from {
		return
	}
	ctx, cancel := context.WithCancel(t.from.ctx)
	f := &fetch{t.from, cancel, t.from.moved()}
	t.fetching = f
	t.relay.workers.Go(func() {
		defer cancel()
		t.hesitate(ctx)
		parcels, err := t.read(ctx, after)
		t.step(func(now time.Duration) {
			if t.fetching != f {
				return
			}
			if t.fetching = nil; t.from != f.from {
				return
			}
			if err != nil && ctx.Err() == nil {
				t.complain(now, "cannot read the route from its source", err.Error())
			}
			t.core.Fetched(now, parcels)
		})
	})
}

// followFetch tells the core of a read that is slow but moving.
func (t *track) followFetch(now time.Duration) {
	if f := t.fetching; f != nil && f.from == t.from {
		if moved := f.from.moved(); mux.Earned(moved-f.moved) >= silenceTimeout {
			f.moved = moved
			t.core.Fetching(now)
		}
	}
}

func (t *track) dropFetch() {
	if t.fetching != nil {
		t.fetching.cancel()
		t.fetching = nil
		t.core.FetchDropped()
	}
}

// hesitate asks the core as time goes by, since the source's word on the size may come after the cursor.
func (t *track) hesitate(ctx context.Context) {
	for began := time.Now(); ; {
		t.mu.Lock()
		left, informed := t.core.Hesitation()-time.Since(began), t.core.Informed() || time.Since(began) > informedWithin
		t.mu.Unlock()
		if informed && left <= 0 || !wake.Sleep(ctx, min(max(left, informedEvery), hesitateEvery)) {
			return
		}
	}
}

// request runs one of the link's maxFetches, and leaves a node that does not answer it.
func (l *link) request(ctx context.Context, ask func(context.Context) error) error {
	if err := l.fetches.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.fetches.Release(1)
	l.relay.metrics.fetches.Inc()
	err := ask(mux.WithSilence(ctx, fetchSilence))
	if connect.CodeOf(err) == connect.CodeDeadlineExceeded {
		l.client.Move()
	}
	return err
}

// read asks for a tail together with those of other routes, and for anything else alone.
func (t *track) read(ctx context.Context, after uint64) ([]decide.Parcel, error) {
	var deliveries [][]byte
	if status := t.status(); status.Failures == 0 && status.Head <= after+tailSegments {
		deliveries = t.source.readTail(ctx, &ledgerv1.ReadRouteRequest{
			Peer: t.destination.name, After: after, RoomBytes: uint64(t.relay.memory.share()),
		})
	}
	if len(deliveries) == 0 {
		response, err := t.readAlone(ctx, after)
		if err != nil {
			return nil, err
		}
		deliveries = response.GetDeliveries()
		t.offerOpening(response.GetOpening())
	}
	var parcels []decide.Parcel
	for _, encoded := range deliveries {
		delivery, err := envelope.Decode(encoded)
		if err != nil {
			return nil, err
		}
		parcels = append(parcels,
			decide.Parcel{After: delivery.Start.Segment, Last: delivery.Seal.Head.Segment, Bytes: encoded})
	}
	return parcels, nil
}

// readAlone brings the source what it may lack of the destination: its key, the rotations that lead to that key, and
// the root by which it checks the source. It brings one page of rotations, and the next read goes on from there.
func (t *track) readAlone(ctx context.Context, after uint64) (response *ledgerv1.ReadRouteResponse, err error) {
	request := &ledgerv1.ReadRouteRequest{
		Peer: t.destination.name, After: after, Announcement: t.destination.announced.get(), TrustRoot: t.unmetRoot(),
		RoomBytes: uint64(t.relay.memory.share()),
	}
	ask := func(ctx context.Context) (err error) {
		response, err = t.source.client.ReadRoute(ctx, request)
		return err
	}
	if err := t.source.request(ctx, ask); err != nil || len(response.GetUnprovedSince()) == 0 {
		return response, err
	}
	// What has been read may serve without them.
	_ = t.destination.request(ctx, func(ctx context.Context) error {
		page, err := t.destination.client.Rotations(ctx, &ledgerv1.RotationsRequest{Since: response.GetUnprovedSince()})
		request.Rotations = page.GetRotations()
		return err
	})
	if len(request.GetRotations()) > 0 {
		err = t.source.request(ctx, ask)
	}
	return response, err
}

// unmetRoot is the destination's root for the source, encoded, if the last seal that was checked is not by that root.
func (t *track) unmetRoot() []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.unmet {
		return nil
	}
	return t.root.Encode()
}

// offerOpening leaves the check of its proofs to the destination, which then tells of its new root.
func (t *track) offerOpening(encoded []byte) {
	if len(encoded) == 0 || len(encoded) > limit.AnnouncementBytes {
		return
	}
	opening, err := route.DecodeAnnouncement(encoded)
	s := t.destination.stream.Load()
	if err == nil && opening.IsOpening() && opening.Ledger == t.source.name && s != nil {
		s.offer(offer{kind: announcementOffer, bytes: encoded})
	}
}
