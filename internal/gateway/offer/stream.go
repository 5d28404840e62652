package offer

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/feed"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// idleBlocks is how long a stream with a desk remembers a pair that has no call, and at most twice as long. The pair's
// next run is then no restart, and need not wait for verdicts to be applied.
const idleBlocks = 16

// Wire carries a stream's responses to its worker.
type Wire interface {
	Send(*ferryv1.OffersResponse) error
}

// stream offers one service's undecided calls. Events only say which inboxes to read.
type stream struct {
	*Server
	wire     Wire
	service  string
	encoding ferryv1.Encoding
	shared   bool
	// asksEarly says that the worker takes early runs.
	asksEarly bool
	// readsAttachments says that it heeds documents.
	readsAttachments bool
	// replaces names the shift of the copy's last stream, or is zero. replaced says that the ledger has been told.
	replaces uint32
	replaced bool
	// lostGateway says that the gateway of that stream failed.
	lostGateway bool
	// connection is the far end of the one that carries the stream.
	connection string
	// request is the stream's own context, and fail ends it.
	request context.Context
	fail    context.CancelCauseFunc
	// wake has a value when there may be something to offer, handing when there is something on the desk, and calling
	// when another copy of a crew is awaited.
	wake, handing, calling wake.Signal
	// watched is the name of a crew's copy, for as long as this gateway would take it out if it fell silent.
	watched atomic.Uint32
	// height is the latest one read. Reads never go back behind it.
	height uint64
	// listStride is for the listing of pairs, and readStride for their inboxes.
	listStride, readStride stride
	// surveyFrom is the first block at which the pairs of all routes may be listed again.
	surveyFrom uint64
	// response is the next one, and size about its bytes.
	response []*ferryv1.Run
	size     int

	mu         sync.Mutex
	stallLimit time.Duration
	shift      shift
	// A stream has a desk if it states its concurrency, and else goes by the window. It has a crew if it shares pairs.
	desk   *desk
	window window
	crew   *crew
	// pairs has those with undecided calls, and idle those that lately had some.
	pairs, idle map[caller]*offered
	// recorded is how many of both the server has counted.
	recorded int
	// rota has those whose inbox is to be read, and blocked those that join it with the next block.
	rota    rota
	blocked []*offered
	// incoming has the calls that could be offered early, and voids the runs that tell of void early ones.
	incoming incoming
	voids    []*ferryv1.Run
	// noted is the last block taken in, and readFrom the last that ran a Retract or an awaited pass.
	noted, readFrom uint64
	// undecided counts the offers that have no verdict.
	undecided uint64
	// known is the last block with a verdict that any restart may depend on.
	known uint64
	// unservedAt is the last block in which a call ended by no vote.
	unservedAt uint64
	// aheadMs turns a deadline into block time, and notedMs is the time of the last block taken in.
	aheadMs, notedMs  int64
	passes            []txn.Op
	signedAt, sweptAt time.Time
	// unsure says that the baton may have changed since the last read.
	unsure bool
	// unlisted says that pairs may be waiting which no event will announce, and relist that it is time to look.
	unlisted, relist bool
}

func (srv *Server) newStream(
	ctx context.Context, service *registry.Service, req *ferryv1.OffersRequest,
) *stream {
	s := &stream{
		Server: srv, service: service.Name, encoding: req.Encoding, shared: req.Shared, height: req.MinHeight,
		readsAttachments: req.ReadsAttachments,
		asksEarly:        req.Early, lostGateway: req.LostGateway,
		wake: wake.NewSignal(), handing: wake.NewSignal(), calling: wake.NewSignal(),
		pairs: map[caller]*offered{}, idle: map[caller]*offered{},
		stallLimit: service.StallLimit(), window: newWindow(service.StallLimit()),
		relist: true, listStride: firstStride, readStride: firstStride, replaces: txn.NameOf(req.Replaces),
	}
	s.connection, _ = ctx.Value(connectionKey{}).(string)
	_, s.notedMs = srv.feed.Tip()
	if s.request, s.fail = context.WithCancelCause(ctx); req.Concurrency > 0 {
		s.desk = &desk{
			concurrency: int(req.Concurrency), maxRun: uint64(req.MaxRun),
			inParts: req.InParts, awaitsVoid: req.AwaitsVoid, unfinished: unfinishedOf(req), opened: time.Now(),
			pulse: pulse{every: heartbeatOf(req)},
		}
		if req.Replaces != 0 && !req.LostGateway {
			s.desk.pulse.note(longestSilence, time.Now()) // Its last stream may have been ended too hastily.
		}
	}
	return s
}

