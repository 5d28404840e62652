package offer

import (
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/gateway/submit"
	"tidewater.example/ferry/internal/wire/txn"
)

// A vote is kept while the store cannot tell whether it has the vote's documents. A refusal ends the worker's stream,
// with the runs of every other pair. But only that takes the worker to another gateway, whose store may be sound.
const (
	// So it comes after shortestVouch, once the store is not at work on it and no run is older than youngRun. It comes
	// after longestVouch in any case.
	shortestVouch, longestVouch = 10 * time.Second, 2 * time.Minute
	youngRun                    = time.Second
)

// keeps reports whether an entry that was first submitted at some time is such a vote, and is to be tried again.
func (srv *Server) keeps(e *submit.Entry, since time.Time) bool {
	if e.Failure == nil || e.Op.Attached() == nil || e.Op.Kind == txn.Complete {
		return false
	}
	waited := time.Since(since)
	atWork := e.Failure.Cause == ferryv1.Cause_CAUSE_BACKPRESSURE
	return waited < shortestVouch ||
		waited < longestVouch && (atWork || slices.ContainsFunc(srv.offering.of(e.Op.Service), (*stream).hasOldRun))
}

func (s *stream) hasOldRun() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.desk != nil && slices.ContainsFunc(s.desk.runs, func(h *handed) bool {
		return !h.lingers && time.Since(h.sent) > youngRun
	})
}
