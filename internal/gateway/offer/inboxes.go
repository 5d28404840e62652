package offer

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/gateway/content"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// maxRunOffers and maxRunPairs bound one read of a service's inboxes.
	maxRunOffers = 4096
	maxRunPairs  = 1024
	// A run for a desk is never cut, so its payloads and deals must fit the 4 MiB that gRPC clients accept by default.
	// JSON may take jsonGrowth times as much room in a response as on the ledger.
	wholeRunBytes = 3 << 20
	jsonGrowth    = 6
)

// offer sends all that there is room for, taking the pairs in turns.
func (s *stream) offer(ctx context.Context) error {
	for {
		if err := s.list(ctx); err != nil {
			return err
		}
		req, reading := s.nextRead()
		if req == nil {
			return nil
		}
		began := time.Now()
		res, failure := s.gateway.Inbox(ctx, s.height, req)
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
		if _, err := s.feed.Await(ctx, res.Height); err != nil {
			return err
		}
		runs, err := s.take(res, reading)
		if err != nil {
			return err
		}
		s.response = append(s.response, s.takeVoids()...)
		for _, run := range runs {
			if err := s.add(ctx, run); err != nil {
				return err
			}
		}
		if err := s.flush(ctx); err != nil {
			return err
		}
	}
}

// nextRead returns the request for the pairs whose turn it is, or nil if there is nothing to ask.
func (s *stream) nextRead() (req *ledgerv1.InboxRequest, reading []*offered) {
	s.mu.Lock()
	defer s.mu.Unlock()
	height, timeMs := s.feed.Tip()
	s.height = max(s.height, s.readFrom)
	if _, atWork := s.rival(height); atWork {
		s.shift.losses = max(s.shift.losses, waryLosses)
	}
	most := maxRunPairs
	if s.shift.standingBy() {
		most = 0
	} else if s.desk != nil {
		most = min(most, s.desk.free())
	}
	req = &ledgerv1.InboxRequest{Service: s.service, ReadsAttachments: s.readsAttachments}
	now, planned := time.Now(), uint64(0)
	s.window.answers.age(now, s.window.period)
	for uint64(len(reading))+planned < uint64(s.readStride) {
		urgent := s.rota.nextIsUrgent() && !s.shift.standingBy() && len(reading) < maxRunPairs
		if !urgent && (len(reading) >= most || s.desk != nil && s.desk.ration.isSpent(planned, now)) {
			break
		}
		o := s.rota.pop()
		if o == nil {
			break
		}
		o.recent.age(now, answerPeriod)
		if o.room = min(s.room(o, planned), uint64(s.readStride)); !s.serves(o) {
			o.room = 0
		}
		limit := o.room
		if limit > 0 && o.passBeforeMs > timeMs {
			limit = min(passingFactor*limit+passingExtra, uint64(s.readStride))
		}
		if o.tested = o.early; o.early != nil {
			limit = uint64(len(o.early.unsure))
		}
		planned += min(limit, o.unread())
		o.stale, reading = false, append(reading, o)
		req.Pairs = append(req.Pairs, &ledgerv1.InboxRead{
			Pair: s.pairOf(o), Round: o.round, After: o.read, Limit: uint32(limit),
		})
	}
	// Only a read tells a copy that the last pair which it kept has gone back to its lot.
	if len(reading) == 0 && (!s.unsure || len(s.pairs) == 0 && (s.crew == nil || len(s.crew.kept) == 0)) {
		return nil, nil
	}
	s.unsure = false
	return req, reading
}

func (s *stream) pairOf(o *offered) *ferryv1.Pair {
	return &ferryv1.Pair{From: o.from.address().String(), To: s.name + "/" + s.service, Lane: uint32(o.from.lane)}
}

// followBaton returns false if a read has found the baton changed, or if the stream may make no offers yet.
func (s *stream) followBaton(res *ledgerv1.InboxResponse) (bool, error) {
	if s.crew != nil {
		return s.followCrew(res)
	}
	baton, before := txn.Baton{Holder: txn.Shift(res.Holder), Version: res.Version}, s.shift
	if !s.shift.follow(baton, res.Height, rand.Uint32(), s.waited) {
		s.restart(func(*offered) bool { return true })
		s.passes = nil
		s.followVotes()
		s.post(s.withdrawal(before.Name())...)
		return false, nil
	}
	if s.shift.Shift != before.Shift {
		s.known = max(s.known, res.Height)
	}
	if s.shift.held != before.held {
		s.followVotes()
	}
	return true, nil
}

