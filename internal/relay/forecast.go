package relay

import (
	"slices"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// A forecast is passed on if its delivery would leave from closeBefore ahead of the last moment for a block
// to closeAfter past it. That is a few in a hundred; the rest make their block, or miss it, without one.
const (
	closeBefore = 25 * time.Millisecond
	closeAfter  = 10 * time.Millisecond
)

// A forecast is the source's word on when a route's segments will be final. The destination may hold a block for it.
type forecast struct {
	source  string
	segment uint64
	final   time.Duration
}

// cuts is a ledger's plan: for each of its next blocks, the last moment at which to send for it.
type cuts struct {
	earliest []time.Duration
	// doubt is how much later each may really be: the round trip of the request that brought them.
	doubt time.Duration
}

func (c *cuts) learn(sent, received time.Duration, cutsInMicros []int64) {
	c.earliest, c.doubt = c.earliest[:0], received-sent
	for _, micros := range cutsInMicros {
		c.earliest = append(c.earliest, sent+time.Duration(micros)*time.Microsecond)
	}
}

// mayBeClose is false for a ledger with no plan. It is true beyond the end of one, which the answer to
// the forecast then renews.
func (c *cuts) mayBeClose(sending time.Duration) bool {
	next, _ := slices.BinarySearch(c.earliest, sending-closeAfter-c.doubt)
	return len(c.earliest) > 0 && (next == len(c.earliest) || c.earliest[next] <= sending+closeBefore)
}

// forecast passes a source's forecast on, if it could decide a block. The stream may be nil.
func (s *stream) forecast(source string, told *ledgerv1.Forecast) {
	if s == nil {
		return
	}
	final := s.now() + time.Duration(told.GetFinalInUs())*time.Microsecond
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.forecasts) < requestOffers && s.cuts.mayBeClose(final) {
		s.forecasts = append(s.forecasts, forecast{source, told.GetSegment(), final})
		s.queued(0)
	}
}

func (s *stream) takeForecasts() (told []*ledgerv1.Forecast) {
	for _, f := range s.forecasts {
		told = append(told, &ledgerv1.Forecast{Peer: f.source, Segment: f.segment, FinalInUs: (f.final - s.now()).Microseconds()})
	}
	s.forecasts = nil
	return told
}
