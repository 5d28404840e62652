package trade_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
	"tidewater.example/ferry/examples/trade"
)

func start(t *testing.T) *contracttest.Network {
	services := map[string]contract.Contract{}
	for _, service := range []contract.Address{trade.Port, trade.Customs, trade.Bank, trade.Carrier} {
		services[service.String()] = trade.Contracts()[service.Ledger]
	}
	return contracttest.New(t, services)
}

func call(from, to contract.Address, payload any) contracttest.Call {
	encoded, _ := json.Marshal(payload)
	return contracttest.Call{From: from.String(), To: to.String(), Payload: encoded}
}

func declare(goods string) contracttest.Call {
	return call(trade.Port, trade.Customs, trade.Declaration{Shipment: "S1", Goods: goods})
}

func pay(amount int64) contracttest.Call {
	return call(trade.Bank, trade.Carrier,
		trade.Payment{Shipment: "S1", Buyer: "buyer", Seller: "seller", Amount: amount})
}

func expectAccounts(t *testing.T, network *contracttest.Network, buyer, seller trade.Account) {
	t.Helper()
	for name, want := range map[string]trade.Account{"buyer": buyer, "seller": seller} {
		var got trade.Account
		if err := json.Unmarshal(network.Query(trade.Bank.String(), []byte(name)), &got); err != nil || got != want {
			t.Errorf("%s has %+v (%v), want %+v", name, got, err, want)
		}
	}
}

// R2 and R5: the money is locked with the call, and the carrier holds the call until the shipment is cleared.
func TestPaymentWaitsForClearance(t *testing.T) {
	network := start(t)
	if _, err := network.Send(pay(400)); err != nil {
		t.Fatal(err)
	}
	for range 5 {
		network.Run()
	}
	expectAccounts(t, network, trade.Account{Balance: 600, Escrow: 400}, trade.Account{Balance: 1000})
	if outcome := network.Call(declare("coffee")); string(outcome.Result) != "permit 1" {
		t.Errorf("customs said %q", outcome.Result)
	}
	expectAccounts(t, network, trade.Account{Balance: 600}, trade.Account{Balance: 1400})

	if outcome := network.Call(pay(100)); outcome.Reason != contract.Refused {
		t.Errorf("a second payment was %v", outcome.Reason)
	}
	expectAccounts(t, network, trade.Account{Balance: 600}, trade.Account{Balance: 1400})
}

// R3: a refusal and an expiry both reach the source's rollback handler.
func TestHeldShipmentIsRefunded(t *testing.T) {
	network := start(t)
	if outcome := network.Call(declare("ivory")); outcome.Reason != contract.Refused {
		t.Errorf("ivory was %v", outcome.Reason)
	}
	if status := network.Query(trade.Port.String(), []byte("S1")); string(status) != "held" {
		t.Errorf("the port has the shipment as %q", status)
	}
	payment := pay(400)
	payment.Timeout = 10 * time.Second
	if outcome := network.Call(payment); outcome.Reason != contract.Expired {
		t.Errorf("the payment was %v", outcome.Reason)
	}
	expectAccounts(t, network, trade.Account{Balance: 1000}, trade.Account{Balance: 1000})
}

func TestSourceRefuses(t *testing.T) {
	network := start(t)
	for want, bad := range map[string]contracttest.Call{
		"buyer has only 1000": pay(1001),
		"positive amount":     pay(-5),
		"declarations go to":  call(trade.Port, trade.Carrier, "S1"),
		"is not a":            call(trade.Bank, trade.Carrier, "money"),
	} {
		if _, err := network.Send(bad); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	expectAccounts(t, network, trade.Account{Balance: 1000}, trade.Account{Balance: 1000})
}

func expectStatus(t *testing.T, network *contracttest.Network, at contract.Address, want string) {
	t.Helper()
	if status := network.Query(at.String(), []byte("S1")); string(status) != want {
		t.Errorf("%s has the shipment as %q, want %q", at, status, want)
	}
}

func TestAShipmentIsClearedOnceThoughNoNoticeCanBeSent(t *testing.T) {
	network := contracttest.New(t, map[string]contract.Contract{
		trade.Port.String():    trade.Contracts()[trade.Port.Ledger],
		trade.Customs.String(): trade.Contracts()[trade.Customs.Ledger],
	})
	for _, goods := range []string{"coffee", "coffee", "tea"} {
		outcome := network.Call(declare(goods))
		if executed := outcome.Reason == contract.Executed; executed != (goods == "coffee") {
			t.Errorf("%s was %v: %s", goods, outcome.Reason, outcome.Result)
		}
		expectStatus(t, network, trade.Customs, "permit 1")
		expectStatus(t, network, trade.Port, "cleared, carrier not told")
	}
}

func TestDeclaringAgainRepeatsANoticeThatWasRolledBack(t *testing.T) {
	contracts, closed := trade.Contracts(), true
	carrier := contracts[trade.Carrier.Ledger]
	carrier.Execute = func(ctx contract.Context, call contract.Call) ([]byte, error) {
		if closed {
			return nil, errors.New("closed")
		}
		return contracts[trade.Carrier.Ledger].Execute(ctx, call)
	}
	network := contracttest.New(t, map[string]contract.Contract{
		trade.Port.String():    contracts[trade.Port.Ledger],
		trade.Customs.String(): contracts[trade.Customs.Ledger],
		trade.Carrier.String(): carrier,
	})
	network.Call(declare("coffee"))
	expectStatus(t, network, trade.Port, "cleared, carrier not told")
	closed = false
	network.Call(declare("coffee"))
	expectStatus(t, network, trade.Customs, "permit 1")
	expectStatus(t, network, trade.Port, "cleared")
	expectStatus(t, network, trade.Carrier, "cleared")
}
