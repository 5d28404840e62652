// Package pace decides how long a call may wait for others to share its message.
//
// A call gains nothing by reaching the mempool long before its block is cut, and every message costs
// its receiver a wake-up. So the first call of a batch waits three quarters of the time that is left
// before a guard ahead of the next planned cut, and inside the guard nothing waits. That gives a handful
// of batches for each block, and lets a timer be late by a quarter of what remained.
//
// A plan comes as durations in the reply to a request. No clocks are compared, so skew does not matter,
// and a slow round trip only widens the time in which nothing waits.
package pace

import (
	"slices"
	"sync"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
)

// Plan is a ledger's next cuts on this machine's clock. The zero value knows none.
type Plan struct {
	// Lead is how much earlier than the ledger says a request must be sent.
	Lead time.Duration
	cuts []cut
}

// cut brackets a planned block. A request sent by early arrives in time, if it travels like the one that
// brought the plan; by late the block has been cut.
type cut struct{ early, late time.Time }

// Learn takes a ledger's plan from its reply to a request.
func (p *Plan) Learn(sent, received time.Time, cutsInMicros []int64) {
	p.cuts = p.cuts[:0]
	for _, micros := range cutsInMicros {
		p.add(sent, received, micros, micros)
	}
}

func (p *Plan) add(sent, received time.Time, earlyMicros, lateMicros int64) {
	p.cuts = append(p.cuts, cut{
		sent.Add(time.Duration(earlyMicros) * time.Microsecond),
		received.Add(time.Duration(lateMicros) * time.Microsecond),
	})
}

func (p *Plan) ahead(now time.Time) []cut {
	next := slices.IndexFunc(p.cuts, func(c cut) bool { return now.Before(c.late) })
	if next < 0 {
		return nil
	}
	return p.cuts[next:]
}

// Hold returns how long a call that arrives now may wait, and whether the next cut is known.
func (p *Plan) Hold(now time.Time, guard time.Duration) (hold time.Duration, known bool) {
	ahead := p.ahead(now)
	if len(ahead) == 0 {
		return 0, false
	}
	return max(ahead[0].early.Sub(now)-p.Lead-guard, 0) * 3 / 4, true
}

// Next returns the next cut that the ledger says a request can make, or zero if none is known.
func (p *Plan) Next(now time.Time) time.Time {
	for _, c := range p.cuts {
		if now.Before(c.early) {
			return c.early
		}
	}
	return time.Time{}
}

// Tell is the plan as a gateway passes it on to an app.
func (p *Plan) Tell(now time.Time) *ferryv1.Plan {
	told := &ferryv1.Plan{}
	for _, c := range p.ahead(now) {
		told.Cuts = append(told.Cuts,
			&ferryv1.Cut{EarlyUs: (c.early.Sub(now) - p.Lead).Microseconds(), LateUs: c.late.Sub(now).Microseconds()})
	}
	return told
}

const (
	// AppGuard covers late wake-ups in the app, the gateway and the ledger together.
	AppGuard = 20 * time.Millisecond
	// askGap spaces the questions to a gateway that has no plan to tell.
	askGap = 50 * time.Millisecond
)

// A batch of this size has nothing to gain from waiting longer.
const (
	FullCalls = 1024
	FullBytes = 1 << 20
)

// Stream paces one app's call stream. It is safe for concurrent use, and its zero value is ready.
type Stream struct {
	mu     sync.Mutex
	plan   Plan
	asked  time.Time
	asking bool
}

// Ask reports whether a request that is sent now should set want_plan: about once for each block.
func (s *Stream) Ask(now time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.asking || now.Sub(s.asked) < askGap || len(s.plan.cuts) > 0 && now.Before(s.plan.cuts[0].late) {
		return false
	}
	s.asked, s.asking = now, true
	return true
}

// Learn takes the plan of a response, if it has one.
func (s *Stream) Learn(received time.Time, told *ferryv1.Plan) {
	if told == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.plan.cuts, s.asking = s.plan.cuts[:0], false
	for _, c := range told.Cuts {
		s.plan.add(s.asked, received, c.EarlyUs, c.LateUs)
	}
}

// Hold is Plan.Hold with an app's guard.
func (s *Stream) Hold(now time.Time) (hold time.Duration, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.plan.Hold(now, AppGuard)
}
