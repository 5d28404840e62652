package trade

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"tidewater.example/ferry/contract"
)

// The port's side.

func declare(ctx contract.Context, call contract.Call) error {
	// Otherwise an app could tell the carrier that a shipment is cleared without asking customs.
	if call.To != Customs {
		return fmt.Errorf("declarations go to %s", Customs)
	}
	declaration, err := decode[Declaration](call.Payload)
	if err != nil {
		return err
	}
	if declaration.Shipment == "" {
		return errors.New("the declaration names no shipment")
	}
	if known := status(ctx, declaration.Shipment); known == "declared" || known == "cleared" {
		return fmt.Errorf("shipment %s is already %s", declaration.Shipment, known)
	}
	setStatus(ctx, declaration.Shipment, "declared")
	// An outcome carries its call's key but not its payload.
	ctx.Set("open/"+call.Key, []byte(declaration.Shipment))
	return nil
}

func cleared(ctx contract.Context, outcome contract.Outcome) error {
	shipment := closeCall(ctx, outcome)
	if outcome.To != Customs {
		return nil
	}
	// Customs has acted, and that stands whatever becomes of the notice to the carrier.
	ctx.Set("permit/"+shipment, outcome.Result)
	if err := tellCarrier(ctx, shipment); err != nil {
		// A callback that failed would hold up every later outcome from customs until the carrier is back.
		awaitDeclaration(ctx, shipment)
	}
	return nil
}

func tellCarrier(ctx contract.Context, shipment string) error {
	setStatus(ctx, shipment, "cleared")
	notice, err := ctx.Send(contract.Request{To: Carrier, Payload: []byte(shipment), Timeout: 7 * 24 * time.Hour})
	if err == nil {
		ctx.Set("open/"+notice.Key, []byte(shipment))
	}
	return err
}

// rolledBack is for a declaration and for a notice alike.
func rolledBack(ctx contract.Context, outcome contract.Outcome) error {
	awaitDeclaration(ctx, closeCall(ctx, outcome))
	return nil
}

// awaitDeclaration lets the shipment be declared again. If it has a permit, that only repeats the notice.
func awaitDeclaration(ctx contract.Context, shipment string) {
	if ctx.Get("permit/"+shipment) == nil {
		setStatus(ctx, shipment, "held")
	} else {
		setStatus(ctx, shipment, "cleared, carrier not told")
	}
}

func closeCall(ctx contract.Context, outcome contract.Outcome) (shipment string) {
	shipment = string(ctx.Get("open/" + outcome.Key))
	ctx.Delete("open/" + outcome.Key)
	return shipment
}

// The side of customs.

var restricted = []string{"ivory", "weapons"}

func inspect(ctx contract.Context, call contract.Call) ([]byte, error) {
	declaration, err := decode[Declaration](call.Payload)
	if err != nil {
		return nil, err
	}
	permit, goods := status(ctx, declaration.Shipment), ctx.Get("goods/"+declaration.Shipment)
	// Quoting keeps empty goods from being stored as none, which is what a permit of version 1 has.
	declared := strconv.Quote(declaration.Goods)
	switch {
	case permit == "":
		ctx.Set("goods/"+declaration.Shipment, []byte(declared))
		return issuePermit(ctx, declaration)
	case goods != nil && string(goods) != declared:
		return nil, fmt.Errorf("shipment %s already has %s, for %s", declaration.Shipment, permit, goods)
	}
	// Ferry runs each call once, but a second declaration is another call. Only this contract can know it for a repeat.
	return []byte(permit), nil
}

func issuePermit(ctx contract.Context, declaration Declaration) ([]byte, error) {
	if slices.Contains(restricted, declaration.Goods) {
		return nil, fmt.Errorf("%s may not be imported", declaration.Goods)
	}
	issued, _ := strconv.Atoi(string(ctx.Get("permits"))) // zero before the first
	number := strconv.Itoa(issued + 1)
	ctx.Set("permits", []byte(number))
	setStatus(ctx, declaration.Shipment, "permit "+number)
	return []byte("permit " + number), nil
}
