package lading_test

import (
	"fmt"
	"testing"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/contract/contracttest"
	"tidewater.example/ferry/examples/lading"
)

func TestABillAndItsPDFChangeHandsAgainstPayment(t *testing.T) {
	const seller, buyer = "exporter/desk", "importer/desk"
	contracts := lading.Contracts()
	network := contracttest.New(t, map[string]contract.Contract{
		lading.Carrier.String(): {}, lading.Registry.String(): contracts["titles"],
		lading.Bank.String(): contracts["accounts"], seller: contracts["trader"], buyer: contracts["trader"],
	})
	pdf, forged := contracttest.Document("%PDF 100 bags of coffee"), contracttest.Document("%PDF 900 bags of coffee")
	network.Call(contracttest.Call{
		From: lading.Carrier.String(), To: lading.Registry.String(), Attachments: []contract.Attachment{pdf},
		Payload: []byte(`{"Bill": "B1", "Holder": {"Ledger": "exporter", "Service": "desk"}}`),
	})
	if err := network.Invoke(buyer, "order", []byte("B1 400")); err != nil {
		t.Fatal(err)
	}
	sell := func(named, attached contract.Attachment, price int64, want string) {
		t.Helper()
		legs, terms := lading.Deal("B1", named, contract.Address{Ledger: "importer", Service: "desk"}, price)
		legs[2].Attachments[0] = attached
		outcome := network.Call(contracttest.Call{From: seller, Legs: legs, Terms: terms})
		network.Settle()
		show := func(service, key string) string { return string(network.Query(service, []byte(key))) }
		got := fmt.Sprintf("%s; held by %s; the buyer has the PDF: %t", outcome.Result,
			show(lading.Registry.String(), "holder/B1"), show(buyer, "pdf/B1") == pdf.ID)
		if got != want || show(seller, "pdf/B1") != pdf.ID {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	const unsold = "; held by exporter/desk; the buyer has the PDF: false"
	sell(forged, forged, 400, "the seller holds no such bill with that PDF"+unsold)
	sell(pdf, forged, 400, "the PDF of the terms has not come"+unsold)
	sell(pdf, pdf, 900, "the buyer has not ordered that bill at that price"+unsold)
	sell(pdf, pdf, 400, "; held by importer/desk; the buyer has the PDF: true")
	for trader, want := range map[string]string{seller: "1400", buyer: "600"} {
		if got := network.Query(lading.Bank.String(), []byte(trader)); string(got) != want {
			t.Errorf("%s has %s, want %s", trader, got, want)
		}
	}
}
