package relay

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/mux"
	"tidewater.example/ferry/internal/transport/wake"
)

const (
	// greetingTimeout covers a handshake made while a whole fleet starts.
	greetingTimeout = 15 * time.Second
	// A stream is given up when a request has had no response for silenceTimeout,
	// plus silencePerKiB for what was sent, unless its connection is moving. The
	// transport leaves a node that answers no ping either, and does so far sooner.
	silenceTimeout = 5 * time.Second
	silencePerKiB  = 2 * time.Millisecond
	// Small responses do not keep it past echoTimeout with no echo, which an audit waits for.
	echoTimeout = time.Minute

	// maxQueuedBytes bounds the deliveries that wait for one destination, unless a route's window is larger. Small
	// ones may take as much more, so that a backlog does not shut out live routes.
	maxQueuedBytes = 8 << 20
	smallBytes     = 64 << 10
	// requestBytes is where a request is cut, so that the ledger works on one
	// while the next is on its way.
	requestBytes  = 256 << 10
	requestOffers = 1024
)

var errSilent = errors.New("the ledger does not answer")

// An offer is one thing for a ledger.
type offer struct {
	kind  offerKind
	bytes []byte
	tacit bool
	// source and window are those of a delivery's route.
	source string
	window int
}

// passes lets a small delivery go ahead of another route's backlog.
func (o offer) passes(other offer) bool {
	return o.kind == deliveryOffer && other.kind == deliveryOffer && o.source != other.source &&
		len(o.bytes) <= smallBytes && len(other.bytes) > smallBytes
}

// The kinds are in the order in which a ledger takes them from a request.
type offerKind uint8

const (
	announcementOffer offerKind = iota
	deliveryOffer
)

// A stream is the sending half of one Carry stream. No method but write blocks.
type stream struct {
	// ctx ends with the stream.
	ctx    context.Context
	abort  context.CancelCauseFunc
	now    func() time.Duration
	strain func(now time.Duration) time.Duration
	// moved counts the bytes that have crossed the connection, and midway reports whether a message is coming on it.
	moved  func() int64
	midway func() bool
	wake   chan struct{}
	// measured is clock's estimate, for readers that hold no lock.
	measured atomic.Int64
	reading  atomic.Pointer[reading]
	// heardAt is when the last response came.
	heardAt atomic.Int64

	mu sync.Mutex
	// unsentName is the relay's, until the first request has taken it.
	unsentName string
	// Only the last interest in each peer matters, which bounds these.
	outgoing, incoming map[string]ledgerv1.Interest
	// standing are the peers whose heads are wanted anyway, and tracked those whose heads a track has asked for.
	standing    []string
	tracked     map[string]bool
	offers      []offer
	queuedBytes int
	// widest is the largest window among the offers since the queue was last empty.
	widest int
	// asking says that the next request is to have an echo.
	asking bool
	// giveUpAt is zero unless a request awaits a response.
	giveUpAt time.Duration
	// owedAt is since when an echo has been awaited, or zero.
	owedAt time.Duration
	// counted is what moved said when it last added to giveUpAt.
	counted int64
	// asked is the last echo sent, and echoed the last that came back.
	firstAsked, asked, echoed time.Duration
	clock                     roundTripClock
}

func newStream(
	ctx context.Context, abort context.CancelCauseFunc, now func() time.Duration,
	strain func(time.Duration) time.Duration,
) *stream {
	return &stream{
		ctx: ctx, abort: abort, now: now, strain: strain, tracked: map[string]bool{}, wake: make(chan struct{}, 1),
		outgoing: map[string]ledgerv1.Interest{}, incoming: map[string]ledgerv1.Interest{},
		moved: func() int64 { return 0 },
	}
}

// offer queues an offer, and reports whether there was room.
func (s *stream) offer(o offer) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queuedBytes == 0 {
		s.widest = 0
	}
	s.widest = max(s.widest, o.window)
	limit := max(maxQueuedBytes, s.widest)
	if len(o.bytes) <= smallBytes {
		limit += maxQueuedBytes
	}
	if s.queuedBytes >= limit {
		return false
	}
	at := len(s.offers)
	for at > 0 && o.passes(s.offers[at-1]) {
		at--
	}
	s.offers = slices.Insert(s.offers, at, o)
	s.queuedBytes += len(o.bytes)
	if o.tacit {
		wake.Raise(s.wake)
	} else {
		s.queued(len(o.bytes))
	}
	return true
}

// probe sends a request for the sake of its echo.
func (s *stream) probe() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queued(0)
}

