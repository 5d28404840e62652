package relay

import (
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/hold"
)

const (
	// maxDrift is the part of its age by which a reading of another machine's clock may have gone wrong.
	maxDrift = 1000
	// maxInterval keeps a node's word from overflowing what is reckoned with it.
	maxInterval = time.Hour
)

// A reading is a ledger's timetable on the relay's clock, as one answer gave it.
type reading struct {
	hold.Timetable
	// It came at a time, after a round trip that bounds its error.
	at, trip time.Duration
}

// learnTimetable keeps the reading that is likely to be the most exact. Only the stream's receiver calls it.
func (s *stream) learnTimetable(response *ledgerv1.CarryResponse) {
	sent, now, cuts := time.Duration(response.GetEcho()), s.now(), response.GetCutsInUs()
	if len(cuts) == 0 {
		return
	}
	next := reading{at: now, trip: now - sent}
	// The node works its answer out last, so a slow one was mostly slow before that.
	next.Cut = now - s.shortestTrip()/2 + time.Duration(cuts[0])*time.Microsecond
	next.Interval = min(max(time.Duration(response.GetHoldIntervalUs())*time.Microsecond, 0), maxInterval)
	last := s.reading.Load()
	if last == nil || next.Interval != last.Interval || next.trip <= last.trip+(now-last.at)/maxDrift {
		s.reading.Store(&next)
	}
}

// timetable holds nothing if the stream is nil, or its node has not said.
func (s *stream) timetable() hold.Timetable {
	if s == nil || s.reading.Load() == nil {
		return hold.Timetable{}
	}
	return s.reading.Load().Timetable
}
