package offer

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/txn"
)

// A copy whose database hangs goes on giving signs of life. So a copy also loses its pairs when it owes a vote for much
// longer than its service's votes have lately taken. If it was only slow, its vote shows that, and it comes back. See
// journal/crews.md.

const (
	// leastSilence is how long a copy that has runs may always go without a vote or a sign of life.
	leastSilence = 3*txn.SignEvery + 50*time.Millisecond
	// A copy may owe a vote for gapFactor times the longest gap of the last gapMemory, and at least for leastHang.
	leastHang = time.Second
	gapFactor = 3
	gapMemory = 10 * time.Minute
	// A copy that never votes sits out for so many stall limits, or until no other is left.
	benchLimits = 2
)

// gap is the longest that one of a service's copies has lately owed a vote, and then given it.
type gap struct {
	length time.Duration
	at     time.Time
}

type gapKey struct {
	service string
	// orSign says that a sign of life ends the gap too. On a slow link those wait behind large votes.
	orSign bool
}

// longestGap returns a service's, with one more taken into account.
func (o *offering) longestGap(key gapKey, length time.Duration, now time.Time) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.gaps == nil {
		o.gaps = map[gapKey]gap{}
	}
	if longest := o.gaps[key]; length > longest.length || length > 0 && now.Sub(longest.at) > gapMemory {
		o.gaps[key] = gap{length, now}
	}
	return o.gaps[key].length
}

func (s *stream) isSilent(now time.Time) bool {
	usual := s.offering.longestGap(gapKey{s.service, true}, 0, now)
	silent := now.Sub(s.desk.heardAt) > max(leastSilence, usual+txn.SignEvery)
	if silent {
		s.logLoss("it is silent")
	}
	return silent
}

// A bench is the wait of a copy that was taken out as hung. Its zero value is no wait.
type bench struct {
	since time.Time
	// held has the calls that it had in hand, until they are decided. Coming back sooner would void their heir's work.
	held map[*offered]uint64
	// cleared says that the copy has voted after all, or that the heir of one of those calls did no better.
	cleared bool
}

func (b *bench) lasts(stallLimit time.Duration) bool {
	return time.Since(b.since) < benchLimits*stallLimit && (!b.cleared || len(b.held) > 0)
}

func (b *bench) decided(o *offered, index uint64, voted bool) {
	if first, held := b.held[o]; held && index >= first {
		delete(b.held, o)
		b.cleared = b.cleared || !voted
	}
}

// benchIfHung leaves the stream open, since its worker would at once open another. Calls that have already held up
// another copy say nothing of this one.
func (s *stream) benchIfHung(now time.Time) {
	usual := s.offering.longestGap(gapKey{service: s.service}, 0, now)
	allowed := min(max(gapFactor*usual, leastHang), s.stallLimit)
	overdue := func(h *handed) bool { return h.open[0] != h.pair.inherited && now.Sub(h.sent) > allowed }
	if !s.crew.bench.since.IsZero() || now.Sub(s.desk.owedSince) <= allowed ||
		!slices.ContainsFunc(s.desk.runs, overdue) {
		return
	}
	s.crew.bench = bench{since: now, held: map[*offered]uint64{}}
	for _, h := range s.desk.inHand() {
		if h.open[0] > h.pair.decided {
			s.crew.bench.held[h.pair] = h.open[0]
		}
	}
	s.logLoss("it has owed a vote for too long")
	s.post(s.leaving(true)...)
}

func (s *stream) logLoss(why string) {
	s.log.Info("taking a worker's copy out of its crew", "service", s.service, "reason", why)
}

// noteVote takes a vote on a run, which is nil if the desk no longer has it.
func (s *stream) noteVote(h *handed, now time.Time) {
	if s.crew.bench.cleared = true; h != nil {
		s.offering.longestGap(gapKey{service: s.service}, min(now.Sub(s.desk.owedSince), now.Sub(h.sent)), now)
	}
}
