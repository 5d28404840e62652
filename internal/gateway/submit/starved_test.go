package submit

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/internal/testkit/openbug"
)

// A starved network's fall begins here. A gateway learns of an overload only from late blocks, which then come late
// themselves. The calls that it has taken meanwhile outwait their clients, and resending and withdrawing them takes
// the CPU that blocks need.
func TestAStarvedLedgersGatewayTakesNoMoreThanItsClientsWaitFor(t *testing.T) {
	const (
		offered = 5 * capacity
		// A block of a starved ledger takes so many seconds, and a client waits so long.
		blockSeconds, patience = 4, 10 * time.Second
	)
	m := newModel(t)
	m.run(10, capacity/2)
	m.blockRoom = blockSeconds * capacity
	began := m.now
	for len(m.refused) == 0 && m.now.Sub(began) < time.Hour {
		for range blockSeconds - 1 {
			m.offer("busy", "bank", offered)
			m.now = m.now.Add(time.Second)
		}
		m.run(1, offered)
	}
	var wrong error
	if m.mostHeld > capacity*int(patience/time.Second) {
		wrong = fmt.Errorf("in the %v before it refused a call it came to hold %d, which take its ledger %d s",
			m.now.Sub(began), m.mostHeld, m.mostHeld/capacity)
	}
	openbug.Shows(t,
		"Offered several times what its machines' CPU carries, a network can fall to a small part of its rate", wrong)
}
