package broker_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

func answering(version uint32, answer string) contract.Contract {
	return contract.Contract{Version: version, Execute: func(contract.Context, contract.Call) ([]byte, error) {
		return []byte(answer), nil
	}}
}

// builds returns two ledgers on an old build, and a new build of the second.
func builds(t *testing.T) (*fixture, *broker.Broker) {
	first, second := answering(1, "first"), answering(2, "second")
	second.Previous = &first
	old := map[string]contract.Contract{"app": first}
	ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: old},
		brokertest.Spec{Name: "b", Services: old})
	return &fixture{T: t, a: ledgers[0], b: ledgers[1]},
		buildOfB(map[string]contract.Contract{"app": second, "fresh": first})
}

func buildOfB(contracts map[string]contract.Contract) *broker.Broker {
	return broker.New(broker.Config{
		Network: brokertest.Network, Ledger: "b", Contracts: contracts, Verifier: brokertest.Verifiers(),
	})
}

func upgrade(height uint64, name string, version uint32) registry.Change {
	return registry.Change{Upgrade: &registry.Upgrade{
		Height: height, Versions: registry.Versions{Contracts: map[string]uint32{name: version}},
	}}
}

func TestR17AChangeHasOneResultOnEveryBuild(t *testing.T) {
	addFresh := registry.Change{SetService: &registry.Service{Name: "fresh", Contract: "fresh"}}
	for name, c := range map[string]struct {
		changes []registry.Change
		want    []event.Code
	}{
		"a service of a contract that is not in force": {[]registry.Change{addFresh}, []event.Code{event.Rejected}},
		"a service in the block of its upgrade": {
			[]registry.Change{upgrade(0, "fresh", 1), addFresh}, []event.Code{event.Done, event.Rejected},
		},
		"a version that no build has": {
			[]registry.Change{upgrade(0, "app", 9)}, []event.Code{event.Done},
		},
		"a second plan": {
			[]registry.Change{upgrade(9, "app", 2), upgrade(0, "fresh", 1)}, []event.Code{event.Done, event.Rejected},
		},
		"this very block": {
			[]registry.Change{upgrade(1, "app", 2)}, []event.Code{event.Rejected},
		},
		"a built-in contract": {
			[]registry.Change{upgrade(0, "echo", 2)}, []event.Code{event.Rejected},
		},
		"version zero": {
			[]registry.Change{upgrade(0, "fresh", 0)}, []event.Code{event.Rejected},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, newer := builds(t)
			twin := *f.b
			twin.Broker, twin.State = newer, maps.Clone(f.b.State)
			var ops []txn.Op
			for _, change := range c.changes {
				ops = append(ops, txn.Op{Kind: txn.Admin, Body: change.Encode()})
			}
			batch := f.b.Sign("admin", ops...)
			block := f.b.Step(batch)
			f.codes(block.Results, c.want...)
			f.equal(twin.Step(batch).Output, block.Output)
			f.equal(twin.State, f.b.State)
		})
	}
}

func TestR17AnUpgradeTakesEffectAtItsHeight(t *testing.T) {
	f, newer := builds(t)
	older := f.b.Broker
	f.b.Broker = newer
	f.admin(f.b, upgrade(3, "app", 2))
	f.equal(older.MayRun(f.b.State, 2), nil)
	for _, want := range []string{"first", "second"} {
		f.a.Do(f.calls(0, "which?")...)
		f.roundTrip()
		outcomes := f.a.Outcomes()
		f.equal(string(outcomes[len(outcomes)-1].Result), want)

		err := older.MayRun(f.b.State, f.b.Env.Height+1)
		f.equal(err != nil && strings.Contains(err.Error(), "needs contract app 2"), true)
	}
	f.equal(f.b.Admin(upgrade(0, "app", 1)).Code, event.Rejected)
	f.equal(buildOfB(map[string]contract.Contract{"app": answering(2, "second")}).MayRun(f.b.State, 5), nil)
}

// No handler is skipped (R6), and no block is made, by a program that lacks a version.
func TestR17ABuildThatLacksAVersionMakesNoBlock(t *testing.T) {
	for name, lack := range map[string]func(*fixture){
		"of the rules": func(f *fixture) {
			f.admin(f.b, registry.Change{
				Upgrade: &registry.Upgrade{Versions: registry.Versions{Rules: broker.NewestRules + 1}},
			})
		},
		"that is too new": func(f *fixture) { f.admin(f.b, upgrade(0, "app", 2)) },
		"that is too old": func(f *fixture) {
			f.b.Broker = buildOfB(map[string]contract.Contract{"app": answering(2, "")})
		},
		"at all": func(f *fixture) { f.b.Broker = buildOfB(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := builds(t)
			lack(f)
			f.equal(f.b.Broker.MayRun(f.b.State, f.b.Env.Height+1) != nil, true)
			before := maps.Clone(f.b.State)
			defer func() {
				_, stopped := recover().(kv.Failure)
				f.equal(stopped, true)
				f.equal(f.b.State, before)
			}()
			f.b.Step()
		})
	}
}

func TestR17ANodeAcceptsOnlyUpgradesThatItHas(t *testing.T) {
	f, newer := builds(t)
	raw := f.b.Sign("admin", txn.Op{Kind: txn.Admin, Body: upgrade(0, "app", 2).Encode()})
	tx, err := txn.Parse(txn.Target{Network: brokertest.Network, Ledger: "b"}, raw)
	f.equal(err, nil)
	f.equal(newer.MayAccept(tx), nil)
	f.equal(f.b.Broker.MayAccept(tx).Error(), "this node lacks contract app 2")
}

func TestR17AnUpgradeCanBeCalledOff(t *testing.T) {
	f, _ := builds(t)
	f.admin(f.b, upgrade(3, "app", 2))
	f.admin(f.b, registry.Change{Upgrade: &registry.Upgrade{}})
	f.b.Step()
	f.equal(f.b.View().Registry().InForce().String(), fmt.Sprintf("rules %d, contract app 1", broker.NewestRules))
}
