package offer

import (
	"context"
	"slices"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// The ledger keeps the time of a call that is in a worker's hands (W6). Most are answered long before that matters, so
// it hears of one only after half the stall limit, or when the stream ends.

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
		for busy := true; busy; {
			if err := s.endIfSilent(ctx, time.Now()); err != nil {
				return err
			}
			busy = s.look(time.Now())
			s.tellIfSwamped(w, time.Now())
			busy = busy && wake.Sleep(ctx, watchEvery)
		}
	}
}

func (s *stream) look(now time.Time) (busy bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.desk
	for _, h := range slices.Clone(d.inHand()) {
		// Its calls have ended in some other way, and the worker will not answer.
		if d.held(h, now) > 2*s.stallLimit+s.limits.Finality+2*s.limits.Interval {
			d.remove(h, now)
			s.review(h.pair)
			wake.Raise(s.wake)
		}
	}
	if len(d.runs) == 0 {
		return false
	}
	d.ration.review(d.runs, now)
	if s.crew.hasOthers() {
		s.benchIfHung(now)
	}
	signs := s.handOvers(s.stallLimit/2, now)
	owed, gap := now.Sub(d.owedSince), s.stallLimit/signsPerLimit
	// Calls that were waiting when the stream began may be about to stall.
	due := s.signedAt.IsZero() || owed >= gap && now.Sub(s.signedAt) >= gap
	if due && owed < s.stallLimit && s.speaks() {
		signs, s.signedAt = append(signs, s.sign(d.runs[0].pair)), now
	}
	s.post(signs...)
	return true
}

// speaks reports whether the stream makes operations of its own. That of a standby does not.
func (s *stream) speaks() bool { return !s.shift.wary() }

func (s *stream) sign(o *offered) txn.Op {
	sign := o.from.op(txn.Sign, s.service, s.roundOf(o))
	sign.Accept = true
	return sign
}

// handOvers returns a sign for each call that has been in hand for so long, unless the ledger knows.
func (s *stream) handOvers(least time.Duration, now time.Time) (signs []txn.Op) {
	for _, h := range s.desk.inHand() {
		held, news := s.desk.held(h, now), [2]uint64{s.roundOf(h.pair), h.open[0]}
		if held >= least && h.told != news && h.pair.current == h && s.serves(h.pair) && s.speaks() {
			sign := s.sign(h.pair)
			sign.Index, sign.Timeout = h.open[0], min(held, limit.Timeout)
			signs, h.told = append(signs, sign), news
		}
	}
	return signs
}

// leaving returns the operations by which a stream gives up its calls. One that is in hand may be what stopped the
// worker, so its limit begins now, unless it has begun.
func (s *stream) leaving() []txn.Op {
	ops := s.handOvers(0, time.Now())
	for i := range ops {
		ops[i].Timeout = 0
	}
	return ops
}

// leave is the last that a stream with a desk does.
func (s *stream) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	ops := s.leaving()
	if s.crew != nil {
		ops = append(ops, s.crewOp(txn.Leave, s.crew.name))
	}
	s.post(ops...)
}
