package broker_test

import (
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
)

// Each order's Execute sends one call, which needs a place in the half of the route that is app's. An order to desk
// frees none there. An outage has let both ledgers' apps fill their windows.
func TestR8HandlersThatSendOneCallToAnotherServiceDoNotDeadlock(t *testing.T) {
	notify := contract.Contract{Execute: func(ctx contract.Context, call contract.Call) (_ []byte, err error) {
		if len(call.Payload) > 0 {
			_, err = ctx.Send(contract.Request{To: contract.Address{Ledger: call.From.Ledger, Service: "app"}})
		}
		return nil, err
	}}
	terms := brokertest.Terms()
	terms.PairCalls, terms.RouteCalls = 160, 640
	names, services := []string{"app", "desk"}, map[string]contract.Contract{"app": notify, "desk": notify}
	ledgers := brokertest.New(t, terms, brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services})
	f, orders := &fixture{T: t, a: ledgers[0], b: ledgers[1]}, 0
	for i, l := range ledgers {
		ops := f.calls(0, many("order", 640)...)
		for j := range ops {
			ops[j].Service, ops[j].Peer.Ledger, ops[j].Peer.Service = names[j%2], ledgers[1-i].Name, names[j/400]
		}
		orders += saved(l.Do(ops...))
	}
	f.equal(orders > 1000, true)
	for range 20 {
		f.roundTrip()
	}
	ends := map[contract.Reason]int{}
	for _, outcomes := range [][]event.Outcome{f.a.Outcomes(), f.b.Outcomes()} {
		for _, outcome := range outcomes {
			ends[outcome.Reason]++
		}
	}
	f.equal(ends, map[contract.Reason]int{contract.Executed: 2 * orders})
}
