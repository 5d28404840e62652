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

// cuts holds, for each of a ledger's next blocks, the last moment at which to send for it.
// It is empty if the ledger has no plan.
type cuts []time.Duration

func (c *cuts) learn(sent time.Duration, cutsInMicros []int64) {
	*c = (*c)[:0]
	for _, micros := range cutsInMicros {
		*c = append(*c, sent+time.Duration(micros)*time.Microsecond)
	}
}

// mayBeClose is also true beyond the end of the plan, which the answer to the forecast then renews.
func (c cuts) mayBeClose(sending time.Duration) bool {
	next, _ := slices.BinarySearch(c, sending-closeAfter)
	return len(c) > 0 && (next == len(c) || c[next] <= sending+closeBefore)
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
