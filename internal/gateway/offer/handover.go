package offer

import (
	"context"
	"slices"
	"time"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// The ledger keeps the time of a call that is in a worker's hands (W6). Most are answered long before that matters, so
// it hears of one only after half the stall limit, when the stream ends, or if another copy has had that call.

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
		if d.held(h, now) > 2*s.stallLimit+s.limits.Finality+2*s.limits.Interval && !h.lingers {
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
	signs := append(s.recalls(now), s.handOvers(now, func(h *handed, held time.Duration) bool {
		return h.timed || held >= s.stallLimit/2 && s.speaks() && !s.mayRecall(h)
	})...)
	signs = append(signs, s.overstays(now)...)
	owed, gap := now.Sub(d.owedSince), s.stallLimit/signsPerLimit
	// Calls that were waiting when the stream began may be about to stall.
	due := s.signedAt.IsZero() && s.speaks() || owed >= gap && now.Sub(s.signedAt) >= gap
	if due && (owed < s.stallLimit || s.isFinishing(now) || s.isAtListedCall(now)) {
		signs, s.signedAt = append(signs, s.sign(d.runs[0].pair)), now
	}
	s.post(signs...)
	return true
}

// speaks reports whether the stream may pass calls, and begin their limits. That of a standby may not.
func (s *stream) speaks() bool { return !s.shift.wary() }

func (s *stream) sign(o *offered) txn.Op {
	sign := o.from.op(txn.Sign, s.service, s.roundOf(o))
	sign.Accept = true
	return sign
}

func (s *stream) renewal(o *offered, index uint64) txn.Op {
	op := o.from.op(txn.Renew, s.service, s.roundOf(o))
	op.Index = index
	return op
}

// counts reports whether the run's pair waits for it.
func (s *stream) counts(h *handed) bool {
	return h.pair.current == h && !h.recalled && s.serves(h.pair) && (h.early == nil || h.open[0] <= h.pair.received)
}

// isSpared reports whether a run in hand starts no limit yet. If it is in vain, its first call needs a whole one after
// it. But that call may hang, so it is spared for one limit only.
func (s *stream) isSpared(h *handed, now time.Time) bool {
	return s.inVain(h) && s.desk.held(h, now) < s.stallLimit
}

// news is what there is to tell the ledger of a run in hand.
func (s *stream) news(h *handed) [2]uint64 { return [2]uint64{s.roundOf(h.pair), h.open[0]} }

// handOvers returns a sign for each call in hand for which one is due, unless the ledger knows.
func (s *stream) handOvers(now time.Time, due func(h *handed, held time.Duration) bool) (signs []txn.Op) {
	for _, h := range s.desk.inHand() {
		if held := s.desk.held(h, now); h.told != s.news(h) && s.counts(h) && !s.isSpared(h, now) && due(h, held) {
			signs = append(signs, s.handOver(h, held))
		}
	}
	return signs
}

func (s *stream) handOver(h *handed, held time.Duration) txn.Op {
	sign := s.sign(h.pair)
	sign.Index, sign.Timeout = h.open[0], min(held, limit.Timeout)
	h.told, h.timed = s.news(h), false
	return sign
}

// inherit takes the first run of a round, whose first call may have used up some of its limit without this copy.
func (s *stream) inherit(o *offered, status *ferryv1.PairStatus) (ops []txn.Op) {
	waited := time.Duration(s.notedMs-status.HeldSinceUnixMs) * time.Millisecond
	late := status.Hold == ferryv1.Hold_HOLD_WORKER && waited > time.Duration(patience(s.limits))*s.limits.Interval
	if s.replaces != 0 && !s.replaced && s.crew == nil && s.mended() {
		ops, s.replaced = append(ops, s.crewOp(txn.Leave, s.replaces)), true
	}
	if s.desk != nil {
		if o.current.timed = status.HandedOver; status.HandedOver || status.Renewals > 0 {
			o.inherited = status.Inbound + 1
		}
	} else if late && s.mended() {
		ops = append(ops, s.renewal(o, status.Inbound+1))
	}
	return ops
}

// withdrawal gives back the calls that were handed over to a shift whose bid has failed.
func (s *stream) withdrawal(name uint32) []txn.Op {
	for _, o := range s.pairs {
		if h := o.current; h != nil && txn.NameOf(h.told[0]) == name && s.speaks() && s.mended() {
			return []txn.Op{s.crewOp(txn.Leave, name)}
		}
	}
	return nil
}

// leaving returns the operations by which a stream that ends gives up its calls. One that is in hand may be what
// stopped the worker, so its limit begins now, unless it has begun. The next stream offers a run's first call alone.
func (s *stream) leaving() []txn.Op {
	return s.givingUp(func(h *handed) bool { return !s.desk.isGuess(h) })
}

func (s *stream) givingUp(blamed func(*handed) bool) []txn.Op {
	ops := s.handOvers(time.Now(), func(h *handed, _ time.Duration) bool { return s.speaks() && blamed(h) })
	for i := range ops {
		ops[i].Timeout = 0
	}
	return ops
}

// leave is the last that a stream with a desk does.
func (s *stream) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.crew != nil {
		s.post(append(s.leaving(), s.crewOp(txn.Leave, s.crew.name))...)
		return
	}
	// The ledger cannot see a lone copy go. These limits might end before the next copy has come.
	var ops []txn.Op
	for _, h := range s.desk.inHand() {
		if h.told == s.news(h) && s.counts(h) && s.desk.held(h, time.Now()) >= s.stallLimit/2 && s.mended() {
			ops = append(ops, s.renewal(h.pair, h.open[0]))
		}
	}
	s.post(append(ops, s.leaving()...)...)
}
