package broker_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
)

func TestR8AStuckCalleeLeavesRoomOnTheWaitlist(t *testing.T) {
	if err := outageBeside(t, "stuck"); err != nil {
		t.Error(err)
	}
}

func TestR8SeveralStuckCalleesLeaveRoomOnTheWaitlist(t *testing.T) {
	if err := outageBeside(t, "s1", "s2", "s3", "s4", "s5", "s6"); err != nil {
		t.Error(err)
	}
}

// outageBeside has desk on each ledger forward to each stuck callee on the other, until it may waitlist no more. Then
// an outage lets the apps fill the windows of app, which answers each order with two calls.
func outageBeside(t *testing.T, stuck ...string) error {
	forwarded, notices := 0, 0
	services := map[string]contract.Contract{
		"app": {Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if call.Payload[0] == 1 {
				notices++
			}
			return brood{calls: []int{2}}.execute(ctx, call)
		}},
		"desk": {Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			var err error
			for _, callee := range stuck {
				_, err = ctx.Send(contract.Request{To: contract.Address{Ledger: call.From.Ledger, Service: callee}})
				if err == nil {
					forwarded++
					break
				}
			}
			return nil, err
		}},
	}
	for _, name := range stuck {
		services[name] = contract.Contract{
			Execute: func(contract.Context, contract.Call) ([]byte, error) { return nil, contract.ErrNotReady },
		}
	}
	terms := brokertest.Terms()
	terms.PairCalls, terms.RouteCalls = 160, 1280
	ledgers := brokertest.New(t, terms, brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services})
	f := &fixture{T: t, a: ledgers[0], b: ledgers[1]}
	outage := func() error {
		notices = 0
		orders := f.fill(f.a, "b", 1) + f.fill(f.b, "a", 1)
		for range 15 {
			f.roundTrip()
		}
		if orders != 300 || notices != 600 {
			return fmt.Errorf("%d orders brought %d notices, want 300 and 600", orders, notices)
		}
		return nil
	}
	if err := outage(); err != nil { // The routes show their gain.
		t.Fatal(err)
	}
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
	return outage()
}
