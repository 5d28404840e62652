package broker_test

import (
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestL1AnExecuteThatFindsNoLongPlaceGetsAnError(t *testing.T) {
	services := map[string]contract.Contract{"app": {
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if call.Long {
				return nil, ctx.Defer()
			}
			_, err := ctx.Send(contract.Request{To: call.From, Long: true})
			return nil, err
		},
	}}
	for rules := uint32(txn.LongRules); rules <= broker.NewestRules; rules++ {
		both := brokertest.New(t, smallWindows(), brokertest.Spec{Name: "a", Services: services, Rules: rules},
			brokertest.Spec{Name: "b", Services: services, Rules: rules})
		f, places := &fixture{T: t, a: both[0], b: both[1]}, smallWindows().RouteCalls
		for range places + 1 {
			f.a.Do(f.calls(0, "x")...)
			for range 3 {
				f.roundTrip()
			}
		}
		f.equal(f.b.View().Routes()[0].LongCalls, places)
		f.equal(f.pair(f.b, 0).HoldDetail, "not ready: window_full")
	}
}
