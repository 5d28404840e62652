package submit

import (
	"slices"
	"testing"

	ferryv1 "tidewater.example/ferry/api/ferry/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestADealCountsInTheFlowsOfEachLegInAnyOrderR8(t *testing.T) {
	legs := []contract.Leg{{To: txn.AddressOf("bank/desk")}, {To: txn.AddressOf("customs/desk")}}
	for range 2 {
		m, deal := newModel(t), &txn.Op{Kind: txn.Send, Service: "busy"}
		slices.Reverse(legs)
		deal.SetLegs(legs)
		unsaved := func() [2]int {
			return [2]int{entryOf(m.peers, "bank").unsaved, entryOf(m.peers, "customs").unsaved}
		}

		held := m.ticketFor(deal, m.box, 0)
		if _, refusal := m.admit(deal, &held, 1<<20, m.now); refusal != nil || unsaved() != [2]int{1, 1} {
			t.Errorf("a deal with %v counts as %v: %v", legs, unsaved(), refusal)
		}
		if m.release(&held, &Reply{}); unsaved() != [2]int{} {
			t.Errorf("once it is answered, it counts as %v", unsaved())
		}

		m.peerRoom = capacity
		m.spread("s", 10, capacity/2, 20)
		m.spread("s", 30, 3*capacity, 20)
		m.offer("busy", "bank", 3*capacity)
		held = m.ticketFor(deal, m.box, 0)
		if _, refusal := m.admit(deal, &held, 1<<20, m.now); refusal.GetCause() != ferryv1.Cause_CAUSE_BACKPRESSURE {
			t.Errorf("while bank is overloaded, a deal with %v gets %v", legs, refusal)
		}
	}
}
