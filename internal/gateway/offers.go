package gateway

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/api/ferry/v1/ferryv1connect"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/txn"
)

// heldPairs is the most waiting pairs that a stream lists at a time.
const heldPairs = 10_000

// offerStream offers one service's undecided calls. Events only say which inboxes to read.
type offerStream struct {
	*gateway
	stream   ferryv1connect.GatewayServiceOffersServerStream
	service  string
	encoding ferryv1.Encoding
	// wake has a value when there may be something to do.
	wake chan struct{}
	// height is the latest one read. Reads never go back behind it.
	height uint64
	// listStride is for the listing of pairs, and readStride for their inboxes.
	listStride, readStride stride
	// runs and size are the next response.
	runs []*ferryv1.Run
	size int

	mu     sync.Mutex
	shift  shift
	window window
	// pairs has those with undecided calls, and turn those of them whose inbox is to be read.
	pairs map[caller]*offered
	turn  []*offered
	// blocked has those whose turn comes with the next block.
	blocked []*offered
	// unservedAt is the last block in which a call ended by no vote.
	unservedAt uint64
	// unsure says that the baton may have changed since the last read.
	unsure bool
	// unlisted says that pairs may be waiting which no event will announce, and relist that it is time to look.
	unlisted, relist bool
}

// Offers implements the API.
func (g *gateway) Offers(
	ctx context.Context, req *ferryv1.OffersRequest, stream ferryv1connect.GatewayServiceOffersServerStream,
) error {
	service, failure := g.worker(ctx, req.Service)
	if failure != nil {
		return cause.Error(failure)
	}
	if err := stream.Send(&ferryv1.OffersResponse{}); err != nil {
		return err
	}
	s := &offerStream{
		gateway: g, stream: stream, service: service.Name, encoding: req.Encoding, wake: wake.NewSignal(),
		height: req.MinHeight, pairs: map[caller]*offered{}, relist: true,
		window: newWindow(service.StallLimit()), listStride: firstStride, readStride: firstStride,
	}
	defer g.offering.add(s)()
	from := g.feed.height() + 1
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return g.blocks(ctx, from, s.note, func(from, to uint64) (uint64, error) {
			sections := []ledgerv1.Section{ledgerv1.Section_SECTION_OFFERS, ledgerv1.Section_SECTION_VERDICTS}
			return to + 1, g.history(ctx, &ledgerv1.FollowRequest{From: from, To: to, Sections: sections}, s.note)
		})
	})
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

// pair returns what the stream knows of a pair that has undecided calls in a block.
func (s *offerStream) pair(from caller, height uint64) *offered {
	o := s.pairs[from]
	if o == nil {
		from = from.clone()
		o = &offered{from: from, stale: true, firstSince: height}
		s.pairs[from] = o
	}
	return o
}

// room is how many more of a pair's calls may be offered, beside some that are planned for other pairs.
func (s *offerStream) room(o *offered, planned uint64) uint64 {
	if s.shift.wary() {
		return o.room(1, true)
	}
	// When a round ends, the votes made ahead of it still take their room in blocks. This many take about one.
	room := o.room(uint64(max(s.limits.Calls/8, maxRunOffers)), s.shift.paced())
	if s.shift.paced() {
		room = min(room, s.window.room(len(s.pairs), o.unanswered(), planned))
	}
	return room
}

// count brings the window up to date with a pair.
func (s *offerStream) count(o *offered) {
	s.window.unanswered, o.counted = s.window.unanswered-o.counted+o.unanswered(), o.unanswered()
}

// review queues a pair that has something to offer, and forgets one that has no undecided call.
func (s *offerStream) review(o *offered) {
	s.count(o)
	switch {
	case o.queued:
	case o.stale || o.read < o.received && s.room(o, 0) > 0:
		o.queued, s.turn = true, append(s.turn, o)
	case o.decided >= o.received:
		delete(s.pairs, o.from)
	}
}

