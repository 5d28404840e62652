package broker_test

import (
	"slices"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func (f *fixture) upgrade(l *brokertest.Ledger) {
	f.admin(l, registry.Change{Upgrade: &registry.Upgrade{Versions: registry.Versions{Rules: broker.NewestRules}}})
	l.Step()
}

const allFeatures = route.ReadsDocuments | route.ReadsLostLegs |
	route.ReadsTerms | route.ReadsBacklog | route.ReadsLoad | route.ReadsLong | route.ReadsDeals |
	route.ReadsFullLegs | route.ReadsDealTerms

// know checks what a and b have heard of each other, and that neither is frozen.
func (f *fixture) know(want route.Features) {
	f.Helper()
	f.equal([]route.Features{f.a.View().PeerReads("b"), f.b.View().PeerReads("a")}, []route.Features{want, want})
	f.equal(f.a.View().Routes()[0].Frozen+f.b.View().Routes()[0].Frozen, "")
}

func TestR26PeersLearnWhatEachOtherReadsWithTheirFirstCall(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	f.equal(len(f.a.Step().Segments), 0)
	f.know(0)
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	f.know(allFeatures)
	f.equal(f.c.View().PeerReads("a"), route.Features(0))
}

func TestR26ThePeerThatUpgradesLastStartsTheExchange(t *testing.T) {
	for _, sourceFirst := range []bool{true, false} {
		f := unacquainted(t, brokertest.Terms())
		first, last := f.a, f.b
		if !sourceFirst {
			first, last = last, first
		}
		f.a.Do(f.calls(0, "ok")...)
		f.roundTrip()
		f.reasons(contract.Executed)
		f.know(0)

		f.equal(len(f.greet(last).Segments), 1) // c has had no call, and is not greeted
		first.Receive(last)
		last.Receive(first)
		f.know(allFeatures)
		f.equal(len(first.Receive(last).Segments), 0)
	}
}

func TestR26GreetingsThatCrossAreAnsweredOnce(t *testing.T) {
	f := unacquainted(t, brokertest.Terms())
	f.a.Do(f.calls(0, "ok")...)
	f.roundTrip()
	f.greet(f.a)
	f.greet(f.b)
	f.roundTrip()
	f.know(allFeatures)
	f.equal(len(f.b.Receive(f.a).Segments), 0)
}

func TestR14AGreetingWaitsForTheBlockAfterARotation(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	keys, root := brokertest.Validators("second")
	f.a.Keys = append(f.a.Keys, keys...)
	rotate := txn.Op{Kind: txn.Admin, Body: registry.Change{Rotate: &root}.Encode()}
	f.a.Step(f.a.Sign("gateway", f.calls(0, "ok")...), f.a.Sign("admin", rotate))
	f.roundTrip()
	f.roundTrip()
	f.know(allFeatures)
}

func TestR26TermsFreezeTheirSenderOnlyIfTheyCannotBeRead(t *testing.T) {
	stated := route.Stated{Reads: route.ReadsTerms | 1<<40}.Encode()
	terms := func(body ...byte) route.Message { return route.Message{Kind: route.Terms, Body: body} }
	load := func(fill uint64) route.Message {
		return route.Message{Kind: route.Load, Body: route.Busy{Fill: fill}.Encode()}
	}
	queues := func(callee string, count int) []route.Message {
		return slices.Repeat([]route.Message{{Kind: route.Backlog, Body: route.Queue{Callee: callee}.Encode()}}, count)
	}
	for name, c := range map[string]struct {
		messages []route.Message
		frozen   bool
	}{
		"with later fields":  {[]route.Message{terms(append(stated, 7)...)}, false},
		"load past full":     {[]route.Message{load(route.FullBlock + 1)}, true},
		"load twice":         {[]route.Message{load(1), load(1)}, true},
		"many queues":        {append(queues("app", route.MaxQueues), terms(stated...)), false},
		"too many queues":    {queues("app", route.MaxQueues+1), true},
		"a nameless queue":   {queues("?", 1), true},
		"cut short":          {[]route.Message{terms(1)}, true},
		"too long":           {[]route.Message{terms(make([]byte, 257)...)}, true},
		"twice in a segment": {slices.Repeat([]route.Message{terms(stated...)}, 2), true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, brokertest.Terms())
			f.equal(f.b.Step(f.lie(route.Cursor{}, c.messages...)).Errors, []error{nil})
			f.equal(f.b.View().Routes()[0].Frozen != "", c.frozen)
			f.equal(f.b.View().PeerReads("a").Has(1<<40), !c.frozen)
		})
	}
}

func TestR26ARaiseOfTheTermsNeedsNoCommandAtTheSender(t *testing.T) {
	for _, used := range []bool{true, false} {
		f := newFixture(t, smallWindows())
		if used {
			f.a.Do(f.calls(0, "ok")...)
			f.roundTrip()
		}
		raised := *f.b.View().Registry().Peer("a")
		raised.Accept = brokertest.Terms()
		raised.Accept.RouteBytes = 1 << 40
		f.admin(f.b, registry.Change{SetPeer: &raised})
		f.roundTrip()
		f.roundTrip()
		want := brokertest.Terms()
		want.RouteBytes *= 16
		f.equal(f.a.View().Registry().Peer("b").Send, want)
		f.equal(saved(f.a.Do(f.callsTo("b", broker.Echo, 10, 2000)...)), 10)
		f.equal(f.b.Receive(f.a).Stats.Decided, 10)
	}
}

func TestR26StatedTermsThatAreLowerOrUnfitChangeNothing(t *testing.T) {
	unfit := brokertest.Terms()
	unfit.PayloadBytes *= 2
	for _, terms := range []registry.Terms{smallWindows(), unfit} {
		f := newFixture(t, brokertest.Terms())
		stated := route.Stated{Reads: route.ReadsTerms, Accepts: terms.Stated()}
		f.b.Step(f.lie(route.Cursor{}, route.Message{Kind: route.Terms, Body: stated.Encode()}))
		f.equal([]any{f.b.View().PeerReads("a"), f.b.View().Registry().Peer("a").Send},
			[]any{route.ReadsTerms, brokertest.Terms()})
	}
}
