package broker_test

import (
	"slices"
	"strconv"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
)

// Promise 3: both ends record the same call and the same result.
func TestAHandlerThatChangesItsBytesInPlaceChangesNoRecord(t *testing.T) {
	var seen []string
	scribble := func(data []byte) {
		seen = append(seen, string(data))
		clear(data)
	}
	services := map[string]contract.Contract{"app": {
		Send: func(ctx contract.Context, call contract.Call) error {
			sent, err := ctx.Send(contract.Request{To: call.To, Payload: []byte("second")})
			scribble(call.Payload)
			scribble(sent.Payload)
			return err
		},
		Execute: func(_ contract.Context, call contract.Call) ([]byte, error) {
			result := slices.Concat(call.Payload, []byte(" done"))
			if scribble(call.Payload); call.Index == 1 && call.Waited == 0 {
				return nil, contract.ErrNotReady
			}
			return result, nil
		},
		Callback: func(_ contract.Context, outcome contract.Outcome) error {
			scribble(outcome.Result)
			return nil
		},
	}}
	ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services})
	f := &fixture{T: t, a: ledgers[0], b: ledgers[1]}
	f.a.Do(f.calls(0, "first")...)
	f.b.Receive(f.a)
	f.roundTrip()
	f.equal(seen, []string{"first", "second", "first", "first", "second", "first done", "second done"})
	f.equal(string(f.a.Outcomes()[0].Result), "first done")
}

func TestAHandlerReadsItsLastWriteHoweverManyItMakes(t *testing.T) {
	var seen, want []string
	services := map[string]contract.Contract{"app": {Send: func(ctx contract.Context, call contract.Call) error {
		for i := range 30 {
			key, value := strconv.Itoa(i%5), call.Key+strconv.Itoa(i)
			ctx.Set(key, []byte("overwritten"))
			ctx.Set(key, []byte(value))
			ctx.Delete("other")
			seen, want = append(seen, string(ctx.Get(key)), string(ctx.Get("other"))), append(want, value, "")
		}
		return nil
	}}}
	ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b"})
	f := &fixture{T: t, a: ledgers[0], b: ledgers[1]}
	f.a.Do(f.calls(0, "first", "second")...)
	f.equal(len(seen), 120)
	f.equal(seen, want)
}

// twoLedgers gives the service "app" of a and b these handlers.
func twoLedgers(t *testing.T, terms registry.Terms, app contract.Contract) *fixture {
	services := map[string]contract.Contract{"app": app}
	ledgers := brokertest.New(t, terms, brokertest.Spec{Name: "a", Services: services},
		brokertest.Spec{Name: "b", Services: services})
	return &fixture{T: t, a: ledgers[0], b: ledgers[1]}
}

func TestR9HandlersWritesAndLogsCountTowardTheirBlock(t *testing.T) {
	write := func(ctx contract.Context) {
		ctx.Set("large", make([]byte, 4000))
		ctx.Log(make([]byte, 500))
	}
	f := twoLedgers(t, brokertest.Terms(), contract.Contract{
		Send:    func(ctx contract.Context, _ contract.Call) error { write(ctx); return nil },
		Execute: func(ctx contract.Context, _ contract.Call) ([]byte, error) { write(ctx); return nil, nil },
	})
	f.a.Env.Bytes, f.b.Env.Bytes = 3000, 2000
	results := f.a.Do(f.calls(0, many("", 4)...)...)
	f.codes(results, event.Saved, event.Saved, event.Saved, event.Full)
	f.equal(results[3].RetryAfter > 0, true)
	f.equal([]int{f.b.Receive(f.a).Stats.Decided, f.b.Step().Stats.Decided}, []int{2, 1})
}

func TestR9ASendThatFansOutLeavesInboxesTheirClaim(t *testing.T) {
	fanOut := func(ctx contract.Context, call contract.Call) error {
		for range 19 {
			if _, err := ctx.Send(contract.Request{To: call.To}); err != nil {
				return err
			}
		}
		return nil
	}
	f := twoLedgers(t, brokertest.Terms(), contract.Contract{Send: fanOut})
	incoming := f.calls(0, many("", 100)...)
	for i := range incoming {
		incoming[i].Service, incoming[i].Peer = "echo", contract.Address{Ledger: "a", Service: "echo"}
	}
	f.b.Do(incoming...)
	f.a.Env.Steps = 200
	block := f.a.Step(append(f.b.Pending(f.a), f.a.Sign("gateway", f.calls(0, many("", 25)...)...))...)
	// Each of the twenty refusals takes a step too.
	f.equal([]int{saved(block.Results), block.Stats.Decided}, []int{5, 80})
}
