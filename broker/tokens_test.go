package broker_test

import (
	"slices"
	"testing"
	"time"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func (f *fixture) setToken(name string, services ...string) {
	f.admin(f.a, registry.Change{SetToken: &registry.Token{
		Name: name, Hash: registry.Key(identity.HashToken(name)), Services: services,
	}})
}

// callsUnder signs a gateway's batch with one call under each token, as the first of a new session.
func (f *fixture) callsUnder(tokens ...string) []byte {
	key := brokertest.Key("gateway")
	batch := txn.Batch{Session: txn.NewSession(identity.Public(key), time.Now()), Sequence: 1}
	for _, token := range tokens {
		batch.Ops = append(batch.Ops, f.calls(0, "ok")...)
		batch.Tokens = append(batch.Tokens, txn.TokenIDOf(identity.HashToken(token)))
	}
	return batch.Sign(txn.Target{Network: brokertest.Network, Ledger: "a"}, key)
}

func (f *fixture) resultsOf(raw []byte) []event.Result {
	f.Helper()
	block := f.a.Step(raw)
	f.equal(block.Errors[0], nil)
	var results []event.Result
	for batch, err := range event.Results(block.Events.Results) {
		f.equal(err, nil)
		results = append(results, batch.Results...)
	}
	return results
}

func TestABatchLosesOnlyTheOperationsThatTheirTokensNoLongerCoverR25(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	for _, name := range []string{"all", "kept", "narrowed", "revoked"} {
		f.setToken(name, "*")
	}
	const repeats = 200
	signed := f.callsUnder(slices.Repeat([]string{"all", "revoked", "revoked", "narrowed", "kept"}, repeats)...)
	f.setToken("kept", "app")
	f.setToken("narrowed", "other")
	f.admin(f.a, registry.Change{RemoveToken: "revoked"})
	want := []event.Code{event.Saved, event.Revoked, event.Revoked, event.Rejected, event.Saved}
	f.codes(f.resultsOf(signed), slices.Repeat(want, repeats)...)
	f.equal(f.pair(f.a, 0).Outbound, uint64(2*repeats))
}

// A gateway may have signed it before it heard of the new rules.
func TestABatchThatNamesNoTokensRunsOnlyUntilOneIsWithdrawnR25(t *testing.T) {
	for _, withdraw := range []func(*fixture){
		func(f *fixture) { f.setToken("shop", "app") },
		func(f *fixture) { f.admin(f.a, registry.Change{RemoveToken: "shop"}) },
	} {
		f := newFixture(t, brokertest.Terms())
		f.setToken("shop", "app")
		f.setToken("shop", "*")
		f.codes(f.a.Do(f.calls(0, "ok")...), event.Saved)
		withdraw(f)
		f.setToken("shop", "*")
		refused := f.a.Do(f.calls(0, "ok")...)
		f.codes(refused, event.Rejected)
		f.equal(refused[0].RetryAfter, f.a.Env.Interval)
	}
}

func TestATokenThatMayOnlyReadActsAsNoServiceR25(t *testing.T) {
	f := newFixture(t, brokertest.Terms())
	login := registry.OIDCLogin("https://id.example.com", "audit")
	token := registry.Token{Name: "audit", Hash: login.Hash(), Login: login, Services: []string{"*"}}
	under := func() []byte {
		key := brokertest.Key("gateway")
		batch := txn.Batch{
			Session: txn.NewSession(identity.Public(key), time.Now()), Sequence: 1, Ops: f.calls(0, "ok"),
			Tokens: []txn.TokenID{txn.TokenIDOf(token.Hash)},
		}
		return batch.Sign(txn.Target{Network: brokertest.Network, Ledger: "a"}, key)
	}
	f.admin(f.a, registry.Change{SetToken: &token})
	f.codes(f.resultsOf(under()), event.Saved)
	token.ReadOnly = true
	f.admin(f.a, registry.Change{SetToken: &token})
	f.codes(f.resultsOf(under()), event.Rejected)
	f.codes(f.a.Do(f.calls(0, "ok")...), event.Rejected)
}