// note takes in a finalized block.
func (s *offerStream) note(block *ledgerv1.Block) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer wake.Raise(s.wake)
	s.turn, s.blocked = append(s.turn, s.blocked...), nil
	s.relist = s.relist || s.unlisted
	s.unsure = s.unsure || s.shift.standingBy()
	for verdict, err := range event.Verdicts(block.Verdicts) {
		if err != nil {
			return fmt.Errorf("verdicts of block %d: %w", block.Height, err)
		}
		if verdict.Pair.To != s.service {
			continue
		}
		s.unsure = true
		if verdict.Reason > contract.Refused {
			s.unservedAt = block.Height
		}
		if o := s.pairs[callerAt(verdict.Place)]; o != nil {
			if verdict.Reason <= contract.Refused && o.answered < verdict.Index && verdict.Index <= o.sent {
				s.shift.unseen = true
			}
			o.decide(verdict.Index, block.Height)
			s.review(o)
		}
	}
	for offer, err := range event.Offers(block.Offers) {
		if err != nil {
			return fmt.Errorf("offers of block %d: %w", block.Height, err)
		}
		if offer.Pair.To == s.service && !offer.IsSign() {
			o := s.pair(callerAt(offer.Place), block.Height)
			s.unsure, o.received = true, max(o.received, offer.Last)
			o.stale = o.stale || block.Height > o.height && offer.Round != o.round
			s.review(o)
		}
	}
	return nil
}

// answered makes room for more offers, if the ballot is on this stream's.
func (s *offerStream) answered(ballot *ferryv1.Ballot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	o := s.pairs[callerOf(ballot.Pair)]
	if o != nil && txn.NameOf(ballot.Round) == s.shift.lastHeld {
		s.heard(o, ballot)
	}
	if o != nil && len(ballot.Votes) > 0 && ballot.Round == s.shift.Round(o.round) {
		now := time.Now()
		s.window.answer(o.answer(ballot.Votes[len(ballot.Votes)-1].Index, now), now)
		s.review(o)
		if o.queued {
			wake.Raise(s.wake)
		}
	}
}

func callerOf(pair *ferryv1.Pair) caller {
	address := addressOf(pair.GetFrom())
	return caller{address.Ledger, address.Service, uint8(pair.GetLane())}
}

// offer sends all that there is room for, taking the pairs in turns.
func (s *offerStream) offer(ctx context.Context) error {
	for {
		if err := s.list(ctx); err != nil {
			return err
		}
		req, reading := s.nextRead()
		if req == nil {
			return nil
		}
		began := time.Now()
		res, failure := read(ctx, s.gateway, s.height, s.ledger.Inbox, req)
		if failure != nil {
			return cause.Error(failure)
		}
		items := len(res.Inboxes)
		for _, inbox := range res.Inboxes {
			items += len(inbox.Calls)
		}
		s.readStride.learn(uint64(items), time.Since(began))
		s.height = res.Height
		// The token may have been revoked in a block that the gateway has yet to follow.
		if _, err := s.feed.await(ctx, res.Height); err != nil {
			return err
		}
		for _, run := range s.take(res, reading) {
			if err := s.add(ctx, run); err != nil {
				return err
			}
		}
		if err := s.flush(ctx); err != nil {
			return err
		}
	}
}

// list finds the pairs that were waiting before the stream began.
func (s *offerStream) list(ctx context.Context) error {
	s.mu.Lock()
	due := s.relist
	s.relist = false
	s.mu.Unlock()
	if !due {
		return nil
	}
	limit, began := min(uint64(s.listStride), heldPairs), time.Now()
	res, failure := read(ctx, s.gateway, s.height, s.ledger.Held,
		&ledgerv1.HeldRequest{Service: s.service, Limit: uint32(limit)})
	if failure != nil {
		return cause.Error(failure)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.height = res.Height
	for _, status := range res.Pairs {
		if !status.Source {
			s.review(s.pair(callerOf(status.Pair), res.Height))
		}
	}
	// The rest come into view with a longer list, or as the worker clears these.
	s.unlisted = uint64(len(res.Pairs)) == limit
	if s.listStride.learn(uint64(len(res.Pairs)), time.Since(began)) && s.unlisted && limit < heldPairs {
		s.relist = true
		wake.Raise(s.wake)
	}
	return nil
}

// nextRead returns the request for the pairs whose turn it is, or nil if there is nothing to ask.
func (s *offerStream) nextRead() (*ledgerv1.InboxRequest, []*offered) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, atWork := s.rival(s.feed.height()); atWork {
		s.shift.losses = max(s.shift.losses, waryLosses)
	}
	reading := s.turn[:min(len(s.turn), maxRunPairs)]
	if s.shift.standingBy() {
		reading = nil
	}
	if len(reading) == 0 && (!s.unsure || len(s.pairs) == 0) {
		return nil, nil
	}
	s.unsure = false
	req, now := &ledgerv1.InboxRequest{Service: s.service}, time.Now()
	s.window.answers.age(now, s.window.period)
	planned := uint64(0)
	for i, o := range reading {
		items := uint64(i) + planned
		if items >= uint64(s.readStride) {
			return req, reading[:i]
		}
		o.recent.age(now, answerPeriod)
		room := min(s.room(o, planned), uint64(s.readStride))
		if o.stale {
			planned += room
		} else {
			planned += min(room, o.received-min(o.read, o.received))
		}
		o.stale = false
		req.Pairs = append(req.Pairs, &ledgerv1.InboxRead{
			Pair: &ferryv1.Pair{
				From: o.from.ledger + "/" + o.from.service, To: s.name + "/" + s.service, Lane: uint32(o.from.lane),
			},
			Round: o.round, After: o.read, Limit: uint32(room),
		})
	}
	return req, reading
}

