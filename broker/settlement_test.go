package broker_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func (f *fixture) suspendPeer(l *brokertest.Ledger, peer string) {
	f.Helper()
	entry := *l.View().Registry().Peer(peer)
	entry.Suspended = true
	f.admin(l, registry.Change{SetPeer: &entry})
}

func signedFor(l *brokertest.Ledger, s registry.Settlement) registry.Change {
	receiver, _, _ := l.View().Receiver(s.Peer)
	s.Heard = receiver.Cursor.Link
	s.Sign(receiver.Network, l.Name, brokertest.Key("the admin of the gone ledger"))
	return registry.Change{Settle: &s}
}

func withB(l *brokertest.Ledger, calls ...registry.Agreed) registry.Change {
	return signedFor(l, registry.Settlement{Peer: "b", Calls: calls})
}

func (f *fixture) settle(l *brokertest.Ledger, gone string, calls ...registry.Agreed) {
	f.Helper()
	f.suspendPeer(l, gone)
	f.admin(l, signedFor(l, registry.Settlement{Peer: gone, Calls: calls}))
}

func agreed(first, count uint64, reason contract.Reason) registry.Agreed {
	return registry.Agreed{From: "app", To: "app", First: first, Count: count, Reason: reason}
}

func (f *fixture) rejects(l *brokertest.Ledger, change registry.Change, why string) {
	f.Helper()
	if result := l.Admin(change); result.Code != event.Rejected || !strings.Contains(result.Detail, why) {
		f.Fatalf("got %v, want a refusal with %q", result, why)
	}
}

func TestR29ASettlementEndsEachOpenCallOnceAndClosesTheRoutes(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, "heard")...)
	f.roundTrip()
	f.a.Do(f.calls(0, "unheard", "refuse")...)
	f.b.Receive(f.a)
	f.a.Do(f.calls(0, "undelivered", "undelivered")...)
	late := f.b.Pending(f.a)

	var unheard []string
	for m := range f.b.View().Unacked("a", []route.Pair{{From: "app", To: "app"}}) {
		if m.Kind == route.Receipt && m.Index > 1 {
			unheard = append(unheard, fmt.Sprint(m.Index, " ", m.Reason, " ", string(m.Body)))
		}
	}
	f.equal(unheard, []string{"2 executed unheard", "3 refused no"})

	calls := []registry.Agreed{
		agreed(2, 1, contract.Executed), agreed(3, 1, contract.Refused), agreed(4, 2, contract.Cancelled),
	}
	f.settle(f.a, "b", calls...)
	f.admin(f.a, withB(f.a, agreed(1, 5, contract.Executed))) // A second one changes no outcome.
	f.runs(f.a, "lock1 pay1 lock2 lock3 lock4 lock5 pay2 refund3 refund4 refund5")
	var marked []bool
	for _, outcome := range f.a.Outcomes() {
		marked = append(marked, outcome.Agreed)
	}
	f.equal(marked, []bool{false, true, true, true, true})

	f.unchanged(f.a, late[0], broker.ErrFrozen)
	f.rejects(f.a, registry.Change{Thaw: &registry.Thaw{Peer: "b"}}, "gone for good")
	f.codes(f.a.Do(f.calls(0, "new")...), event.PeerClosed)
	status := f.a.View().Routes()[0]
	f.equal([]any{status.Gone, status.Frozen, status.Head - status.Acked, status.Saved - status.Settled},
		[]any{true, "", uint64(0), uint64(0)})
	f.equal(f.a.View().Due(), false)
}

func TestR29OneSideAloneSettlesNothing(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.a.Do(f.calls(0, "one", "two")...)
	whole := registry.Settlement{Peer: "b", Calls: []registry.Agreed{agreed(1, 2, contract.Cancelled)}}
	f.rejects(f.a, signedFor(f.a, whole), "must be suspended")
	f.suspendPeer(f.a, "b")

	altered := signedFor(f.a, whole)
	altered.Settle.Calls = []registry.Agreed{agreed(1, 2, contract.Executed)}
	f.rejects(f.a, altered, "not as it was signed")
	f.rejects(f.c, signedFor(f.a, whole), "another ledger")
	own := signedFor(f.a, whole)
	own.Settle.Signer = f.a.View().Registry().Admin
	f.rejects(f.a, own, "must be signed by b")
	for _, calls := range [][]registry.Agreed{{agreed(2, 1, 0)}, {agreed(1, 1, 0), agreed(2, 2, 0)}} {
		f.rejects(f.a, withB(f.a, calls...), "are not next")
	}
	f.rejects(f.a, withB(f.a, agreed(1, 1, contract.Pending)), "an outcome")

	// The peer turns out to be there, and its own verdicts stand.
	stale := signedFor(f.a, whole)
	f.roundTrip()
	f.rejects(f.a, stale, "has been heard from")
	f.runs(f.a, "lock1 lock2 pay1 pay2")
	f.equal(f.a.View().Gone("b"), false)
}

