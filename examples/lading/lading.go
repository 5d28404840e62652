// Package lading is an example of documents: a bill of lading and its PDF change hands against payment.
//
// A carrier issues a bill to a holder, with its PDF attached. The holder sells it by one deal: a registry moves the
// title, a bank moves the money, and the buyer takes the PDF. All three happen, or none does. The buyer's leg cannot
// prepare until the PDF is whole in the buyer's own store, and the bank never sees it.
//
// The deal's terms name the PDF by its ID. The registry checks that against the bill, and the buyer against what came,
// so a seller cannot hand over another file.
package lading

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"tidewater.example/ferry/contract"
)

// Where the services live. A trader is any service that runs the contract "trader".
var (
	Carrier  = contract.Address{Ledger: "carrier", Service: "bills"}
	Registry = contract.Address{Ledger: "registry", Service: "titles"}
	Bank     = contract.Address{Ledger: "bank", Service: "accounts"}
)

// Opening is what each trader has at the bank to begin with.
const Opening = 1000

// Contracts returns the app's contracts by name. A query gives what is stored under its input.
func Contracts() map[string]contract.Contract {
	query := func(state contract.Reader, key []byte) ([]byte, error) { return state.Get(string(key)), nil }
	return map[string]contract.Contract{
		"titles": {
			Execute: issue, Prepare: onSale(lockTitle), Commit: onSale(moveTitle), Abort: onSale(unlockTitle),
			Query: query, ReadsTerms: true, ReadsAttachments: true,
		},
		"accounts": {
			Prepare: onSale(debit), Commit: onSale(paySeller), Abort: onSale(refund), Query: query, ReadsTerms: true,
		},
		"trader": {
			Execute: receive, Invoke: order,
			Prepare: onSale(accept), Commit: onSale(keep), Abort: onSale(reorder),
			Query: query, ReadsTerms: true, ReadsAttachments: true,
		},
	}
}

// Sale is a deal's terms.
type Sale struct {
	Bill, Buyer string
	// PDF is the document's ID.
	PDF   string
	Price int64

	seller string
	came   []contract.Attachment
}

// Deal returns the legs and terms by which a holder sells its bill. Only the buyer's leg has the PDF.
func Deal(bill string, pdf contract.Attachment, buyer contract.Address, price int64) ([]contract.Leg, []byte) {
	terms, _ := json.Marshal(Sale{Bill: bill, Buyer: buyer.String(), PDF: pdf.ID, Price: price})
	return []contract.Leg{{To: Registry}, {To: Bank}, {To: buyer, Attachments: []contract.Attachment{pdf}}}, terms
}

// onSale also checks who takes part. A deal binds only its own legs, so a seller must not be able to leave one out.
func onSale(handle func(contract.Context, Sale) error) func(contract.Context, contract.Call) error {
	return func(ctx contract.Context, call contract.Call) error {
		sale := Sale{seller: call.From.String(), came: call.Attachments}
		if err := json.Unmarshal(call.Deal.Terms, &sale); err != nil || sale.Price < 0 {
			return errors.New("the terms are no sale")
		}
		if !slices.EqualFunc(call.Deal.Legs, []string{Registry.String(), Bank.String(), sale.Buyer},
			func(leg contract.Leg, to string) bool { return leg.To.String() == to }) {
			return errors.New("a sale's legs are the registry, the bank and the buyer")
		}
		return handle(ctx, sale)
	}
}

// Issue is what the carrier sends to the registry, with the PDF attached.
type Issue struct {
	Bill   string
	Holder contract.Address
}

func issue(ctx contract.Context, call contract.Call) ([]byte, error) {
	var bill Issue
	if err := json.Unmarshal(call.Payload, &bill); err != nil || call.From != Carrier || len(call.Attachments) != 1 {
		return nil, errors.New("only the carrier issues a bill, with one PDF")
	} else if ctx.Get("pdf/"+bill.Bill) != nil {
		return nil, errors.New("the bill is issued already")
	}
	ctx.Set("pdf/"+bill.Bill, []byte(call.Attachments[0].ID))
	ctx.Set("holder/"+bill.Bill, []byte(bill.Holder.String()))
	// A handler passes a document on by its ID, and never sees its bytes.
	_, err := ctx.Send(contract.Request{To: bill.Holder, Payload: []byte(bill.Bill), Attachments: call.Attachments})
	return nil, err
}

func lockTitle(ctx contract.Context, sale Sale) error {
	if string(ctx.Get("holder/"+sale.Bill)) != sale.seller || string(ctx.Get("pdf/"+sale.Bill)) != sale.PDF {
		return errors.New("the seller holds no such bill with that PDF")
	}
	ctx.Delete("holder/" + sale.Bill)
	return nil
}

func moveTitle(ctx contract.Context, sale Sale) error {
	ctx.Set("holder/"+sale.Bill, []byte(sale.Buyer))
	return nil
}

func unlockTitle(ctx contract.Context, sale Sale) error {
	ctx.Set("holder/"+sale.Bill, []byte(sale.seller))
	return nil
}

func book(ctx contract.Context, trader string, amount int64) error {
	balance, err := strconv.ParseInt(string(ctx.Get(trader)), 10, 64)
	if err != nil {
		balance = Opening
	}
	if balance+amount < 0 {
		return fmt.Errorf("%s has too little", trader)
	}
	ctx.Set(trader, strconv.AppendInt(nil, balance+amount, 10))
	return nil
}

// debit needs no mandate, since the buyer is a leg and may refuse.
func debit(ctx contract.Context, sale Sale) error     { return book(ctx, sale.Buyer, -sale.Price) }
func refund(ctx contract.Context, sale Sale) error    { return book(ctx, sale.Buyer, sale.Price) }
func paySeller(ctx contract.Context, sale Sale) error { return book(ctx, sale.seller, sale.Price) }

// receive takes a new bill from the registry.
func receive(ctx contract.Context, call contract.Call) ([]byte, error) {
	if call.From != Registry || len(call.Attachments) != 1 {
		return nil, errors.New("only the registry sends a bill, with one PDF")
	}
	ctx.Set("pdf/"+string(call.Payload), []byte(call.Attachments[0].ID))
	return nil, nil
}

// order takes the buyer's own word, "BILL PRICE", that it will buy once.
func order(ctx contract.Context, in contract.Invocation) error {
	ctx.Set("order/"+string(in.Payload), []byte("open"))
	return nil
}

func (s Sale) order() string { return fmt.Sprintf("order/%s %d", s.Bill, s.Price) }

func accept(ctx contract.Context, sale Sale) error {
	if ctx.Get(sale.order()) == nil {
		return errors.New("the buyer has not ordered that bill at that price")
	} else if len(sale.came) != 1 || sale.came[0].ID != sale.PDF {
		return errors.New("the PDF of the terms has not come")
	}
	ctx.Delete(sale.order())
	return nil
}

func keep(ctx contract.Context, sale Sale) error {
	ctx.Set("pdf/"+sale.Bill, []byte(sale.PDF))
	return nil
}

func reorder(ctx contract.Context, sale Sale) error {
	ctx.Set(sale.order(), []byte("open"))
	return nil
}