// queued wakes the writer for a request that wants an answer. It also finds a silent stream, with no timer of its
// own: a route whose request goes unanswered sends another.
func (s *stream) queued(bytes int) {
	now := s.now()
	s.asking = true
	moved := s.moved()
	if s.giveUpAt != 0 {
		s.giveUpAt = max(s.giveUpAt, min(s.giveUpAt+mux.Earned(moved-s.counted), now+silenceTimeout))
	}
	s.owedAt, s.counted = min(cmp.Or(s.owedAt, now)+mux.Earned(moved-s.counted), now), moved
	if now-s.owedAt > echoTimeout {
		s.abort(errSilent)
	}
	if s.giveUpAt == 0 {
		s.giveUpAt = now + silenceTimeout
	} else if now > s.giveUpAt+silenceStrains*s.strain(now) {
		s.abort(errSilent)
	}
	s.giveUpAt += silencePerKiB * time.Duration(bytes>>10)
	wake.Raise(s.wake)
}

// expectGreeting gives the stream up unless ctx ends in time. The greeting may wait behind a large read, so bytes
// that move earn it more time, but no more than echoTimeout.
func (s *stream) expectGreeting(ctx context.Context) {
	const every = time.Second
	patience := greetingTimeout + silenceStrains*s.strain(s.now())
	allowance := mux.NewAllowance(patience, s.moved())
	for waited := every; wake.Sleep(ctx, every); waited += every {
		// The few bytes of a handshake do not earn another round.
		if allowance.Spend(every, s.moved()) < every || waited >= patience+echoTimeout {
			s.abort(errSilent)
			return
		}
	}
}

// heard notes a response, and the time at which the request that it echoes was sent. It reports whether that can be
// true: no request was sent before the stream's first or after its last, and echoes come in order.
func (s *stream) heard(echo time.Duration) (echoed bool) {
	now := s.now()
	s.heardAt.Store(int64(now))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.giveUpAt = 0
	echoed = echo > s.echoed && s.firstAsked <= echo && echo <= s.asked
	if echoed {
		s.echoed, s.owedAt = echo, 0
		s.measured.Store(int64(s.clock.sample(now, now-echo)))
	} else if s.clock.due(now) {
		s.queued(0)
	}
	return echoed
}

// settled reports that the ledger has dealt with every offer, by its own word.
func (s *stream) settled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.offers) == 0 && s.echoed >= s.asked
}

// hasEchoed reports that the ledger has dealt with what was offered by a time, if no queue held that back.
func (s *stream) hasEchoed(at time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.echoed >= at
}

func (s *stream) shortestTrip() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.clock.shortest
}

func (s *stream) roundTrip() time.Duration {
	if s == nil {
		return 0
	}
	return time.Duration(s.measured.Load())
}

// write sends what is queued until the stream ends. The reason is Receive's to report.
func (s *stream) write(carry *ledger.Carry) {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.wake:
		}
		for request := s.take(); request != nil; request = s.take() {
			if carry.Send(request) != nil {
				return
			}
		}
	}
}

// take returns the next request, or nil if nothing is queued.
func (s *stream) take() *ledgerv1.CarryRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	asking := s.asking || slices.ContainsFunc(s.offers, func(o offer) bool { return !o.tacit })
	if !asking && len(s.offers)+len(s.incoming)+len(s.outgoing) == 0 {
		return nil
	}
	request := &ledgerv1.CarryRequest{
		Outgoing: takeWatches(s.outgoing), Incoming: takeWatches(s.incoming),
		// After one tacit request the link pads all others, which only a node that holds has a use for.
		Tacit: !asking && s.timetable().Interval > 0,
	}
	request.Relay, request.Attends, s.unsentName = s.unsentName, s.unsentName != "", ""
	if asking {
		s.asking, s.asked = false, s.now()
		s.firstAsked, request.Echo = cmp.Or(s.firstAsked, s.asked), uint64(s.asked)
	}
	count, bytes, last := 0, 0, announcementOffer
	for ; count < len(s.offers) && count < requestOffers && bytes < requestBytes &&
		s.offers[count].kind >= last; count++ {
		o := s.offers[count]
		bytes, last = bytes+len(o.bytes), o.kind
		switch o.kind {
		case announcementOffer:
			request.Announcements = append(request.Announcements, o.bytes)
		case deliveryOffer:
			request.Deliveries = append(request.Deliveries, o.bytes)
		}
	}
	s.offers = slices.Delete(s.offers, 0, count)
	s.queuedBytes -= bytes
	return request
}
