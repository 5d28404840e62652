package golden_test

import (
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Of four early ballots, one comes too soon, one names another call, one is retracted, and one counts.
func earlyBallots(w *world) {
	s := w.stage("ab", clerk())
	call := s.call("b/worker", "wheat")
	s.do(s.a, call)
	deadlineMs, shift := s.a.View().LookupKey("app", call.Key).DeadlineUnixMs, s.b.View().Baton("worker").Begin(2)
	ballot := func(payload string, round uint64) txn.Op {
		digest := txn.NewOffersDigest()
		digest.Add(1, deadlineMs, false, []byte(payload))
		return txn.Op{
			Kind: txn.EarlyBallot, Service: "worker", Peer: txn.AddressOf("a/app"), Round: shift.Round(round), Index: 1,
			Digest: digest.Sum(), Votes: []txn.Cast{{Index: 1, Answer: txn.Accepts}},
		}
	}
	s.do(s.b, ballot("wheat", 0))
	s.rounds(1)
	retract := txn.Op{Kind: txn.Retract, Service: "worker", Peer: txn.AddressOf("a/app"), Round: shift.Round(0)}
	s.do(s.b, ballot("chaff", 0))
	s.is(routeOf(s.b, s.a).Decided, 0)
	s.do(s.b, ballot("wheat", 0), retract)
	s.is(routeOf(s.b, s.a).Decided, 0)
	s.do(s.b, ballot("wheat", 1))
	s.is(routeOf(s.b, s.a).Decided, 1)
}

// A call is cleared of a renewal, and is taken back from a copy that is unheard while another is at work.
func outlivedCalls(w *world) {
	s := w.stage("ab", clerk())
	s.do(s.a, s.call("b/worker", ""))
	s.rounds(1)
	s.do(s.b, txn.Op{Kind: txn.Join, Service: "worker", Round: 1 << 32})
	handed := sign(1, 0)
	handed.Round = s.b.View().Baton("worker").Crew[0].Round(0)
	if w.rules >= registry.GuardedRules {
		handed.Kind, handed.Accept = txn.Renew, false
	}
	s.do(s.b, handed)
	outsider := sign(0, 0)
	outsider.Round = s.b.View().Baton("worker").Begin(4).Round(0)
	for range 40 {
		s.do(s.b, outsider)
	}
	handed.Kind = txn.Clear
	s.do(s.b, handed)
	held, _ := s.b.View().Held("worker", 1)
	s.is(held[0].HandedOver, false)
	s.is(held[0].Renewals == 0, w.rules < registry.GuardedRules) // Later rules forgive no call of that age.
}

// A held pair's vote comes in a part, and a retraction in the next.
func votesInParts(w *world) {
	s := w.stage("ab", clerk())
	s.do(s.a, s.call("b/worker", "wheat"))
	s.rounds(1)
	retract := txn.Op{Kind: txn.Retract, Service: "worker", Peer: txn.AddressOf("a/app")}
	retract.Round = s.b.View().Baton("worker").Begin(2).Round(0)
	ballot := retract
	ballot.Kind, ballot.Votes = txn.Ballot, []txn.Cast{{Index: 1, Answer: txn.Accepts}}
	s.b.PartOf = 1
	s.step(s.b, s.b.Sign("gateway", ballot), s.b.Sign("gateway", retract))
	s.is(routeOf(s.b, s.a).Decided, 1)
}
