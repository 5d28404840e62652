package broker_test

import (
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
)

// On each ledger desk forwards to a stuck callee on the other, until it may waitlist no more. Then an outage lets the
// apps fill the windows of app, which answers each order with two calls.
func TestR8AStuckCalleeLeavesRoomOnTheWaitlist(t *testing.T) {
	forwarded, notices := 0, 0
	services := map[string]contract.Contract{
		"app": {Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if call.Payload[0] == 1 {
				notices++
			}
			return brood{calls: []int{2}}.execute(ctx, call)
		}},
		"desk": {Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			_, err := ctx.Send(contract.Request{To: contract.Address{Ledger: call.From.Ledger, Service: "stuck"}})
			if err == nil {
				forwarded++
			}
			return nil, err
		}},
		"stuck": {Execute: func(contract.Context, contract.Call) ([]byte, error) { return nil, contract.ErrNotReady }},
	}
	terms := brokertest.Terms()
	terms.PairCalls, terms.RouteCalls = 160, 1280
	ledgers := brokertest.New(t, terms, brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services})
	f := &fixture{T: t, a: ledgers[0], b: ledgers[1]}
	outage := func() {
		notices = 0
		orders := f.fill(f.a, "b", 1) + f.fill(f.b, "a", 1)
		for range 15 {
			f.roundTrip()
		}
		f.equal([]int{orders, notices}, []int{300, 600})
	}
	outage() // The routes show their gain.
	for before := -1; before < forwarded; {
		before = forwarded
		for i, l := range ledgers {
			ops := f.calls(0, many("x", 160)...)
			for j := range ops {
				ops[j].Peer = contract.Address{Ledger: ledgers[1-i].Name, Service: "desk"}
			}
			l.Do(ops...)
		}
		f.roundTrip()
		f.roundTrip()
	}
	f.equal(forwarded >= 2*(160+2*1280), true)
	outage()
}