// take turns a read into runs. The pairs that it had no room for keep their turn.
func (s *offerStream) take(res *ledgerv1.InboxResponse, reading []*offered) (runs []*ferryv1.Run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	baton := txn.Baton{Holder: txn.Shift(res.Holder), Version: res.Version}
	if !s.shift.follow(baton, res.Height, rand.Uint32(), patience(s.limits)) {
		for _, o := range s.pairs {
			o.restart()
			o.stale = true
			s.review(o)
		}
		return nil
	}
	s.turn = s.turn[len(res.Inboxes):]
	mayBid := s.mayBid(res.Height)
	for i, inbox := range res.Inboxes {
		o, status := reading[i], inbox.Pair
		o.decide(status.Inbound, res.Height)
		o.queued, o.height, o.received = false, res.Height, max(o.received, status.Received)
		if status.Round != o.round {
			o.round = status.Round
			o.restart()
		}
		// Votes that cannot decide anything yet are no reason to take the baton from another copy. Nor is a call
		// that the other has not had the time to answer, unless it has let one end since it was last heard.
		early := s.shift.wary() && s.unservedAt <= s.shift.quietSince && res.Height < o.firstSince+patience(s.limits)
		// A removed caller's calls are hidden. It may be restored before an ack lets them be rolled back.
		hidden := len(inbox.Calls) == 0 && inbox.Through > o.read
		if status.AwaitsAck && (!s.shift.held || hidden) || early || !mayBid(o) {
			s.count(o)
			o.queued, s.blocked = true, append(s.blocked, o)
			continue
		}
		o.read = max(o.read, inbox.Through)
		if len(inbox.Calls) > 0 {
			run := &ferryv1.Run{
				Pair: status.Pair, Round: s.shift.Round(o.round), Restart: !o.restarted, Height: res.Height,
			}
			offers := make([]ferryv1.Offer, len(inbox.Calls))
			for i, call := range inbox.Calls {
				offers[i].Index, offers[i].DeadlineUnixMs, offers[i].Payload = call.Index,
					call.DeadlineUnixMs, call.Payload
				run.Offers = append(run.Offers, &offers[i])
			}
			if o.answered == o.sent {
				// Calls that were passed over await no answer.
				o.answered = max(o.answered, offers[0].Index-1)
			}
			o.restarted, o.sent, s.shift.used = true, max(o.sent, offers[len(offers)-1].Index), true
			runs = append(runs, run)
		}
		s.review(o)
	}
	return runs
}

// add puts a run into the next response, and cuts it where that is full.
func (s *offerStream) add(ctx context.Context, run *ferryv1.Run) error {
	var part *ferryv1.Run
	for i, offer := range run.Offers {
		if part == nil {
			part = &ferryv1.Run{Pair: run.Pair, Round: run.Round, Restart: run.Restart && i == 0, Height: run.Height}
			s.runs = append(s.runs, part)
		}
		// JSON may take five times as much room in a response as on the ledger.
		offer.Payload, offer.Text, offer.Json = render(offer.Payload, s.encoding)
		part.Offers, s.size = append(part.Offers, offer), s.size+proto.Size(offer)+eventOverheadBytes
		if s.size >= responseBytes {
			if err := s.flush(ctx); err != nil {
				return err
			}
			part = nil
		}
	}
	return nil
}

func (s *offerStream) flush(ctx context.Context) error {
	if err := grantOf(ctx).ended(); err != nil || len(s.runs) == 0 {
		return err
	}
	res := &ferryv1.OffersResponse{Runs: s.runs}
	s.runs, s.size = nil, 0
	return s.stream.Send(res)
}