// The windows are full both ways: calls wait in outboxes and on the waitlist, and the peer's wait for an ack.
func TestR29ASettlementLeavesNothingWaiting(t *testing.T) {
	terms := brokertest.Terms()
	terms.PairCalls, terms.PairBytes, terms.PayloadBytes, terms.IntakeMessages = 8, 4096, 1024, 1
	f := newFixture(t, terms)
	incoming := slices.Repeat([]string{"large+back"}, 7)
	for lane := range uint8(3) {
		for _, op := range f.calls(lane, incoming...) {
			op.Peer.Ledger = "a"
			f.b.Do(op)
			f.a.Receive(f.b)
		}
	}
	status := f.a.View().Routes()[0]
	if status.Undecided == 0 || status.Unsealed == 0 || status.Saved <= terms.PairCalls {
		t.Fatalf("nothing waits: %v", status)
	}
	f.suspendPeer(f.a, "b")
	open := f.pair(f.a, 0).Outbound
	f.admin(f.a, withB(f.a, agreed(1, 2, contract.Expired)))
	f.admin(f.a, withB(f.a, agreed(3, open-2, contract.Cancelled)))
	for range 5 {
		f.a.Step()
	}
	status = f.a.View().Routes()[0]
	f.equal([]any{status.Undecided, status.Unsealed, status.Settled, f.a.View().Due()},
		[]any{uint64(0), uint64(0), open, false})
	for key := range maps.Keys(f.a.State) {
		f.equal([]any{key, strings.ContainsAny(key[:1], "7bgijosw")}, []any{key, false})
	}
}

func TestR29APendingCallEndsByAgreement(t *testing.T) {
	f := &dealing{fixture: &fixture{T: t}}
	waits := contract.Contract{Execute: func(ctx contract.Context, _ contract.Call) ([]byte, error) {
		return nil, ctx.Defer()
	}}
	f.all = brokertest.New(t, brokertest.Terms(),
		brokertest.Spec{Name: "s", Services: map[string]contract.Contract{"app": f.dealer()}},
		brokertest.Spec{Name: "a", Services: map[string]contract.Contract{"app": waits}})
	f.source = f.all[0]
	for range 2 { // The first only greets.
		f.source.Do(txn.Op{Kind: txn.Send, Service: "app", Key: "long", Peer: appOf("a"), Long: true})
		f.rounds(4, f.all...)
	}
	f.equal(f.source.View().Routes()[0].Pending, uint64(1))
	f.settle(f.source, "a", agreed(1, 1, contract.Executed))
	f.ended(contract.Executed, "")
	f.equal(f.source.Outcomes()[0].Agreed, true)
	f.tidy(f.source)
}

// One ledger of a deal goes after each round in turn, with the last of its words unheard.
func TestR29ADealIsSettledWholeAndAsTheGoneLedgerHadIt(t *testing.T) {
	committedAtAll := map[bool]int{}
	for legs := 2; legs <= 3; legs++ {
		for victim := range legs + 1 {
			for rounds := range 8 {
				t.Run(fmt.Sprint(legs, " legs, ledger ", victim, ", round ", rounds), func(t *testing.T) {
					committedAtAll[settleDeal(t, legs, victim, rounds)]++
				})
			}
		}
	}
	if committedAtAll[true] == 0 || committedAtAll[false] == 0 {
		t.Errorf("the deals all ended alike: %v", committedAtAll)
	}
}

// byGuess is the settlement that rolls back all that a ledger has of the deal.
func (f *dealing) byGuess(l, gone *brokertest.Ledger) registry.Settlement {
	s := registry.Settlement{Peer: gone.Name}
	if l == f.source {
		s.Calls = []registry.Agreed{agreed(1, 1, contract.Cancelled)}
	}
	return s
}

