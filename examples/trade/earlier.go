package trade

import "tidewater.example/ferry/contract"

// Ledgers run these until their admins move them on, so they must not change. Do not copy them: the port forgets a
// clearance when it cannot tell the carrier, and customs then gives the shipment a second permit.
var (
	portV1 = contract.Contract{
		Send: declare, Query: queryStatus,
		Callback: func(ctx contract.Context, outcome contract.Outcome) error {
			if shipment := closeCall(ctx, outcome); outcome.To == Customs && tellCarrier(ctx, shipment) != nil {
				setStatus(ctx, shipment, "held")
			}
			return nil
		},
		Rollback: func(ctx contract.Context, outcome contract.Outcome) error {
			setStatus(ctx, closeCall(ctx, outcome), "held")
			return nil
		},
	}
	customsV1 = contract.Contract{
		Query: queryStatus,
		Execute: func(ctx contract.Context, call contract.Call) ([]byte, error) {
			declaration, err := decode[Declaration](call.Payload)
			if err != nil {
				return nil, err
			}
			return issuePermit(ctx, declaration)
		},
	}
)

// These take no part in sales, and must not change either.
var (
	portV2 = contract.Contract{
		Send: declare, Callback: cleared, Rollback: rolledBack, Query: queryStatus, Version: 2, Previous: &portV1,
	}
	customsV2 = contract.Contract{Execute: inspect, Query: queryStatus, Version: 2, Previous: &customsV1}
	bankV1    = contract.Contract{Send: lockEscrow, Callback: payOut, Rollback: refund, Query: queryAccount}
	carrierV1 = contract.Contract{Execute: handleCargo, Query: queryStatus}
)

// These take the bank's word that a sale's legs are of one shipment, and must not change either.
var (
	portV3 = contract.Contract{
		Send: declareUnsold, Callback: cleared, Rollback: rolledBack,
		Prepare: reserve, Commit: release, Abort: giveBack, Query: queryStatus, Version: 3, Previous: &portV2,
	}
	customsV3 = contract.Contract{
		Execute: unlessReserved(inspect), Invoke: rule,
		Prepare: screen, Commit: permit, Abort: giveBack, Query: queryStatus, Version: 3, Previous: &customsV2,
	}
	bankV2 = contract.Contract{
		Send: lockEscrow, Propose: proposeSale, Callback: payOut, Rollback: refund,
		Query: queryAccount, Version: 2, Previous: &bankV1,
	}
	carrierV2 = contract.Contract{
		Execute: unlessReserved(handleCargo),
		Prepare: reserve, Commit: release, Abort: giveBack, Query: queryStatus, Version: 2, Previous: &carrierV1,
	}
)
