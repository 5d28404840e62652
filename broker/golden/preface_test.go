package golden_test

import (
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// The ledger c commits its leg, and is lost. The deal is overdue, and others fill the first part of b's settlement.
func committedDealInALaterPart(w *world) {
	s := w.stage("abc", clerk()).acquainted()
	s.do(s.a, s.deal("", time.Minute, "b/app", "c/app"))
	s.rounds(2)
	var committed []registry.Key
	for m := range s.all[2].View().Unacked("b", nil) {
		word, _ := route.DecodeDealWord(m.Body, route.ReadsDealTerms)
		if m.Kind == route.Word && word.Stance&route.SaysSure != 0 {
			committed = append(committed, word.ID)
		}
	}
	peer := *s.b.View().Registry().Peer("c")
	peer.Suspended = true
	s.change(s.b, registry.Change{SetPeer: &peer})
	heard, _, _ := s.b.View().Receiver("c")
	for _, deals := range [][]registry.Key{make([]registry.Key, 3900), committed} {
		part := registry.Settlement{Peer: "c", Heard: heard.Cursor.Link, Committed: deals}
		part.Sign(brokertest.Network, "b", brokertest.Key("the admin of c"))
		s.change(s.b, registry.Change{Settle: &part})
		s.jump(2 * time.Minute)
		s.rounds(3, s.a, s.b)
	}
	s.is(s.ran(s.b, "Commit"), 1)
}

// The first of two settlements has its leg as executed.
func allLegsAreGone(w *world) {
	s := w.stage("abc", clerk()).acquainted()
	s.do(s.a, s.deal("", time.Minute, "b/app", "c/app"))
	for _, leg := range s.all[1:] {
		leg.Receive(s.a)
	}
	for _, leg := range s.all[1:] {
		s.a.Receive(leg)
	}
	for i, reason := range []contract.Reason{contract.Executed, contract.Cancelled} {
		peer := *s.a.View().Registry().Peer(s.all[i+1].Name)
		peer.Suspended = true
		s.change(s.a, registry.Change{SetPeer: &peer})
		heard, _, _ := s.a.View().Receiver(peer.Name)
		signed := registry.Settlement{Peer: peer.Name, Heard: heard.Cursor.Link, Calls: []registry.Agreed{
			{From: "app", To: "app", First: 1, Count: 1, Reason: reason},
		}}
		signed.Sign(brokertest.Network, "a", brokertest.Key("the admin of "+peer.Name))
		s.change(s.a, registry.Change{Settle: &signed})
	}
	s.rounds(2, s.a)
	s.is(reasons(s.a), []contract.Reason{contract.Executed})
}
