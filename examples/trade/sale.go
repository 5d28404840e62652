package trade

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewater.example/ferry/contract"
)

// A sale is one deal that the bank makes. The seller is paid, the carrier releases the shipment, customs issues its
// permit and the port opens its gate, or none of that happens.
// Each contract only reserves, and then keeps or gives back.
//
// The deal's terms are the shipment's name. Each leg checks its own payload against them, so a bank that lies cannot
// have one shipment released on the permit of another.

// Sale returns a sale's legs and terms. Only the carrier learns the price, and only customs the goods.
func Sale(payment Payment, goods string) (legs []contract.Leg, terms []byte) {
	leg := func(to contract.Address, payload any) contract.Leg {
		encoded, _ := json.Marshal(payload) // The payloads are plain structs.
		return contract.Leg{To: to, Payload: encoded}
	}
	return []contract.Leg{
		leg(Carrier, payment), leg(Customs, Declaration{payment.Shipment, goods}),
		leg(Port, Declaration{Shipment: payment.Shipment}),
	}, []byte(payment.Shipment)
}

// isSale checks who takes part. A deal binds only its own legs, so a caller must not be able to leave one out.
func isSale(call contract.Call) bool {
	return call.From == Bank && slices.EqualFunc(call.Deal.Legs, []contract.Address{Carrier, Customs, Port},
		func(leg contract.Leg, to contract.Address) bool { return leg.To == to })
}

var errNoSale = fmt.Errorf("a sale is from %s to %s, %s and %s", Bank, Carrier, Customs, Port)

// shipmentOf reads any leg's payload.
func shipmentOf(payload []byte) string {
	named, _ := decode[Declaration](payload) // One that does not decode names none.
	return named.Shipment
}

// checkTerms also refuses a sale that has none, or a caller could leave them out.
func checkTerms(deal *contract.Deal, payload []byte) error {
	if shipment := shipmentOf(payload); shipment == "" || shipment != string(deal.Terms) {
		return fmt.Errorf("a sale's terms name its shipment, and this leg is of %.80q, not %.80q", shipment, deal.Terms)
	}
	return nil
}

// onTerms has a leg prepare only the shipment that all the others prepare.
func onTerms(prepare func(contract.Context, contract.Call) error) func(contract.Context, contract.Call) error {
	return func(ctx contract.Context, call contract.Call) error {
		if err := checkTerms(call.Deal, call.Payload); err != nil {
			return err
		}
		return prepare(ctx, call)
	}
}

func proposeOnTerms(ctx contract.Context, call contract.Call) error {
	if err := checkTerms(call.Deal, call.Deal.Legs[0].Payload); err != nil {
		return err
	}
	return proposeSale(ctx, call)
}

func proposeSale(ctx contract.Context, call contract.Call) error {
	if !isSale(call) {
		return errNoSale
	}
	call.Payload = call.Deal.Legs[0].Payload
	for _, leg := range call.Deal.Legs {
		if shipmentOf(leg.Payload) != shipmentOf(call.Payload) {
			return errors.New("a sale is of one shipment")
		}
	}
	return lockEscrow(ctx, call)
}

func reserved(state contract.Reader, shipment string) error {
	if state.Get("sale/"+shipment) != nil {
		return fmt.Errorf("shipment %s is being sold", shipment)
	}
	return nil
}

// unlessReserved keeps ordinary calls off a shipment that a sale has reserved.
func unlessReserved(
	execute func(contract.Context, contract.Call) ([]byte, error),
) func(contract.Context, contract.Call) ([]byte, error) {
	return func(ctx contract.Context, call contract.Call) ([]byte, error) {
		if err := reserved(ctx, shipmentOf(call.Payload)); err != nil {
			return nil, err
		}
		return execute(ctx, call)
	}
}

// reserve is the Prepare of the carrier and of the port.
func reserve(ctx contract.Context, call contract.Call) error {
	shipment := shipmentOf(call.Payload)
	switch known := status(ctx, shipment); {
	case !isSale(call):
		return errNoSale
	case known != "" && known != "held":
		return fmt.Errorf("shipment %s is already %s", shipment, known)
	}
	err := reserved(ctx, shipment)
	ctx.Set("sale/"+shipment, []byte(call.Deal.ID))
	return err
}

func release(ctx contract.Context, call contract.Call) error {
	setStatus(ctx, shipmentOf(call.Payload), "released")
	return giveBack(ctx, call)
}

func giveBack(ctx contract.Context, call contract.Call) error {
	ctx.Delete("sale/" + shipmentOf(call.Payload))
	ctx.Delete("inspection/" + shipmentOf(call.Payload))
	return nil
}

func declareUnsold(ctx contract.Context, call contract.Call) error {
	if shipment := shipmentOf(call.Payload); status(ctx, shipment) == "released" {
		return fmt.Errorf("shipment %s is already released", shipment)
	}
	return errors.Join(reserved(ctx, shipmentOf(call.Payload)), declare(ctx, call))
}

// The side of customs.

var inspected = []string{"medicine", "plants"}

// screen leaves its vote to an officer if the goods need one.
func screen(ctx contract.Context, call contract.Call) error {
	declaration, err := decode[Declaration](call.Payload)
	if err = errors.Join(err, reserve(ctx, call)); err != nil {
		return err
	}
	if slices.Contains(restricted, declaration.Goods) {
		return fmt.Errorf("%s may not be imported", declaration.Goods)
	}
	if !slices.Contains(inspected, declaration.Goods) {
		return nil
	}
	place, err := json.Marshal(contract.Completion{Pair: call.Pair, Index: call.Index})
	ctx.Set("inspection/"+declaration.Shipment, place)
	ctx.Log([]byte("inspect " + declaration.Shipment))
	return errors.Join(err, ctx.Defer())
}

// rule takes an officer's "pass SHIPMENT" or "fail SHIPMENT".
func rule(ctx contract.Context, in contract.Invocation) error {
	verb, shipment, _ := strings.Cut(string(in.Payload), " ")
	completion, err := decode[contract.Completion](ctx.Get("inspection/" + shipment))
	if err != nil || verb != "pass" && verb != "fail" {
		return errors.New("want pass or fail, and a shipment that awaits its inspection")
	}
	if ctx.Delete("inspection/" + shipment); verb == "fail" {
		// A leg that refuses gets no Abort.
		ctx.Delete("sale/" + shipment)
		completion.Refuse, completion.Result = true, []byte("failed by "+in.Token)
	}
	return ctx.Complete(completion)
}

func permit(ctx contract.Context, call contract.Call) error {
	_, err := inspect(ctx, call)
	return errors.Join(err, giveBack(ctx, call))
}
