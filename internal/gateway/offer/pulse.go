package offer

import (
	"math"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/wire/txn"
)

// A shared copy may promise quicker heartbeats, and is then missed sooner (W5). A slow link or a busy machine spaces
// them out, so it is allowed twice the longest gap that it has lately left. See journal/hung-copies.md.

const (
	leastHeartbeat = 20 * time.Millisecond
	// pulseMemory is how long a gap counts at least, and half as long as it counts at most.
	pulseMemory = 10 * time.Second
	// A copy that blocks have shown at work within liveWithin is taken to live.
	liveWithin = 2 * time.Second
)

// A pulse is what is known of the gaps between signs of life.
type pulse struct {
	// every is the worker's promise, or zero.
	every time.Duration
	// gaps has the longest of the period that began at since, and of the one before.
	gaps  [2]time.Duration
	since time.Time
}

func (p *pulse) note(gap time.Duration, now time.Time) {
	if now.Sub(p.since) > pulseMemory {
		p.gaps, p.since = [2]time.Duration{0, p.gaps[0]}, now
	}
	p.gaps[0] = max(p.gaps[0], gap)
}

func (p *pulse) longest() time.Duration { return max(p.gaps[0], p.gaps[1]) }

// patience is how long the worker may be silent while it has a run. Until it has been heard, its link is unknown.
func (p *pulse) patience() time.Duration {
	if p.every == 0 || p.since.IsZero() {
		return longestSilence
	}
	return min(max(3*p.every+watchEvery, 2*p.longest()), longestSilence)
}

// hear takes a vote or a heartbeat.
func (d *desk) hear(now time.Time) {
	if len(d.runs) > 0 {
		d.pulse.note(now.Sub(d.heardAt), now)
	}
	d.heardAt = now
}

// ifMissed returns the operations that take out a copy which has broken its promise. They summon no other, since none
// has had the time to answer. So they wait until one is known to live.
func (s *stream) ifMissed(now time.Time) []txn.Op {
	c, d := s.crew, s.desk
	if d.pulse.every == 0 || len(d.runs) == 0 || now.Sub(d.heardAt) <= d.pulse.patience() {
		return nil
	}
	watchesAnother := len(copiesOf(c.lots))-len(s.elsewhere(c.lots)) > 1
	if !watchesAnother && now.Sub(c.otherHeardAt) > liveWithin {
		return nil
	}
	s.logLoss("it has missed its heartbeats")
	return append(s.givingUp(func(*handed) bool { return true }), s.summonsOf(c.name, math.MaxUint64))
}

// overslept takes the time by which a look came late. The gateway may not have read any heartbeat meanwhile.
func (s *stream) overslept(by time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := &s.desk.pulse; by > watchEvery && !p.since.IsZero() {
		p.note(by+watchEvery, time.Now())
	}
}

func heartbeatOf(req *ferryv1.OffersRequest) time.Duration {
	return time.Duration(req.HeartbeatMs) * time.Millisecond
}
