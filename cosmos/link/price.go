package link

import (
	"context"
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
)

// A tariff is the chain that an account signs for, and what that charges for a transaction's byte.
type tariff struct {
	chainID string
	byteGas uint64
	// provenBy is nil if they are the node's word.
	provenBy *types.Header
}

// Prove makes the account sign for the chain of a header, and pay what that proves a byte to cost.
func (a *Account) Prove(ctx context.Context, trusted *types.Header) (failed error) {
	if a.tariff.Load().provenBy == trusted {
		return nil
	}
	// An app that is wired by injection names the store after the module, unless it says otherwise.
	for _, store := range []string{authtypes.StoreKey, authtypes.ModuleName} {
		value, err := a.node.leafIn(ctx, trusted, store, authtypes.ParamsKey)
		if err != nil {
			failed = errors.Join(failed, err)
			continue
		}
		var params authtypes.Params
		if err := params.Unmarshal(value); err != nil {
			return fmt.Errorf("the auth module's parameters: %w", err)
		}
		a.tariff.Store(&tariff{trusted.ChainID, params.TxSizeCostPerByte, trusted})
		return nil
	}
	return fmt.Errorf("the price of a transaction's bytes: %w", failed)
}