// take turns a read into runs. The pairs that it had no room for keep their turn.
func (s *stream) take(res *ledgerv1.InboxResponse, reading []*offered) (runs []*ferryv1.Run, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if same, err := s.followBaton(res); !same {
		s.rota.first = slices.Concat(reading, s.rota.first)
		return nil, err
	}
	s.rota.first, s.aheadMs = slices.Concat(reading[len(res.Inboxes):], s.rota.first), res.AheadMs
	mayBid := s.mayBid(res.Height)
	var renewals []txn.Op
	for i, inbox := range res.Inboxes {
		o, status := reading[i], inbox.Pair
		decidedAt := o.decidedAt
		if o.decide(status.Inbound, res.Height); o.unknown && s.noted >= res.Height {
			o.decidedAt = decidedAt // The stream has taken in those verdicts, so this or known covers them.
		}
		if o.urgent, o.unknown = false, false; status.Round != o.round {
			s.startOver(o)
		}
		o.round, o.height, o.received = status.Round, res.Height, max(o.received, status.Received)
		if o.decided < o.received && s.serves(o) && (s.putsOff(o, inbox) || !mayBid(o)) {
			s.count(o)
			s.blocked = append(s.blocked, o)
			continue
		}
		if o.tested != nil {
			s.compare(o.tested, inbox)
		} else if calls := s.sift(o, inbox); len(calls) > 0 {
			run := s.runOf(o, status.Pair, calls)
			if runs = append(runs, run); run.Restart {
				renewals = append(renewals, s.inherit(o, status)...)
			}
		} else if run := s.earlyRun(o, inbox); run != nil {
			runs = append(runs, run)
		}
		o.queued = false
		s.review(o)
	}
	s.shift.used = s.shift.used || len(runs)+len(s.passes) > 0
	s.postPasses()
	s.post(renewals...)
	return runs, nil
}

// putsOff reports whether a pair that has just been read must wait for the next block.
func (s *stream) putsOff(o *offered, inbox *ledgerv1.Inbox) bool {
	// Votes that cannot decide anything yet are no reason to take the baton from another copy. Nor is a call
	// that the other has not had the time to answer, unless it has let one end since it was last heard.
	early := s.shift.wary() && s.unservedAt <= s.shift.quietSince && !s.waited(o.firstSince, o.height)
	// A listing counts the calls that wait for a document, and no read shows them yet.
	withheld := o.early == nil && o.height >= s.noted && o.read >= inbox.Pair.Received && o.read < o.received
	return inbox.Barred || inbox.Pair.AwaitsAck && !s.shift.held || early || withheld
}

func (s *stream) runBytes() int {
	switch {
	case s.desk == nil:
		return math.MaxInt
	case s.encoding == ferryv1.Encoding_ENCODING_JSON:
		return wholeRunBytes / jsonGrowth
	}
	return wholeRunBytes
}

// runOf counts some calls as offered.
func (s *stream) runOf(o *offered, pair *ferryv1.Pair, calls []*ferryv1.WaitingCall) *ferryv1.Run {
	run := &ferryv1.Run{Pair: pair, Round: s.shiftOf(o).Round(o.round), Restart: !o.restarted, Height: o.height}
	offers, h := make([]ferryv1.Offer, len(calls)), &handed{pair: o, round: run.Round}
	for i, call := range calls {
		offers[i].Index, offers[i].DeadlineUnixMs, offers[i].Payload = call.Index, call.DeadlineUnixMs, call.Payload
		offers[i].Long, offers[i].Deal, offers[i].Attachments = call.Long, call.Deal, call.Attachments
		run.Offers, h.open = append(run.Offers, &offers[i]), append(h.open, call.Index)
		h.bytes += len(call.Payload)
	}
	if o.answered == o.sent {
		// Calls that were passed over await no answer.
		o.answered = max(o.answered, calls[0].Index-1)
	}
	o.restarted, o.sent = true, max(o.sent, calls[len(calls)-1].Index)
	if s.desk != nil {
		run.SpareBlocks = excess(o.height, max(o.decidedAt, s.known))
		h.mark.slack = time.Duration(calls[0].DeadlineUnixMs+s.aheadMs-s.notedMs) * time.Millisecond
		s.desk.hand(h, time.Now())
		wake.Raise(s.handing)
	}
	return run
}

// add puts a run into the next response. Without a desk, it cuts the run where that is full.
func (s *stream) add(ctx context.Context, run *ferryv1.Run) error {
	for rest := run.Offers; len(rest) > 0; {
		count, size := 0, 0
		for ; count < len(rest) && (s.desk != nil || size < content.ResponseBytes); count++ {
			offer := rest[count]
			offer.Payload, offer.Text, offer.Json = content.Render(offer.Payload, s.encoding)
			size += proto.Size(offer) + content.ItemBytes
		}
		if s.size+size > content.ResponseBytes {
			if err := s.flush(ctx); err != nil {
				return err
			}
		}
		run.Offers, rest = rest[:count], rest[count:]
		s.response, s.size = append(s.response, run), s.size+size
		run = &ferryv1.Run{Pair: run.Pair, Round: run.Round, Height: run.Height}
	}
	return nil
}

func (s *stream) flush(ctx context.Context) error {
	if err := s.gateway.Revoked(ctx); err != nil || len(s.response) == 0 {
		return err
	}
	res := &ferryv1.OffersResponse{Runs: s.response}
	if s.shared && s.size >= largeMessage {
		coming := &ferryv1.Ballot{Pair: res.Runs[0].Pair, Round: res.Runs[0].Round}
		if err := s.wire.Send(&ferryv1.OffersResponse{Coming: coming}); err != nil {
			return err
		}
	}
	defer s.carried(s.size, time.Now())
	s.response, s.size = nil, 0
	return s.wire.Send(res)
}

// carried notes a message to or from the worker, which has just ended.
func (s *stream) carried(bytes int, began time.Time) {
	if now := time.Now(); s.desk != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.desk.carried(bytes, began, now)
	}
}
