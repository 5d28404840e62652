package trade_test

import (
	"strings"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
	"tidewater.example/ferry/examples/trade"
)

func TestNoContractTakesAPayloadThatDecodingWouldAlter(t *testing.T) {
	const rest = `, "goods": "tea", "buyer": "buyer", "seller": "seller", "amount": 1}`
	for _, name := range []string{`"S\ud83d"`, "\"S\xff\"", `"S1", "shipment": "S\ufffd"`} {
		payload := []byte(`{"shipment": ` + name + rest)
		deal := sale("tea")
		for i := range deal.Legs {
			deal.Legs[i].Payload, deal.Terms = payload, []byte("S\ufffd")
		}
		// Sources that check nothing leave it to the destinations.
		port := trade.Contracts()["port"]
		port.Send, port.Callback, port.Rollback = nil, nil, nil
		sound, careless := start(t), contracttest.New(t, map[string]contract.Contract{
			trade.Bank.String():    {},
			trade.Port.String():    port,
			trade.Customs.String(): trade.Contracts()["customs"],
			trade.Carrier.String(): trade.Contracts()["carrier"],
		})
		for _, bad := range []contracttest.Call{declare("tea"), pay(1), deal} {
			if bad.Legs == nil {
				bad.Payload = payload
			}
			if _, err := sound.Send(bad); err == nil || !strings.Contains(err.Error(), "would alter") {
				t.Errorf("%s sends %s with the error %v", bad.From, payload, err)
			}
			if outcome := careless.Call(bad); !strings.Contains(string(outcome.Result), "would alter") {
				t.Errorf("from %s, %s ends as %v with %q", bad.From, payload, outcome.Reason, outcome.Result)
			}
		}
	}
}
