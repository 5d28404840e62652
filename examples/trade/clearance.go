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
	setStatus(ctx, shipment, "cleared")
	notice, err := ctx.Send(contract.Request{To: Carrier, Payload: []byte(shipment), Timeout: 7 * 24 * time.Hour})
	if err != nil {
		// A callback that failed would hold up every later outcome from customs until the carrier is back.
		setStatus(ctx, shipment, "held")
	} else {
		ctx.Set("open/"+notice.Key, []byte(shipment))
	}
	return nil
}

// notCleared lets the shipment be declared again, whether it was customs or the carrier that said no.
func notCleared(ctx contract.Context, outcome contract.Outcome) error {
	setStatus(ctx, closeCall(ctx, outcome), "held")
	return nil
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
	if slices.Contains(restricted, declaration.Goods) {
		return nil, fmt.Errorf("%s may not be imported", declaration.Goods)
	}
	issued, _ := strconv.Atoi(string(ctx.Get("permits"))) // zero before the first
	number := strconv.Itoa(issued + 1)
	ctx.Set("permits", []byte(number))
	setStatus(ctx, declaration.Shipment, "permit "+number)
	return []byte("permit " + number), nil
}