// Offers implements the API.
func (srv *Server) Offers(ctx context.Context, req *ferryv1.OffersRequest, wire Wire) error {
	service, failure := srv.Worker(ctx, req.Service)
	switch {
	case failure != nil:
		return cause.Error(failure)
	case req.Concurrency > maxConcurrency || req.MaxRun > maxRunOffers:
		return cause.InvalidError("concurrency is at most %d, and max_run at most %d", maxConcurrency, maxRunOffers)
	case req.Concurrency == 0 && (req.MaxRun > 0 || req.Shared || req.Early):
		return cause.InvalidError("max_run, shared and early need concurrency")
	case req.HeartbeatMs > 0 && (!req.Shared || heartbeatOf(req) < leastHeartbeat || heartbeatOf(req) > txn.SignEvery):
		return cause.InvalidError("heartbeat_ms needs shared, and is from %v to %v", leastHeartbeat, txn.SignEvery)
	case len(req.Unfinished) > int(req.Concurrency) || len(req.Unfinished) > 0 && !req.AwaitsVoid:
		return cause.InvalidError("unfinished needs awaits_void, and has at most as many runs as concurrency")
	case len(req.Outlived) > int(req.Concurrency):
		return cause.InvalidError("outlived has at most as many runs as concurrency")
	}
	clears, failure := clearsOf(service.Name, req.Outlived)
	if failure != nil {
		return cause.Error(failure)
	}
	if err := wire.Send(&ferryv1.OffersResponse{}); err != nil {
		return err
	}
	s := srv.newStream(ctx, service, req)
	s.wire = wire
	s.post(clears...)
	s.fail(s.run())
	srv.records.add(s.service, s.recorded, -s.recorded)
	return context.Cause(s.request)
}

