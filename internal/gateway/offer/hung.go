package offer

import (
	"context"
	"slices"
	"time"

	"tidewater.example/ferry/internal/gateway/cause"
	"tidewater.example/ferry/internal/wire/txn"
)

// A copy whose database hangs goes on giving signs of life. So a copy also loses its pairs when it owes a vote for much
// longer than its service's votes have lately taken. If it was only slow, its vote shows that, and it comes back. See
// journal/crews.md.

const (
	// longestSilence is how long a copy that has runs may go without a vote or a sign of life.
	longestSilence = 3*txn.SignEvery + 50*time.Millisecond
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

// longestGap returns a service's, with one more taken into account.
func (o *offering) longestGap(service string, length time.Duration, now time.Time) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.gaps == nil {
		o.gaps = map[string]gap{}
	}
	if longest := o.gaps[service]; length > longest.length || length > 0 && now.Sub(longest.at) > gapMemory {
		o.gaps[service] = gap{length, now}
	}
	return o.gaps[service].length
}

// endIfSilent returns an error once it has given a silent copy's pairs to others.
func (s *stream) endIfSilent(ctx context.Context, now time.Time) error {
	ops := s.ifSilent(now)
	if len(ops) == 0 {
		return nil
	}
	if res, failure := s.cast(ctx, ops, func() {}); failure == nil {
		if lots, _ := s.readLots(ctx, res.Height); s.crew.isIn(lots) {
			return nil // The others were dead.
		}
	}
	return cause.Error(cause.Unavailable("this copy gave no vote or sign of life, so others have its pairs"))
}

func (s *stream) ifSilent(now time.Time) []txn.Op {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.crew.hasOthers() {
		return nil
	}
	at := slices.IndexFunc(s.desk.runs, func(h *handed) bool { return h.shownFor(now) > longestSilence })
	if at < 0 || !s.desk.isSilent(now) {
		return s.ifMissed(now)
	}
	s.logLoss("it is silent")
	return s.givingWay(s.desk.runs[at].pair.firstSince)
}

func (d *desk) isSilent(now time.Time) bool {
	return len(d.runs) > 0 && now.Sub(d.heardAt) > longestSilence
}

// vouch has the gateway speak for a copy only while that is heard. The last of a crew stays though it is silent, so it
// is then left to the summons of any copy that sits out.
func (s *stream) vouch(now time.Time) {
	if s.desk.isSilent(now) && !s.crew.hasOthers() {
		s.watched.Store(0)
	} else {
		s.watched.Store(s.crew.name)
	}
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

// followKept takes the pairs that copies keep. Such a call is slow for its heir too, and no Join can move it.
func (b *bench) followKept(kept map[caller]uint64, own uint32) {
	for o := range b.held {
		if kept[o.from] != 0 && txn.NameOf(kept[o.from]) != own {
			delete(b.held, o)
			b.cleared = true
		}
	}
}

// benchIfHung leaves the stream open, since its worker would at once open another. A call that has already held up
// another copy says nothing of this one, and nor do the runs that wait for a hand. Any other run that it owes does.
func (s *stream) benchIfHung(now time.Time) {
	allowed := min(max(gapFactor*s.offering.longestGap(s.service, 0, now), leastHang), s.stallLimit)
	owed := s.desk.owed()
	at := slices.IndexFunc(owed, func(h *handed) bool {
		tells := h.open[0] != h.pair.inherited || h.open[0] <= h.pair.decided || h.begun.IsZero()
		return tells && (h.early == nil || !h.early.shown.IsZero())
	})
	if at < 0 {
		return
	}
	oldest := owed[at]
	overdue := now.Sub(s.desk.owedSince) > allowed && min(oldest.shownFor(now), now.Sub(oldest.voided)) > allowed
	if oldest.begun.IsZero() && len(s.desk.unfinished) > 0 {
		overdue = now.Sub(s.desk.opened) > allowed // Each run that waits for an unfinished one may expire sooner.
	}
	if !s.crew.bench.since.IsZero() || !overdue || !s.canTellTheDead(now) {
		return
	}
	s.crew.bench = bench{since: now, held: map[*offered]uint64{}}
	for _, h := range owed {
		if h.open[0] > h.pair.decided {
			s.crew.bench.held[h.pair] = h.open[0]
		}
	}
	s.logLoss("it has owed a vote for too long")
	s.post(s.givingWay(max(oldest.pair.firstSince, s.crew.settled))...)
}

func (s *stream) logLoss(why string) {
	s.log.Info("taking a worker's copy out of its crew", "service", s.service, "reason", why)
}

// noteVote takes a vote on a run, which is nil if the desk no longer has it.
func (s *stream) noteVote(h *handed, now time.Time) {
	if s.crew.bench.cleared = true; h != nil {
		s.offering.longestGap(s.service, min(now.Sub(s.desk.owedSince), now.Sub(h.sent)), now)
		s.offering.usualRun(s.service, max(min(s.desk.held(h, now), now.Sub(h.sent)), 1))
	}
}
