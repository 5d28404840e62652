package relay

import (
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/pace"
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

// cuts is a ledger's plan on the relay's clock.
type cuts struct{ plan pace.Plan }

func instant(sinceStart time.Duration) time.Time { return time.Time{}.Add(sinceStart) }

func (c *cuts) learn(sent, received time.Duration, cutsInMicros []int64) {
	c.plan.Learn(instant(sent), instant(received), cutsInMicros)
}

// mayBeClose is also true beyond the end of the plan, which the answer to the forecast then renews.
func (c *cuts) mayBeClose(sending time.Duration) bool {
	return c.plan.MayCut(instant(sending-closeAfter), instant(sending+closeBefore))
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
		told = append(told,
			&ledgerv1.Forecast{Peer: f.source, Segment: f.segment, FinalInUs: (f.final - s.now()).Microseconds()})
	}
	s.forecasts = nil
	return told
}
