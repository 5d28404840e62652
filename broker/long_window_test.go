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
	for rules := uint32(broker.OldestRules); rules <= broker.NewestRules; rules++ {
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

func TestL3ARunThatMayHaveWrittenOutsideNeedsAbandonToDefer(t *testing.T) {
	services := map[string]contract.Contract{"app": {
		Execute: func(ctx contract.Context, _ contract.Call) ([]byte, error) { return nil, ctx.Defer() },
	}}
	both := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services})
	f := &fixture{T: t, a: both[0], b: both[1]}
	f.b.Env.RanOutside = func() bool { return true }
	for range 2 { // The first attempt has the peer greeted.
		f.a.Do(f.long(1)...)
		f.roundTrip()
	}
	f.reasons(contract.Failed)
}

// A rehearsal has no time to note in the window.
func TestL1EndingsThatFreeLongPlacesCanBeRehearsed(t *testing.T) {
	f := deferring(t, brokertest.Terms())
	f.a.Do(f.long(3)...)
	f.roundTrip()
	f.b.Do(f.invocation("end 1"), f.invocation("end 2"))
	rehearse := f.a.View().Rehearse()
	for _, raw := range f.b.Pending(f.a) {
		delivery, err := txn.Parse(txn.Target{Network: brokertest.Network, Ledger: "a"}, raw)
		f.equal(err, nil)
		f.equal(rehearse(delivery), nil)
	}
}
