package broker_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

func (f *dealing) dealOf(size int) []event.Result {
	return f.source.Do(f.deal(strings.Repeat("x", size), ""))
}

func (f *dealing) commits(size int) {
	f.Helper()
	f.codes(f.dealOf(size), event.Saved)
	f.rounds(10, f.all...)
	reason, _ := f.outcome()
	f.equal(reason, contract.Executed)
	f.tidy(f.all...)
}

func (f *fixture) setSuspended(l *brokertest.Ledger, name string, suspended bool) {
	peer := *l.View().Registry().Peer(name)
	peer.Suspended = suspended
	f.admin(l, registry.Change{SetPeer: &peer})
}

func TestD1OneLegMayHaveAllOfADealsPayload(t *testing.T) {
	newDealing(t, brokertest.Terms(), 2).commits(limit.PayloadBytes)
}

func TestD1AFullLegToAStrangerIsWorthARetry(t *testing.T) {
	f := strangers(t, brokertest.Terms(), 2)
	f.equal(f.dealOf(limit.PayloadBytes)[0].RetryAfter > 0, true)
	f.rounds(4, f.all...)
	f.commits(limit.PayloadBytes)
}

func TestD1NoLegIsSavedThatItsPeersTermsCannotCarry(t *testing.T) {
	const size = 100_000
	for _, tighten := range []func(*registry.Terms){
		func(t *registry.Terms) { t.PayloadBytes = size - 1 },
		func(t *registry.Terms) { t.PayloadBytes, t.PairBytes = size, size },
		func(t *registry.Terms) { t.PayloadBytes, t.SegmentBytes = size, size+route.MaxMessageOverhead },
	} {
		terms := brokertest.Terms()
		tighten(&terms)
		f := newDealing(t, terms, 2)
		f.codes(f.dealOf(size), event.TooLarge)
		f.commits(size - 200)
	}
}
