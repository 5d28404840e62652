package broker_test

import (
	"fmt"
	"slices"
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
)

// allExecuted runs the ledgers for less than the stall limit, and wants so many outcomes, with no rollback.
func (f *fixture) allExecuted(due int, ledgers ...*brokertest.Ledger) {
	f.Helper()
	f.equal(notAllExecuted(due, ledgers...), nil)
}

func notAllExecuted(due int, ledgers ...*brokertest.Ledger) error {
	for range 28 {
		for i, l := range ledgers {
			l.Receive(slices.Concat(ledgers[:i], ledgers[i+1:])...)
		}
	}
	var outcomes []event.Outcome
	for _, l := range ledgers {
		outcomes = append(outcomes, l.Outcomes()...)
	}
	rolledBack := func(o event.Outcome) bool { return o.Reason != contract.Executed }
	if some := slices.ContainsFunc(outcomes, rolledBack); some || len(outcomes) != due {
		return fmt.Errorf("%d of %d calls have outcomes; some are rolled back: %t", len(outcomes), due, some)
	}
	return nil
}

// Each run sends each peer no more than it was sent, and still takes two places for the one that it frees.
func TestR8HandlersThatCallTwoLedgersDoNotDeadlock(t *testing.T) {
	names := []string{"a", "b", "c"}
	tellAll := contract.Contract{Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
		for _, name := range names {
			if call.Payload[0] > 0 || name == call.To.Ledger {
				continue
			}
			to := contract.Address{Ledger: name, Service: "app"}
			if _, err := ctx.Send(contract.Request{To: to, Payload: []byte{1}}); err != nil {
				return nil, err
			}
		}
		return nil, nil
	}}
	terms := brokertest.Terms()
	terms.PairCalls, terms.RouteCalls = 160, 640
	var specs []brokertest.Spec
	for _, name := range names {
		specs = append(specs, brokertest.Spec{Name: name, Services: map[string]contract.Contract{"app": tellAll}})
	}
	ledgers := brokertest.New(t, terms, specs...)
	f, sent := &fixture{T: t, a: ledgers[0], b: ledgers[1]}, 0
	for _, l := range ledgers {
		for _, peer := range names {
			if peer != l.Name {
				sent += f.fill(l, peer, 1)
			}
		}
	}
	f.equal(sent, 900)
	f.allExecuted(3*sent, ledgers...)
}

// Both ledgers accept four times as much as at first, and each sends by its first terms or by higher ones.
func TestR8HandlersThatCallBackDoNotDeadlockWhileTermsAreRaised(t *testing.T) {
	for _, sends := range []uint64{1, 2} {
		for _, calls := range []int{1, 2} {
			f := brood{calls: []int{calls}}.ledgers(t)
			for l, peer := range map[*brokertest.Ledger]string{f.a: "b", f.b: "a"} {
				raised := *l.View().Registry().Peer(peer)
				for terms, times := range map[*registry.Terms]uint64{&raised.Accept: 4, &raised.Send: sends} {
					terms.PairCalls, terms.RouteCalls = times*terms.PairCalls, times*terms.RouteCalls
				}
				f.admin(l, registry.Change{SetPeer: &raised})
			}
			sent := f.fill(f.a, "b", 1) + f.fill(f.b, "a", 1)
			f.equal(sent, 300*int(sends))
			f.allExecuted(sent*(1+calls), f.a, f.b)
		}
	}
}

// No record has the terms from before the raise.
func TestR8HandlersThatCallBackDoNotDeadlockAfterARaiseUnderOlderRules(t *testing.T) {
	terms := brokertest.Terms()
	terms.PairCalls, terms.RouteCalls = 160, 640
	services := map[string]contract.Contract{"app": {Execute: brood{calls: []int{2}}.execute}}
	ledgers := brokertest.New(t, terms, brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services})
	f := &fixture{T: t, a: ledgers[0], b: ledgers[1]}
	for l, peer := range map[*brokertest.Ledger]string{f.a: "b", f.b: "a"} {
		l.Age(func(r *registry.Registry) {
			raised := &r.Peer(peer).Accept
			raised.PairCalls, raised.RouteCalls = 4*terms.PairCalls, 4*terms.RouteCalls
			r.Upgrade = &registry.Upgrade{Height: 1, Versions: registry.Versions{Rules: broker.NewestRules}}
		})
		l.Step()
		f.equal(l.View().Registry().Versions.Rules, uint32(broker.NewestRules))
	}
	sent := f.fill(f.a, "b", 1) + f.fill(f.b, "a", 1)
	f.equal(sent, 300)
	f.allExecuted(3*sent, f.a, f.b)
}
