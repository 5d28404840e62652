package submit

import (
	"testing"
	"testing/synctest"
	"time"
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
	kept := m.ledger.open - m.surplus(m.now)
	if took := m.now.Sub(began); took > patience || kept > capacity*int(patience/time.Second) {
		t.Errorf("after %v it refused all but %d calls, which take its ledger %d s", took, kept, kept/capacity)
	}
}

func TestOneSlowBlockLimitsASurgeButNotWhatAPauseLeftR8(t *testing.T) {
	for offered, limited := range map[int]bool{capacity / 2: false, 5 * capacity: true} {
		m := newModel(t)
		m.run(10, capacity/2)
		m.blockRoom, m.utmost = capacity/2, throughput{capacity / 2, 4}
		m.offer("busy", "bank", 9*offered)
		m.now = m.now.Add(9 * time.Second)
		if m.run(1, offered); m.ledger.limit(m.now) > 0 != limited {
			t.Errorf("offered %d a second, it has a limit of %d", offered, m.ledger.limit(m.now))
		}
	}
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
