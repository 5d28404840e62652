package submit

import (
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// scoutFor saves for some seconds what goes to bank, whose flow stays full. Only the calls of "quiet" end, a second
// later and for this reason. It counts each service's.
func (m *model) scoutFor(seconds int, reason contract.Reason) map[string]uint64 {
	saved, ended := map[string]uint64{}, []byte(nil)
	for range seconds {
		m.pass(time.Second)
		if err := m.countOutcomes(&ledgerv1.Block{Outcomes: ended}, m.now); err != nil {
			m.Fatal(err)
		}
		m.peers["bank"].open = 1 << 20 // The peer states it again.
		m.turnLines()
		ended = nil
		for _, call := range m.held {
			from := call.op.Service
			saved[from]++
			if m.release(&call.ticket, &Reply{Code: event.Saved, Index: saved[from]}); from == "quiet" {
				at := event.Place{Peer: "bank", Pair: route.Pair{From: from, To: "desk"}, Index: saved[from]}
				ended = (&event.Outcome{Place: at, Reason: reason}).AppendTo(ended)
			}
		}
		m.held = nil
	}
	return saved
}

func TestAPairThatMeetsNoQueuePassesAFlowWithNoRoomP5(t *testing.T) {
	for reason, want := range map[contract.Reason][2]uint64{contract.Executed: {500, 500}, contract.Expired: {10, 25}} {
		m := withFull(t, 50*time.Second, "bank")
		for range 500 {
			m.send("hung", 0, "bank")
		}
		before := m.scoutFor(10, reason)["hung"]
		for range 500 {
			m.send("quiet", 0, "bank")
		}
		saved := m.scoutFor(20, reason)
		if saved["quiet"] < want[0] || saved["quiet"] > want[1] || before > 5 || saved["hung"] > 0 {
			t.Errorf("if the quiet pair's calls end as %v, %d calls go and then %v", reason, before, saved)
		}
	}
}

func TestACallWithDocumentsIsRefusedBeforeItsVouchingIsStaleA2(t *testing.T) {
	m := withFull(t, 59*time.Second, "bank")
	for range 100 {
		m.send("busy", 0, "bank")
	}
	m.take(&txn.Op{
		Kind: txn.Send, Service: "busy", Peer: txn.AddressOf("bank/desk"), Timeout: m.timeout,
		Attachments: document.Lists{{{}}},
	})
	if m.pass(limit.Vouching * 2 / 3); m.refused["busy"] != 1 {
		t.Errorf("%d calls were refused, and only one has a document", m.refused["busy"])
	}
}
