package trade_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
	"tidewater.example/ferry/examples/trade"
)

func sale(goods string) contracttest.Call {
	payment := trade.Payment{Shipment: "S1", Buyer: "buyer", Seller: "seller", Amount: 400}
	legs, terms := trade.Sale(payment, goods)
	return contracttest.Call{From: trade.Bank.String(), Legs: legs, Terms: terms}
}

func expectSold(t *testing.T, network *contracttest.Network) {
	t.Helper()
	expectAccounts(t, network, trade.Account{Balance: 600}, trade.Account{Balance: 1400})
	var got string
	for _, service := range []contract.Address{trade.Carrier, trade.Customs, trade.Port} {
		got += fmt.Sprintf("%s; ", network.Query(service.String(), []byte("S1")))
	}
	if got != "released; permit 1; released; " {
		t.Errorf("the carrier, customs and the port say %s", got)
	}
}

func TestASaleThatIsRefusedLeavesNothingReserved(t *testing.T) {
	network := start(t)
	if outcome := network.Call(sale("ivory")); string(outcome.Result) != "ivory may not be imported" {
		t.Errorf("got %+v", outcome)
	}
	withoutCustoms := sale("ivory")
	withoutCustoms.Legs = []contract.Leg{withoutCustoms.Legs[0], withoutCustoms.Legs[2]}
	if _, err := network.Send(withoutCustoms); err == nil {
		t.Error("a sale passed customs by")
	}
	network.Call(sale("coffee"))
	network.Call(sale("coffee"))
	expectSold(t, network)
}

func TestABankThatLiesGetsNoShipmentReleasedOnAnothersPermit(t *testing.T) {
	services := map[string]contract.Contract{trade.Bank.String(): {}} // It checks nothing.
	for _, service := range []contract.Address{trade.Port, trade.Customs, trade.Carrier} {
		services[service.String()] = trade.Contracts()[service.Ledger]
	}
	network := contracttest.New(t, services)
	for liedTo := range 3 {
		for _, terms := range []string{"", "S1", "S2"} {
			lie := sale("coffee")
			lie.Legs[liedTo].Payload, lie.Terms = []byte(`{"shipment": "S2", "goods": "tea"}`), []byte(terms)
			if outcome := network.Call(lie); outcome.Reason != contract.Refused {
				t.Errorf("with another shipment in leg %d and the terms %q, got %+v", liedTo, terms, outcome)
			}
		}
	}
	if outcome := network.Call(sale("coffee")); outcome.Reason != contract.Executed {
		t.Errorf("a sound sale got %+v", outcome)
	}
}

func TestASaleWaitsForItsInspection(t *testing.T) {
	network, plants := start(t), sale("plants")
	plants.Timeout = 48 * time.Hour
	for _, ruling := range []string{"fail S1", "pass S1"} {
		if _, err := network.Send(plants); err != nil {
			t.Fatal(err)
		}
		network.Settle()
		if outcome := network.Call(pay(1)); string(outcome.Result) != "shipment S1 is being sold" {
			t.Errorf("got %+v", outcome)
		}
		network.Wait(30 * time.Hour)
		expectAccounts(t, network, trade.Account{Balance: 600, Escrow: 400}, trade.Account{Balance: 1000})
		if err := network.Invoke(trade.Customs.String(), "", []byte(ruling)); err != nil {
			t.Fatal(err)
		}
		network.Settle()
	}
	expectSold(t, network)
}

// Whichever ledger is cut off, and at whatever block, the seller is paid only if the shipment is released.
func TestASaleIsWholeThroughATenMinuteCut(t *testing.T) {
	for _, ledger := range []string{"bank", "carrier", "customs", "port"} {
		for blocks := range 8 {
			network, coffee := start(t), sale("coffee")
			coffee.Timeout = 5 * time.Minute
			if _, err := network.Send(coffee); err != nil {
				t.Fatal(err)
			}
			for range blocks {
				network.Run()
			}
			heal := network.Cut(ledger)
			for range 10 {
				network.Wait(time.Minute)
				network.Settle()
			}
			heal()
			network.Wait(10 * time.Minute)
			network.Settle()
			if network.Outcomes(coffee.From)[0].Reason != contract.Executed {
				network.Call(coffee)
			}
			expectSold(t, network)
		}
	}
}
