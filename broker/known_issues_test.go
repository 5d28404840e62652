package broker_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/testkit/openbug"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Each ledger fills its long window to the other, and each Abandon insists on a long call back.
func TestL1TwoLedgersAbandonHandlersDoNotWaitForEachOther(t *testing.T) {
	callLong := func(ctx contract.Context, to contract.Address) error {
		_, err := ctx.Send(contract.Request{To: to, Long: true})
		return err
	}
	services := map[string]contract.Contract{"app": {
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			if call.Long {
				return nil, ctx.Defer()
			}
			return nil, callLong(ctx, call.From)
		},
		Abandon: func(ctx contract.Context, o contract.Outcome) error { return callLong(ctx, o.From) },
	}}
	both := brokertest.New(t, smallWindows(), brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services})
	f := &dealing{fixture: &fixture{T: t}, all: both}
	for i := range 2 * smallWindows().RouteCalls {
		both[i%2].Do(txn.Op{Kind: txn.Send, Service: "app", Key: fmt.Sprint(i), Peer: appOf(both[1-i%2].Name)})
		f.rounds(6, both...)
	}
	f.wait(time.Hour)
	f.rounds(10, both...)
	var wrong error
	if overdue := both[0].View().Routes()[0].Overdue; overdue > 0 {
		wrong = fmt.Errorf("%d calls are overdue", overdue)
	}
	openbug.Shows(t, "Two ledgers' handlers can wait for each other's long places", wrong)
}

// The Callback of a's first call to b makes a call to c, which a has suspended, and returns the error.
func TestR6ASuspendedThirdLedgerHoldsUpNoOutcome(t *testing.T) {
	services := map[string]contract.Contract{"app": {
		Execute: func(contract.Context, contract.Call) ([]byte, error) { return nil, nil },
		Callback: func(ctx contract.Context, o contract.Outcome) (err error) {
			if o.Key == "first" {
				_, err = ctx.Send(contract.Request{To: appOf("c")})
			}
			return err
		},
	}}
	all := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services}, brokertest.Spec{Name: "c", Services: services})
	f, a := &dealing{fixture: &fixture{T: t}, all: all}, all[0]
	third := *a.View().Registry().Peer("c")
	third.Suspended = true
	f.admin(a, registry.Change{SetPeer: &third})
	for _, key := range []string{"first", "second"} {
		f.codes(a.Do(txn.Op{Kind: txn.Send, Service: "app", Key: key, Peer: appOf("b")}), event.Saved)
	}
	f.rounds(10, all...)
	var wrong error
	if applied := len(a.Outcomes()); applied < 2 {
		wrong = fmt.Errorf("%d of the two calls to b have their outcomes", applied)
	}
	openbug.Shows(t, "A third ledger can hold up a pair's outcomes", wrong)
}
