package golden_test

import (
	"fmt"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Both ends have room for one document. So a call waits for room and then fails, and a result's document waits in line
// until a period ends, which a leap of the clock does not bring about.
func documentsInLine(w *world) {
	var kept []contract.Attachment
	s := w.stage("ab", contract.Contract{
		ReadsAttachments: true,
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if len(call.Attachments) > 0 {
				kept = append(kept, call.Attachments...)
				return nil, nil
			}
			return nil, ctx.Attach(kept...)
		},
	})
	s.a.Attaches, s.b.Attaches = true, true
	s.do(s.a, s.call("b/echo", "hello"))
	s.rounds(4)
	quota := func(l *brokertest.Ledger, bytes uint64) {
		s.change(l, registry.Change{SetDocumentQuota: &registry.DocumentQuota{Peer: registry.AllPeers, Bytes: bytes}})
	}
	quota(s.a, 4)
	quota(s.b, 8)
	for _, name := range []string{"bill", "scan", "note"} {
		call := s.call("b/app", name)
		call.Attachments = document.ListsOf(document.Refs{brokertest.Document(name)})
		s.do(s.a, call)
	}
	s.rounds(2)
	s.is(len(s.b.Arrivals()), 2)
	s.do(s.b, s.b.Arrivals()...)
	other := s.call("b/app", "give")
	other.Service = "other"
	s.do(s.a, other)
	s.rounds(3)
	s.is(len(s.a.Arrivals()), 1)
	s.do(s.a, s.a.Arrivals()...)

	s.change(s.a, registry.Change{SetDocumentPeriod: &registry.DocumentPeriod{Service: "other", KeepMs: 60_000}})
	for erased, doubt := range []broker.Doubt{{Leapt: time.Hour}, {}} {
		s.pass(time.Hour)
		s.a.Env.Doubt = doubt
		s.do(s.a, txn.Op{Kind: txn.Document, Action: txn.Expire, Service: "other"})
		s.is(s.a.Documents(new(ledgerv1.DocumentsRequest)).LastErasure, erased)
		s.is(len(s.a.Arrivals()), erased)
	}
	// Nor is an upload swept within a day of that leap.
	unused := brokertest.Document("unused")
	for _, erasures := range []uint64{1, 2} {
		s.do(s.a, txn.Op{Kind: txn.Document, Action: txn.Sweep, Service: "other", Body: unused.ID[:]})
		s.is(s.a.Documents(new(ledgerv1.DocumentsRequest)).LastErasure, erasures)
		s.pass(24 * time.Hour)
	}
}

// A settlement's outcome names a document, which nobody then waits for.
func settledDocument(w *world) {
	s := w.stage("ab", clerk())
	s.do(s.a, s.call("b/app", "open"))
	peer := *s.a.View().Registry().Peer("b")
	peer.Suspended = true
	settlement := registry.Settlement{Peer: "b", Calls: []registry.Agreed{{
		From: "app", To: "app", First: 1, Count: 1,
		Attachments: registry.AttachmentsOf(document.Refs{brokertest.Document("a permit")}),
	}}}
	receiver, _, _ := s.a.View().Receiver("b")
	settlement.Heard = receiver.Cursor.Link
	settlement.Sign(receiver.Network, "a", brokertest.Key("the admin of b"))
	s.change(s.a, registry.Change{SetPeer: &peer}, registry.Change{Settle: &settlement})
	s.is(s.a.Outcomes()[0].ResultAttachments, settlement.Calls[0].Attachments.Refs())
	s.is(len(s.a.Arrivals()), 0)
}

// A leap of the clock fires no timer and forgets no key. A restart's unseen time fires the timer alone.
func leaps(w *world) {
	s := w.stage("ab", clerk())
	s.a.Env.Interval = 100 * time.Millisecond
	invocation := s.op(txn.Invoke, "later")
	for runs, doubt := range []broker.Doubt{{Leapt: 2 * time.Hour}, {Unseen: 2 * time.Hour}} {
		invocation.Key = broker.DatedKeyPrefix + fmt.Sprint(s.a.Env.Time.Unix(), ".k")
		s.do(s.a, invocation)
		s.pass(2 * time.Hour)
		s.a.Env.Doubt = doubt
		s.do(s.a, invocation)
		s.is(s.ran(s.a, "Timer"), 2*runs)
	}
}

// A document is held and charged though its call has ended, and an open call of its sender's keeps another.
func strayDocument(w *world) {
	s := w.stage("ab", clerk()).acquainted()
	s.a.Attaches, s.b.Attaches = true, true
	late, bill := brokertest.Document("late"), brokertest.Document("bill")
	s.do(s.b, txn.Op{
		Kind: txn.Document, Action: txn.Strayed, Service: broker.Echo, Index: late.Size, Body: append(late.ID[:], 'a'),
	})
	s.is(s.b.Documents(&ledgerv1.DocumentsRequest{Service: broker.Echo, Id: late.ID[:]}).Held, true)
	for range 2 {
		call := s.call("b/echo", "")
		call.Attachments = document.ListsOf(document.Refs{bill})
		s.do(s.a, call)
	}
	s.rounds(2)
	s.do(s.b, s.b.Arrivals()[0])
	s.do(s.b, txn.Op{Kind: txn.Document, Action: txn.Erase, Service: broker.Echo, Body: bill.ID[:]})
	s.is(last(s.b).Results[0].Code.Refusal(), true)
}
