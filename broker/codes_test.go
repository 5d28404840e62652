package broker_test

import (
	"testing"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/testkit/brokertest"
	"tidewater.example/ferry/internal/wire/limit"
)

func TestR17ReceiptsHoldCodesAndNoSentences(t *testing.T) {
	sending := func(times int, request contract.Request) func(contract.Context, contract.Call) ([]byte, error) {
		return func(ctx contract.Context, _ contract.Call) (_ []byte, err error) {
			for range times {
				_, err = ctx.Send(request)
			}
			return nil, err
		}
	}
	back := contract.Address{Ledger: "a", Service: "app"}
	for want, execute := range map[string]func(contract.Context, contract.Call) ([]byte, error){
		"no_execute_handler": nil,
		"panic: runtime_error": func(_ contract.Context, call contract.Call) ([]byte, error) {
			return call.Payload[:9], nil
		},
		"panic: writes_too_large": func(ctx contract.Context, _ contract.Call) ([]byte, error) {
			ctx.Log(make([]byte, broker.MaxWrittenBytes))
			return nil, nil
		},
		"result_too_large: 262145 > 262144": func(contract.Context, contract.Call) ([]byte, error) {
			return make([]byte, limit.PayloadBytes+1), nil
		},
		"too_many_sends":    sending(broker.MaxSends+1, contract.Request{To: back}),
		"invalid_request":   sending(1, contract.Request{To: back, Timeout: -1}),
		"unknown_peer":      sending(1, contract.Request{To: contract.Address{Ledger: "nowhere", Service: "app"}}),
		"payload_too_large": sending(1, contract.Request{To: back, Payload: make([]byte, limit.PayloadBytes+1)}),
	} {
		t.Run(want, func(t *testing.T) {
			services := map[string]contract.Contract{"app": {Execute: execute}}
			ledgers := brokertest.New(t, brokertest.Terms(), brokertest.Spec{Name: "a", Services: services},
				brokertest.Spec{Name: "b", Services: services})
			f := &fixture{T: t, a: ledgers[0], b: ledgers[1]}
			f.a.Do(f.calls(0, "x")...)
			f.roundTrip()
			f.equal(string(f.a.Outcomes()[0].Result), want)
		})
	}
}