func (s *stream) run() error {
	group, ctx := errgroup.WithContext(s.request)
	if s.shared {
		err := s.join(ctx)
		if err == nil {
			err = s.wire.Send(&ferryv1.OffersResponse{Round: s.shift.Round(0)})
		}
		if err != nil {
			s.leave()
			return err
		}
		s.watched.Store(s.crew.name)
		group.Go(func() error { return s.keepRoll(ctx) })
	}
	defer s.offering.add(s)()
	if s.desk != nil {
		// A worker that has stopped reading may hold up the rest of the group.
		group.Go(func() error {
			defer s.watched.Store(0)
			defer s.leave()
			return s.watch(ctx)
		})
	}
	if s.asksEarly {
		group.Go(func() error { return s.listen(ctx) })
	}
	s.mu.Lock()
	from := s.feed.Height() + 1
	s.noted = from - 1
	s.mu.Unlock()
	group.Go(func() error { return s.gateway.Blocks(ctx, from, s.note) })
	group.Go(func() error {
		for {
			if err := s.offer(ctx); err != nil {
				return err
			}
			select {
			case <-s.wake:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	})
	return group.Wait()
}

// pair returns what the stream knows of a pair that a block leaves with undecided calls between two indices.
func (s *stream) pair(from caller, decided, received, height uint64) *offered {
	o := s.pairs[from]
	if o == nil {
		if o = s.idle[from]; o == nil {
			o = &offered{from: from.clone(), lot: from.lot(), stale: true}
		}
		delete(s.idle, from)
		s.pairs[o.from], o.firstSince = o, max(o.firstSince, height)
		// No vote decided those calls, or else known covers them.
		decidedAt := o.decidedAt
		o.decide(decided, height)
		o.decidedAt = decidedAt
	}
	o.received = max(o.received, received)
	return o
}

// room is how many more of a pair's calls may be offered, beside some that are planned for other pairs.
func (s *stream) room(o *offered, planned uint64) uint64 {
	if s.shift.wary() {
		return excess(1, o.undecided())
	}
	// Votes that are further ahead than this would decide no call sooner, and more of them would be in vain.
	l := s.limits
	all := max(l.Calls/3, l.BlockSteps*int(2+l.Finality/l.Interval), maxRunOffers)
	room := min(maxRunOffers, fairRoom(uint64(all), len(s.pairs), o.undecided(), s.undecided+planned))
	if s.desk == nil {
		// Each of these votes takes a step, void or not. One pair's take about a block.
		room = min(room, excess(uint64(max(l.Calls/8, maxRunOffers)), o.undecided()))
	}
	switch {
	case s.desk != nil:
		return min(room, s.desk.length(o), s.desk.ration.length(min(len(s.pairs), s.desk.concurrency)))
	case s.shift.paced():
		return min(room, s.window.room(o, len(s.pairs), planned))
	}
	return room
}

// count brings the stream's sums up to date with a pair.
func (s *stream) count(o *offered) {
	s.window.unanswered += o.unanswered() - o.counted.unanswered
	s.undecided += o.undecided() - o.counted.undecided
	o.counted.unanswered, o.counted.undecided = o.unanswered(), o.undecided()
}

// review queues a pair that has something to offer, and lets go of one that has no undecided call.
func (s *stream) review(o *offered) {
	s.count(o)
	switch {
	case o.queued || o.current != nil || s.pairs[o.from] != o:
	case s.isDue(o):
		o.queued = true
		s.rota.push(o)
	case o.decided >= o.received && o.early == nil:
		if delete(s.pairs, o.from); s.desk != nil {
			s.idle[o.from] = o
		}
	}
}

// isDue reports whether a pair with no run in the worker's hands is worth a read.
func (s *stream) isDue(o *offered) bool {
	switch {
	case o.passing:
		return false
	case o.early != nil:
		return o.stale || o.early.isTestable()
	case o.decided < o.received && s.serves(o) && (o.stale || o.read < o.received && s.room(o, 0) > 0):
		return true
	}
	return s.incoming.pairs[o.from] != nil && len(s.incomingOf(o, s.room(o, 0))) > 0
}

// restart begins some pairs anew, because their shift has changed.
func (s *stream) restart(changed func(*offered) bool) {
	for _, pairs := range [...]map[caller]*offered{s.idle, s.pairs} {
		for _, o := range pairs {
			if changed(o) {
				s.startOver(o)
				o.stale = true
				s.review(o)
			}
		}
	}
}

// note takes in a finalized block.
func (s *stream) note(block *ledgerv1.Block) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer wake.Raise(s.wake)
	if service := s.gateway.Service(s.service); service != nil {
		s.stallLimit = service.StallLimit()
	}
	for _, o := range s.blocked {
		s.rota.push(o)
	}
	s.blocked, s.relist, s.notedMs = nil, s.relist || s.unlisted, block.TimeUnixMs
	s.noted = block.Height
	s.unsure = s.unsure || s.shift.standingBy() || s.crew != nil
	if err := s.noteOffers(block); err != nil {
		return fmt.Errorf("offers of block %d: %w", block.Height, err)
	}
	if err := s.noteVerdicts(block); err != nil {
		return fmt.Errorf("verdicts of block %d: %w", block.Height, err)
	}
	if s.crew != nil {
		if err := s.checkPlace(s.crew.lots); err != nil && len(s.crew.lots) > 0 {
			return err
		}
		s.callRoll(block.Height, time.Now())
		s.noteHeight(block.Height, time.Now())
	}
	s.post(s.sweep(time.Now())...)
	if block.Height%idleBlocks == 0 {
		before := block.Height - idleBlocks
		maps.DeleteFunc(s.idle, func(_ caller, o *offered) bool { return o.decidedAt <= before })
		s.known = max(s.known, before)
		s.incoming.expire(time.Now().Add(-s.arrivalWait()))
	}
	return s.countRecords()
}

func (s *stream) noteOffers(block *ledgerv1.Block) error {
	return feed.Offers.Each(block, []string{s.service}, func(offer event.Offer, _ uint32) error {
		switch {
		case !offer.IsSign():
			o := s.pair(callerAt(offer.Place), offer.Index-1, offer.Last, block.Height)
			s.unsure, o.announced = true, offer.Round
			o.stale = o.stale || block.Height > o.height && offer.Round != o.round
			o.noteShown(offer.Last, block.Height)
			s.followRecall(o)
			s.review(o)
		case s.crew != nil:
			s.crew.hear(txn.NameOf(offer.Round), block.Height)
		}
		return nil
	})
}

func (s *stream) noteVerdicts(block *ledgerv1.Block) error {
	now := time.Now()
	return feed.Verdicts.Each(block, []string{s.service}, func(verdict event.Verdict, _ uint32) error {
		if verdict.WasPending {
			return nil
		}
		if verdict.Reason == contract.Pending {
			verdict.Reason = contract.Executed // Both take a vote, and end no round.
		}
		from := callerAt(verdict.Place)
		voted, o := verdict.Reason <= contract.Refused, s.pairs[from]
		if s.unsure = true; !voted {
			s.unservedAt = block.Height
		}
		if voted && s.crew != nil {
			s.crew.hear(s.crew.holderOf(from, from.lot()), block.Height)
		}
		if o == nil {
			s.incoming.after(from, verdict.Index)
			if !voted {
				return nil
			}
			if s.crew == nil {
				s.known = max(s.known, block.Height)
				return nil
			}
			// Another copy's early ballot has decided it. No other pair's restart need wait for that verdict.
			o = s.pair(from, verdict.Index-1, verdict.Index, block.Height)
		}
		o.decidedAt = max(o.decidedAt, block.Height)
		if voted && o.answered < verdict.Index && verdict.Index <= o.sent {
			s.shift.unseen = true
		}
		if s.crew != nil {
			s.crew.bench.decided(o, verdict.Index, voted)
		}
		if s.desk != nil {
			s.desk.decided(o, verdict.Index, verdict.Reason, now)
			s.followVote(o, now)
		}
		s.noteDeadlines(o, verdict.Index, verdict.Reason, block.TimeUnixMs)
		o.decide(verdict.Index, block.Height)
		s.review(o)
		return nil
	})
}
