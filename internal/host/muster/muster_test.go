package muster

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	musterv1 "tidewater.example/ferry/api/ferry/muster/v1"
	"tidewater.example/ferry/broker"
)

// A parade is one node's roll, with a relay of each rank and the one peer "b".
type parade struct {
	Roll
	t      *testing.T
	relays []*fakeRelay

	// lock guards the rest, and the relays.
	lock sync.Mutex
	owed broker.Owed
}

type fakeRelay struct {
	*Attendant
	// delay is how long it takes to answer.
	delay            time.Duration
	last             *musterv1.AttendResponse
	summonses, check int
	overdue          []string
}

func newParade(t *testing.T, relays int) *parade {
	p := &parade{t: t}
	p.Open(Ledger{Peers: func() []string { return nil }, Owed: func(peers []string) (owed []broker.Owed) {
		p.do(func() { owed = slices.Repeat([]broker.Owed{p.owed}, len(peers)) })
		return owed
	}})
	t.Cleanup(p.Close)
	for range relays {
		p.join()
	}
	p.pass(gathering)
	return p
}

func (p *parade) do(body func()) {
	p.lock.Lock()
	defer p.lock.Unlock()
	body()
}

func (p *parade) join() {
	rank := uint32(len(p.relays))
	r := &fakeRelay{Attendant: p.Join(rank)}
	p.relays = append(p.relays, r)
	go func() {
		for {
			select {
			case <-p.t.Context().Done():
				return
			case <-r.Ready:
			}
			if summons := r.Next(); summons != nil {
				p.do(func() {
					r.last, r.summonses, r.check = summons, r.summonses+1, r.check+len(summons.GetOverdue())
					r.overdue = append(r.overdue, summons.GetOverdue()...)
					time.AfterFunc(r.delay, func() { r.Answer(rank) })
				})
			}
		}
	}()
}

func (p *parade) call() {
	for _, duty := range Duties {
		p.Call(duty, "b", 1)
	}
}

func (p *parade) pass(span time.Duration) {
	time.Sleep(span)
	synctest.Wait()
}

func (p *parade) slow(delay time.Duration, relays ...int) {
	for _, at := range relays {
		p.do(func() { p.relays[at].delay = delay })
	}
}

func (p *parade) seal(owed broker.Owed) {
	p.do(func() { p.owed = owed })
	p.Sealed([]string{"b"})
}

func (p *parade) those(holds func(*fakeRelay) bool) (ranks []int) {
	p.lock.Lock()
	defer p.lock.Unlock()
	for rank, r := range p.relays {
		if holds(r) {
			ranks = append(ranks, rank)
		}
	}
	return ranks
}

func (p *parade) want(what string, holds func(*fakeRelay) bool, ranks ...int) {
	p.t.Helper()
	if got := p.those(holds); !slices.Equal(got, ranks) {
		p.t.Fatalf("%s: relays %v, want %v", what, got, ranks)
	}
}

func onDuty(r *fakeRelay) bool      { return r.last.GetDuty() != musterv1.Duty_DUTY_UNSPECIFIED }
func carries(r *fakeRelay) bool     { return r.last.GetDuty() == musterv1.Duty_DUTY_CARRY }
func shortHanded(r *fakeRelay) bool { return r.last.GetShortHanded() }
func checked(r *fakeRelay) bool     { return r.check > 0 }

func TestR16ReservesReplaceSilentRelaysUntilTheyAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParade(t, 8)
		p.want("on duty", onDuty, 0, 1)
		p.slow(time.Minute, 0, 1, 2, 3, 4, 6)
		p.call()
		p.pass(2 * leastPatience)
		p.want("on duty", onDuty, 5, 7)
		p.want("carrying", carries, 5)
		p.want("told of the shortage", shortHanded, 5, 7)
		p.slow(0, 0, 1, 2, 3, 4, 6)
		p.pass(2 * time.Minute)
		p.want("on duty", onDuty, 0, 1)
		p.want("told of the shortage", shortHanded)

		p.relays[0].Leave()
		p.pass(0)
		p.want("on duty", func(r *fakeRelay) bool { return r != p.relays[0] && onDuty(r) }, 1, 2)
	})
}

func TestR16RelaysThatSlowDownAreNotReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParade(t, 4)
		p.do(func() { p.relays[2].summonses = 0 })
		for delay := leastPatience / 2; delay < 2*time.Second; delay *= 2 {
			p.slow(delay, 0, 1)
			p.call()
			p.pass(2 * time.Second)
		}
		p.want("never woken", func(r *fakeRelay) bool { return r.summonses == 0 }, 2)
	})
}

func TestR16AVisitorFindsAQuietLedgersRelaysHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParade(t, 3)
		p.slow(time.Hour, 0, 1, 2)
		p.join()
		p.pass(2 * leastPatience)
		p.want("on duty", onDuty, 3)
	})
}

func TestR16CallsThatAreAnsweredSummonNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParade(t, 8)
		for receipts := range uint64(100) {
			p.seal(broker.Owed{Calls: 5, Receipts: receipts, Ack: true, Acked: receipts})
			p.pass(time.Second)
		}
		p.do(func() { p.owed = broker.Owed{Receipts: 105} })
		p.pass(time.Hour)
		p.want("summoned", checked)
		if !p.debts.ringsAt.IsZero() {
			t.Error("a timer runs with nothing owed")
		}
	})
}

// They claim the first ranks, answer every roll call, and carry nothing.
func TestR16ManyFaultyRelaysKeepNoOtherFromBeingSummoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParade(t, 101)
		p.seal(broker.Owed{Calls: 1, Ack: true})
		p.pass(answerSlack)
		p.want("summoned first", checked, 0, 1)
		p.pass(5 * waveEvery)
		p.join()
		if p.pass(0); len(p.those(checked)) != 102 {
			t.Errorf("only these were summoned: %v", p.those(checked))
		}
		p.pass(time.Minute)
		p.want("not summoned again", func(r *fakeRelay) bool { return r.check < 2 })
	})
}

func TestR16ALedgerWhosePeersAreAllLateSummonsFewRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParade(t, 12)
		p.seal(broker.Owed{Calls: 1})
		for peer := range 300 {
			p.Sealed([]string{fmt.Sprint(peer)})
		}
		p.pass(answerSlack + waveEvery)
		p.want("summoned", checked, 0, 1, 2)
		p.pass(refillTime - waveEvery)
		checks := 0
		p.want("never summoned", func(r *fakeRelay) bool { checks += r.check; return r.check == 0 })
		if checks > 2*leastRation {
			t.Errorf("it asked for %d checks", checks)
		}
	})
}

func TestR13ASegmentThatNeedsNoAckIsCheckedEverMoreRarely(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParade(t, 1)
		p.seal(broker.Owed{Ack: true})
		p.pass(firstAckRest - 1)
		p.want("summoned", checked)
		p.pass(time.Hour)
		p.want("summoned five times in an hour", func(r *fakeRelay) bool { return r.check == 5 }, 0)
	})
}

func TestR16ASlowLedgerSummonsNobodyWithinTwoOfItsBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParade(t, 8)
		p.SetInterval(time.Minute)
		p.seal(broker.Owed{Calls: 1})
		p.pass(2 * time.Minute)
		p.want("summoned early", checked)
		p.pass(answerSlack)
		p.want("summoned", checked, 0, 1)
	})
}

func TestTheRollIsCalledWhileTheLedgerIsBeingRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, read := newParade(t, 2), false
		p.debts.Owed = func([]string) []broker.Owed {
			if read = p.mu.TryLock(); read {
				p.mu.Unlock()
			}
			return nil
		}
		if p.Sealed([]string{"b"}); !read {
			t.Error("a slow disk would hold up the roll call, and with it the next block")
		}
	})
}
