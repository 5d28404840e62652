package golden_test

import (
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/document"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// A call waits for its document. That is then erased, and refused when it comes again.
func documents(w *world) {
	s := w.stage("ab", clerk())
	s.a.Attaches, s.b.Attaches = true, true
	s.do(s.a, s.call("b/echo", "hello"))
	s.rounds(4)
	bill := brokertest.Document("a bill of lading")
	send := func() {
		call := s.call("b/echo", "bill")
		call.Attachments = document.ListsOf(document.Refs{bill})
		s.do(s.a, call)
		s.rounds(3)
	}
	erase := txn.Op{Kind: txn.Document, Action: txn.Erase, Service: broker.Echo, Body: bill.ID[:]}
	send()
	if w.rules < registry.GuardedRules { // Later rules let a service erase what its peer has only named.
		s.do(s.b, erase)
	}
	s.is(routeOf(s.b, s.a).Decided, 1)
	s.do(s.b, s.b.Arrivals()...)
	s.rounds(3)
	s.is(routeOf(s.b, s.a).Decided, 2)
	s.do(s.b, erase)
	send()
	s.is(routeOf(s.b, s.a).Decided, 3)
}
