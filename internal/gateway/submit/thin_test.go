package submit

import (
	"cmp"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// thinBlock ends a second in which the few calls that are open end, and those held are saved.
func (m *model) thinBlock(notices ...byte) {
	block := &ledgerv1.Block{Notices: notices}
	for _, call := range m.sent {
		outcome := event.Outcome{Place: event.Place{Peer: "bank", Pair: route.Pair{To: call.op.Peer.Service}}}
		block.Outcomes = outcome.AppendTo(block.Outcomes)
	}
	for _, call := range m.held {
		m.release(&call.ticket, &Reply{Code: event.Saved})
	}
	m.now, m.sent, m.held = m.now.Add(time.Second), m.held, nil
	if err := cmp.Or(m.observe(block, reading{passed: len(m.sent)}, m.now), m.countOutcomes(block, m.now)); err != nil {
		m.Fatal(err)
	}
	m.turnLines()
}

func TestALimitEndsWithAQueueWhoseLastCallsGetNoNoticeR8(t *testing.T) {
	for _, callee := range []string{"any", "slow"} {
		m := newModel(t)
		m.callee, m.peerRoom = callee, 3
		if m.run(30, 6); len(m.refused) == 0 {
			t.Fatalf("%s has no limit", callee)
		}
		for len(m.sent) > 3 {
			m.block()
		}
		m.reset()
		for range 6 {
			m.offer("busy", "bank", 3)
			m.thinBlock()
		}
		if len(m.refused) > 0 {
			t.Errorf("%s has no queue, and %v of a few calls were refused", callee, m.refused)
		}
		m.reset()
		if m.offer("busy", "bank", 100); len(m.refused) > 0 {
			t.Errorf("%s has no queue, and %v of a burst were refused", callee, m.refused)
		}
	}
}

// A receipt that says Pending makes no outcome, so its block gives a notice however few calls there are.
func TestALimitEndsWithAQueueWhoseLastCallsAreDeferred(t *testing.T) {
	m := newModel(t)
	m.callee, m.peerRoom = "slow", 3
	if m.run(30, 6); len(m.refused) == 0 {
		t.Fatal("the callee has no limit")
	}
	for len(m.sent) > 3 {
		m.block()
	}
	m.reset()
	for range 6 {
		m.offer("busy", "bank", 3)
		deferred := event.Notice{Kind: event.Backlog, Peer: "bank", Queue: event.Queue{Passed: uint64(len(m.sent))}}
		m.sent, deferred.Queue.Open = nil, uint64(len(m.held))
		m.thinBlock(deferred.AppendTo(nil)...)
	}
	if len(m.refused) > 0 {
		t.Errorf("the callee has no queue, and %v of a few calls were refused", m.refused)
	}
}
