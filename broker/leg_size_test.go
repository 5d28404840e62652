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
	"tidewater.example/ferry/internal/wire/txn"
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

// The leg's ledger may have stated its terms before it upgrades, or only have greeted, with or without an answer.
func TestR26AFullLegWaitsUntilBothEndsHaveUpgraded(t *testing.T) {
	for variant := range 16 {
		greeter, first, unanswered, suspended := variant&1, variant>>1&1, variant&4 != 0, variant&8 != 0
		f := strangers(t, brokertest.Terms(), 2, 5, 5, 5)
		to := appOf(f.all[1-greeter].Name)
		f.all[greeter].Do(txn.Op{Kind: txn.Send, Service: "app", Key: "hello", Peer: to, Long: true})
		f.source.Do(txn.Op{Kind: txn.Send, Service: "app", Key: "hello", Peer: appOf("b"), Long: true})
		if !unanswered {
			f.rounds(4, f.all...)
		}
		f.setSuspended(f.legs[0], "s", suspended)
		f.upgrade(f.all[first])
		f.rounds(4, f.all...)
		f.codes(f.dealOf(limit.PayloadBytes-50), event.TooLarge)
		f.upgrade(f.all[1-first])
		f.rounds(4, f.all...)
		f.setSuspended(f.legs[0], "s", false)
		f.rounds(2, f.all...)
		f.commits(limit.PayloadBytes)
	}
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
