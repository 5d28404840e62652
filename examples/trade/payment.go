package trade

import (
	"encoding/json"
	"errors"
	"fmt"

	"tidewater.example/ferry/contract"
)

// OpeningBalance is what every account starts with, so that the example needs no deposits.
const OpeningBalance = 1000

// Account is the bank's answer to a query for an account's name.
type Account struct {
	Balance int64 `json:"balance"`
	Escrow  int64 `json:"escrow"`
}

// The bank's side.

// lockEscrow runs in the transaction that saves the call: there is never one without the other.
func lockEscrow(ctx contract.Context, call contract.Call) error {
	if call.To != Carrier {
		return fmt.Errorf("payments go to %s", Carrier)
	}
	payment, err := decode[Payment](call.Payload)
	if err != nil {
		return err
	}
	if payment.Shipment == "" || payment.Buyer == "" || payment.Seller == "" || payment.Amount <= 0 {
		return errors.New("a payment needs a shipment, a buyer, a seller and a positive amount")
	}
	ctx.Set("escrow/"+call.Key, call.Payload)
	return move(ctx, payment.Buyer, Account{Balance: -payment.Amount, Escrow: payment.Amount})
}

func payOut(ctx contract.Context, outcome contract.Outcome) error {
	return releaseEscrow(ctx, outcome.Key, func(p Payment) string { return p.Seller })
}

func refund(ctx contract.Context, outcome contract.Outcome) error {
	return releaseEscrow(ctx, outcome.Key, func(p Payment) string { return p.Buyer })
}

func releaseEscrow(ctx contract.Context, key string, to func(Payment) string) error {
	payment, err := decode[Payment](ctx.Get("escrow/" + key))
	if err != nil {
		return err
	}
	ctx.Delete("escrow/" + key)
	return errors.Join(
		move(ctx, payment.Buyer, Account{Escrow: -payment.Amount}),
		move(ctx, to(payment), Account{Balance: payment.Amount}))
}

// move adds change to an account. An error discards all that the handler wrote, so none needs undoing.
func move(ctx contract.Context, name string, change Account) error {
	stored, _ := queryAccount(ctx, []byte(name))
	account, err := decode[Account](stored)
	if err != nil {
		return err
	}
	if account.Balance+change.Balance < 0 {
		return fmt.Errorf("%s has only %d", name, account.Balance)
	}
	stored, err = json.Marshal(Account{account.Balance + change.Balance, account.Escrow + change.Escrow})
	ctx.Set("account/"+name, stored)
	return err
}

func queryAccount(state contract.Reader, name []byte) ([]byte, error) {
	if stored := state.Get("account/" + string(name)); stored != nil {
		return stored, nil
	}
	return json.Marshal(Account{Balance: OpeningBalance})
}

// The carrier's side.

func handleCargo(ctx contract.Context, call contract.Call) ([]byte, error) {
	// The broker fills in From, out of a verified seal, so it can be trusted.
	if call.From == Port {
		if shipment := string(call.Payload); status(ctx, shipment) == "" {
			setStatus(ctx, shipment, "cleared")
		}
		return nil, nil
	}
	if call.From != Bank {
		return nil, fmt.Errorf("only %s can pay for a release", Bank)
	}
	payment, err := decode[Payment](call.Payload)
	if err != nil {
		return nil, err
	}
	switch status(ctx, payment.Shipment) {
	case "":
		return nil, fmt.Errorf("shipment %s has not cleared customs: %w", payment.Shipment, contract.ErrNotReady)
	case "released":
		return nil, fmt.Errorf("shipment %s was already released", payment.Shipment)
	}
	setStatus(ctx, payment.Shipment, "released")
	return []byte("released"), nil
}
