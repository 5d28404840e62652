package submit

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
)

// A gateway learns of an overload only from blocks, which then come late themselves. If the calls that it has taken
// meanwhile outwaited their clients, withdrawing them would take the CPU that blocks need.
func TestAStarvedLedgersGatewayKeepsNoMoreThanItsClientsWaitFor(t *testing.T) {
	const (
		offered = 5 * capacity
		// A block of a starved ledger takes so many seconds, and a client waits so long.
		blockSeconds, patience = 4, 10 * time.Second
	)
	m := newModel(t)
	m.run(10, capacity/2)
	m.blockRoom = blockSeconds * capacity
	began := m.now
	for m.ledger.limit(m.now) == 0 && m.now.Sub(began) < time.Hour {
		for range blockSeconds - 1 {
			m.offer("busy", "bank", offered)
			m.now = m.now.Add(time.Second)
		}
		m.run(1, offered)
	}
	kept := m.ledger.open - m.ledger.surplus(m.ledger.open, m.now)
	if took := m.now.Sub(began); took > patience || kept > capacity*int(patience/time.Second) {
		t.Errorf("after %v it refused all but %d calls, which take its ledger %d s", took, kept, kept/capacity)
	}
	var wrong error
	if m.mostHeld > capacity*int(patience/time.Second) {
		wrong = fmt.Errorf("it came to hold %d calls, which take its ledger %d s", m.mostHeld, m.mostHeld/capacity)
	}
	openbug.Shows(t, "The first seconds of a surge are saved, and may expire", wrong)
}

func TestALimitDoesNotChokeALedgerWhoseBlocksAreSlowAnywayR8(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room, blocks = 1000, 20
		l := &slotLedger{capacity: room, busy: 3 * time.Second, idling: true}
		box := NewMailbox(new(Usage))
		l.run(t, blocks, blocks, func(tick int, send func(*Mailbox, string, int)) {
			if tick%20 == 0 {
				send(box, "flood", 15)
			}
		})
		if saved := len(l.late["flood"]); saved < room*blocks*8/10 {
			t.Errorf("%d blocks of %d saved %d calls", blocks, room, saved)
		}
	})
}

// On a crowded machine each stage of a block's way is late, though blocks come often and take all that reaches them.
func TestNothingIsRefusedWhileBlocksTakeAllThatReachesThemR8(t *testing.T) {
	for _, late := range []time.Duration{3 * time.Second, 7 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const seconds, rate = 60, 100
			l := &slotLedger{capacity: 20000, blockSteps: 20000, forwarding: late}
			box := NewMailbox(new(Usage))
			l.run(t, 0, seconds, func(tick int, send func(*Mailbox, string, int)) {
				if tick%(1000/rate) == 0 {
					send(box, "steady", 1)
				}
			})
			refused := slices.DeleteFunc(box.Take(), func(r Reply) bool { return r.Failure == nil })
			if saved := len(l.late["steady"]); len(refused) > 0 || saved < rate*(seconds-10) {
				t.Errorf("%v late, it refused %d calls and saved %d", late, len(refused), saved)
			}
		})
	}
}

func TestALimitFromOneBlocksSpeedFollowsTheLedgerDownR8(t *testing.T) {
	m := newModel(t)
	m.run(10, capacity/2)
	m.blockRoom = 2 * capacity
	m.run(1, 50*capacity)
	m.blockRoom = capacity / 4
	m.run(10, 50*capacity)
	if limit := m.ledger.limit(m.now); limit == 0 || limit > capacity {
		t.Errorf("a ledger that saves %d calls a second has a limit of %d", m.blockRoom, limit)
	}
}

// The bank is too slow even to say that it is. The other peer is not modelled, and so never lags.
func TestAnOverloadedLedgerSpendsItsBlocksOnPeersThatAnswerR8(t *testing.T) {
	for _, others := range []int{0, 2 * capacity} {
		m := newModel(t)
		m.run(10, capacity/10)
		m.blockRoom, m.peerRoom = capacity, 0
		saved := map[string]int{}
		for second := range 40 {
			for range 100 {
				m.offer("busy", "bank", 2*capacity/100)
				m.offer("busy", "port", others/100)
			}
			before := len(m.sent)
			m.block()
			for _, call := range m.sent[before:] {
				saved[call.op.Peer.Ledger] += second / 30
			}
		}
		// With no other use for the blocks, it could as well be an outage.
		if want := map[bool]string{true: "port", false: "bank"}[others > 0]; saved[want] != 10*capacity {
			t.Errorf("with %d calls a second for another peer, the last ten blocks saved %v", others, saved)
		}
	}
}

func TestAFloodsRefusalsShareResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, box := newSubmitter(nil, Limits{}), NewMailbox(new(Usage))
		var woken []time.Duration
		began, answered := time.Now(), 0
		go func() {
			for range 1000 {
				s.Add(box, 0, sends("flood", 1, 1))
				time.Sleep(time.Millisecond)
			}
		}()
		for answered < 1000 {
			<-box.Wake
			woken, answered = append(woken, time.Since(began)), answered+len(box.Take())
		}
		if last := len(woken) - 1; woken[0] > 0 || woken[last] > time.Second || last > 10 {
			t.Errorf("the reader was woken %d times, from %v to %v", len(woken), woken[0], woken[last])
		}
		time.Sleep(time.Second)
	})
}

func TestAnAdmittedCallHasItsOwnPayload(t *testing.T) {
	s, entries := newSubmitter(nil, LimitsFor(modelSteps, 1<<20, time.Second, 0)), sends("app", 1, 4)
	lent := entries[0].Op.Body
	copy(lent, "mine")
	s.Add(NewMailbox(new(Usage)), 0, entries)
	copy(lent, "next")
	if held := string(s.queue.holding.ops[0].Body); held != "mine" {
		t.Errorf("the gateway holds %q", held)
	}
}