// byCopy is the one that has the gone ledger's last words.
func (f *dealing) byCopy(l, gone *brokertest.Ledger) registry.Settlement {
	s := f.byGuess(l, gone)
	for m := range gone.View().Unacked(l.Name, []route.Pair{{From: "app", To: "app"}}) {
		word, _ := route.DecodeDealWord(m.Body, route.ReadsDealTerms)
		if m.Kind == route.Word && word.Stance&route.SaysSure != 0 {
			s.Committed = append(s.Committed, word.ID)
		} else if m.Kind == route.Ending {
			s.Calls[0].Reason, s.Calls[0].Attested = m.Reason, true
		}
	}
	return s
}

// endAt returns "done" or "undone", or nothing if no handler has ended the deal at a ledger.
func endAt(l *brokertest.Ledger) string {
	runs, _ := l.View().QueryContract("app", nil)
	switch ran := string(runs); {
	case strings.Contains(ran, "commit"), strings.Contains(ran, "pay"):
		return "done"
	case strings.Contains(ran, "abort"), strings.Contains(ran, "refund"):
		return "undone"
	}
	return ""
}

func settleDeal(t *testing.T, legs, victim, rounds int) (committed bool) {
	f := newDealing(t, brokertest.Terms(), legs)
	f.codes(f.source.Do(f.deal(slices.Repeat([]string{"ok"}, legs)...)), event.Saved)
	f.rounds(rounds, f.all...)
	gone := f.all[victim]
	survivors := f.without(gone)
	for _, l := range survivors {
		f.suspendPeer(l, gone.Name)
		f.admin(l, signedFor(l, f.byCopy(l, gone)))
	}
	for range 6 {
		f.rounds(3, survivors...)
		f.wait(time.Minute)
	}
	f.tidy(survivors...)
	var ends []string
	for _, l := range f.all {
		if end := endAt(l); end != "" || l != gone {
			ends = append(ends, cmp.Or(end, "undone"))
		}
	}
	f.equal(len(slices.Compact(slices.Clone(ends))), 1)
	if gone != f.source {
		f.equal(len(f.source.Outcomes()), 1)
	}
	return ends[0] == "done"
}

func TestR29ADealWhoseLegsAreAllGoneIsExecutedIfAnySettlementSaysSo(t *testing.T) {
	settleEveryLeg(t, 0)
}

func TestR29ADealWaitsForThePartOfASettlementThatNamesItsLeg(t *testing.T) {
	for cutShort := 1; cutShort <= 3; cutShort++ {
		settleEveryLeg(t, cutShort)
	}
}

// settleEveryLeg first closes the routes of a deal's last cutShort legs, with a part that names no call.
func settleEveryLeg(t *testing.T, cutShort int) {
	const legs = 3
	for executed := range legs + 1 {
		f := newDealing(t, brokertest.Terms(), legs)
		f.codes(f.source.Do(f.deal("ok", "ok", "ok")), event.Saved)
		for _, leg := range f.without(f.source) {
			leg.Receive(f.source)
		}
		for _, leg := range f.without(f.source) {
			f.source.Receive(leg)
		}
		for _, leg := range f.without(f.source)[legs-cutShort:] {
			f.settle(f.source, leg.Name)
		}
		want := contract.Cancelled
		for i, leg := range f.without(f.source) {
			signed := contract.Cancelled
			if i == executed {
				signed, want = contract.Executed, contract.Executed
			}
			f.equal(len(f.source.Outcomes()), 0)
			f.settle(f.source, leg.Name, agreed(1, 1, signed))
		}
		f.rounds(3, f.source)
		f.equal(f.source.Outcomes()[0].Reason, want)
		f.tidy(f.source)
	}
}

func TestR29AnOutcomeThatWaitsForItsHandlerIsShownAsAgreed(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.failing = true
	f.a.Do(f.calls(0, "heard")...)
	f.roundTrip()
	f.a.Do(f.calls(0, "undelivered")...)
	f.settle(f.a, "b", agreed(2, 1, contract.Cancelled))
	heard, refunded := f.a.View().LookupKey("app", "k1"), f.a.View().LookupKey("app", "k2")
	f.equal([]any{heard.Agreed, refunded.Agreed, refunded.SettledHeight}, []any{false, true, uint64(0)})
}
