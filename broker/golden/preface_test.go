package golden_test

import (
	"time"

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
		if word, _ := route.DecodeDealWord(m.Body); m.Kind == route.Word && word.Stance&route.SaysSure != 0 {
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
	s.mends(s.ran(s.b, "Commit"), 0, 1)
}
