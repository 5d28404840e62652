package broker_test

import (
	"slices"
	"strconv"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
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
