package offer

import (
	"context"
	"slices"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	watchEvery = 50 * time.Millisecond
	// While no vote says so, the ledger hears so often in each stall limit that the worker is at work.
	signsPerLimit = 4
)

// watch looks at the desk, for as long as there are runs on it.
func (s *stream) watch(ctx context.Context) error {
	for w := new(swamp); ; {
		select {
		case <-s.handing:
		case <-ctx.Done():
			return ctx.Err()
		}
		for busy, lookedAt := true, time.Now(); busy; {
			if err := s.endIfSilent(ctx, time.Now()); err != nil {
				return err
			}
			now := time.Now()
			s.excuse(now.Sub(lookedAt) - 2*watchEvery)
			busy, lookedAt = s.look(now), now
			s.tellIfSwamped(w, time.Now())
			began := time.Now()
			busy = busy && wake.Sleep(ctx, watchEvery)
			s.overslept(time.Since(began) - watchEvery)
		}
	}
}

func (s *stream) look(now time.Time) (busy bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.desk
	for _, h := range slices.Clone(d.inHand()) {
		// Its calls have ended in some other way, and the worker will not answer.
		ended := h.pair.current != h || h.open[0] <= h.pair.decided || !s.serves(h.pair)
		if d.held(h, now) > 2*s.stallLimit+s.limits.Finality+2*s.limits.Interval && ended && !h.lingers {
			d.remove(h, now)
			s.review(h.pair)
			wake.Raise(s.wake)
		}
	}
	if s.crew.hasOthers() {
		s.benchIfHung(now)
	}
	if s.crew != nil {
		s.vouch(now)
		s.keepIfBusy(now)
	}
	if len(d.runs) == 0 {
		return false
	}
	d.ration.review(d.runs, now)
	signs := append(s.recalls(now), s.wordsOfSlowRuns(now)...)
	owed, gap := now.Sub(d.owedSince), s.stallLimit/signsPerLimit
	// Calls that were waiting when the stream began may be about to stall.
	due := s.signedAt.IsZero() && s.speaks() || owed >= gap && now.Sub(s.signedAt) >= gap
	if due && s.isAtWork(now) {
		signs, s.signedAt = append(signs, s.sign(d.runs[0].pair)), now
	}
	s.post(signs...)
	return true
}

// isAtWork reports whether the worker has been heard within a limit, or may take longer over a run that is in vain. The
// calls that wait for it then do not stall. A standby cannot ask for a stall, so one that hangs must count as absent.
func (s *stream) isAtWork(now time.Time) bool {
	hangs := func(h *handed) bool { return s.desk.held(h, now) >= s.stallLimit }
	if !s.speaks() && slices.ContainsFunc(s.desk.inHand(), hangs) {
		return false
	}
	return now.Sub(s.desk.heardAt) < s.stallLimit || slices.ContainsFunc(s.desk.inHand(), func(h *handed) bool {
		return s.counts(h) && s.isSpared(h, now)
	})
}

// speaks reports whether the stream may pass calls, and begin their limits. That of a standby may not.
func (s *stream) speaks() bool { return !s.shift.wary() }

func (s *stream) sign(o *offered) txn.Op {
	sign := o.from.op(txn.Sign, s.service, s.roundOf(o))
	sign.Accept = true
	return sign
}

// leave is the last that a stream with a desk does.
func (s *stream) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.crew != nil {
		s.post(append(s.leaving(), s.crewOp(txn.Leave, s.crew.name))...)
	} else {
		s.post(append(s.givingBack(), s.leaving()...)...)
	}
}
