// Package trade is an example app on four ledgers, written against Ferry's public packages alone.
//
// A port asks customs to clear a shipment, and tells the carrier once it is cleared. A bank takes the
// buyer's money into escrow and asks the carrier to release the shipment. If the carrier does, the
// seller is paid; if the call is rolled back for any reason, the buyer is refunded. Payloads are JSON.
//
// In sale.go the four do all of that as one deal, which may wait for an inspection.
package trade

import (
	"encoding/json"
	"errors"
	"fmt"

	"tidewater.example/ferry/contract"
)

// Where the services live. Each runs the contract that has its ledger's name.
var (
	Port    = contract.Address{Ledger: "port", Service: "gate"}
	Customs = contract.Address{Ledger: "customs", Service: "clearance"}
	Bank    = contract.Address{Ledger: "bank", Service: "payments"}
	Carrier = contract.Address{Ledger: "carrier", Service: "cargo"}
)

// Contracts returns the app's contracts by name.
func Contracts() map[string]contract.Contract {
	return map[string]contract.Contract{
		"port": {
			Send: exact(declareUnsold), Callback: cleared, Rollback: rolledBack,
			Prepare: exact(onTerms(reserve)), Commit: release, Abort: giveBack, ReadsTerms: true,
			Query: queryStatus, Version: 4, Previous: &portV3,
		},
		"customs": {
			Execute: exactly(unlessReserved(inspect)), Invoke: rule,
			Prepare: exact(onTerms(screen)), Commit: permit, Abort: giveBack, ReadsTerms: true,
			Query: queryStatus, Version: 4, Previous: &customsV3,
		},
		"bank": {
			Send: exact(lockEscrow), Propose: exact(proposeOnTerms), ReadsTerms: true,
			Callback: payOut, Rollback: refund,
			Query: queryAccount, Version: 3, Previous: &bankV2,
		},
		"carrier": {
			Execute: exactly(unlessReserved(handleCargo)),
			Prepare: exact(onTerms(reserve)), Commit: release, Abort: giveBack, ReadsTerms: true,
			Query: queryStatus, Version: 3, Previous: &carrierV2,
		},
	}
}

// Declaration is what the port sends to customs.
type Declaration struct {
	Shipment string `json:"shipment"`
	Goods    string `json:"goods"`
}

// Payment is what the bank sends to the carrier.
type Payment struct {
	Shipment string `json:"shipment"`
	Buyer    string `json:"buyer"`
	Seller   string `json:"seller"`
	Amount   int64  `json:"amount"`
}

func decode[T any](payload []byte) (value T, err error) {
	if err := json.Unmarshal(payload, &value); err != nil {
		return value, fmt.Errorf("the payload is not a %T: %w", value, err)
	}
	return value, nil
}

func status(state contract.Reader, shipment string) string {
	return string(state.Get("shipment/" + shipment))
}

func setStatus(ctx contract.Context, shipment, status string) {
	ctx.Set("shipment/"+shipment, []byte(status))
}

// queryStatus answers with what a ledger knows of the shipment that the input names.
func queryStatus(state contract.Reader, shipment []byte) ([]byte, error) {
	if known := status(state, string(shipment)); known != "" {
		return []byte(known), nil
	}
	return nil, errors.New("no such shipment")
}
