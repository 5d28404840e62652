package broker_test

import (
	"errors"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/registry"
)

func TestR17TheNextBlockLiftsALedgerUnderOlderRules(t *testing.T) {
	plan := func(height uint64, rules uint32, contracts map[string]uint32) *registry.Upgrade {
		return &registry.Upgrade{Height: height, Versions: registry.Versions{Rules: rules, Contracts: contracts}}
	}
	const oldest, newest = broker.OldestRules, broker.NewestRules
	app := map[string]uint32{"app": 1}
	for name, c := range map[string]struct {
		planned, left *registry.Upgrade
		noLift        bool
	}{
		"with no plan":                      {},
		"with a plan for older rules":       {planned: plan(9, oldest-1, nil)},
		"with a plan for a contract too":    {planned: plan(9, oldest-1, app), left: plan(9, 0, app)},
		"with a plan for newer rules":       {planned: plan(9, newest, nil), left: plan(9, newest, nil)},
		"as a plan for older rules is due":  {planned: plan(1, oldest-1, nil)},
		"as its own upgrade is due instead": {planned: plan(1, oldest, nil), noLift: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, brokertest.Terms())
			f.a.Age(func(r *registry.Registry) { r.Upgrade = c.planned })
			f.equal(errors.Is(f.a.Broker.MayRun(f.a.State, 1), broker.ErrMustLift), !c.noLift)
			f.equal(f.a.View().Due(), true)

			f.a.Do(f.calls(0, "ok")...)
			f.equal(f.a.View().Registry().InForce().Rules, uint32(oldest))
			f.equal(f.a.View().Registry().Upgrade, c.left)
			f.equal(f.a.Broker.MayRun(f.a.State, 2), nil)
			f.roundTrip()
			f.reasons(contract.Executed)
		})
	}
}

func TestR17AGenesisThatNamesOlderRulesStartsUnderTheOldest(t *testing.T) {
	f := newFixtureUnder(t, brokertest.Terms(), registry.FirstRules)
	f.equal(f.a.View().Registry().InForce().Rules, uint32(broker.OldestRules))
}
