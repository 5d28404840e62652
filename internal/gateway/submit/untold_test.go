package submit

import (
	"cmp"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// untoldBlock ends a second at a peer that holds the calls to its service "stuck", and answers the others at once. As
// the broker's, it has a notice only if some calls that are not held are open or have passed.
func (m *model) untoldBlock() {
	block, passed := &ledgerv1.Block{}, 0
	for _, call := range m.sent {
		if call.op.Peer.Service != "stuck" {
			outcome := event.Outcome{Place: event.Place{Peer: "bank", Pair: route.Pair{To: call.op.Peer.Service}}}
			outcome.Timed, outcome.AgeMs = true, 1000
			block.Outcomes, passed = outcome.AppendTo(block.Outcomes), passed+1
		}
	}
	if len(m.sent) > 0 && m.granted > 0 {
		block.Notices = event.AppendGrant(nil, "bank", route.Grant{Calls: m.granted, Bytes: m.granted << 10})
	}
	if len(m.sent) > 0 && passed+len(m.held) >= leastTold {
		q := event.Queue{Open: uint64(len(m.held)), Passed: uint64(passed)}
		block.Notices = (&event.Notice{Kind: event.Backlog, Peer: "bank", Queue: q}).AppendTo(block.Notices)
	}
	for _, call := range m.held {
		m.release(&call.ticket, &Reply{Code: event.Saved})
	}
	m.now, m.sent, m.held, m.settled = m.now.Add(time.Second), m.held, nil, m.settled+passed
	if err := cmp.Or(m.observe(block, reading{passed: len(m.sent)}, m.now), m.countOutcomes(block, m.now)); err != nil {
		m.Fatal(err)
	}
	m.turnLines()
}

func TestCallsThatAPeerHoldsTakeNoRoomFromItsOtherServicesP5(t *testing.T) {
	for _, granted := range []uint64{0, capacity} {
		for _, stuck := range []int{2, 5000} {
			m := newModel(t)
			m.granted, m.callee = granted, "stuck"
			m.offer("busy", "bank", stuck)
			for range 60 {
				m.untoldBlock()
			}
			m.callee, m.timeout = "sound", 10*time.Second
			const calls = 500
			if m.offer("busy", "bank", calls); granted > 0 && len(m.held) < calls {
				t.Errorf("beside %d stuck calls, only %d of a burst left at once", stuck, len(m.held))
			}
			for range 15 {
				m.untoldBlock()
			}
			if m.settled != calls {
				t.Errorf("beside %d stuck calls and with a grant of %d, %d calls settled", stuck, granted, m.settled)
			}
		}
	}
}
