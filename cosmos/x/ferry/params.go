package ferry

import (
	"errors"
	"fmt"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

const (
	// DefaultStepGas is about what the SDK charges for the three small writes of a step.
	DefaultStepGas = 10_000
	// DefaultTransactionStepGas makes the largest transaction cost under 50 million in all.
	DefaultTransactionStepGas = 20_000_000
	// DefaultHandlerGas is some twenty transfers of coins.
	DefaultHandlerGas = 1_000_000
	// DefaultBlockHandlerGas keeps a block's handlers to about a second.
	DefaultBlockHandlerGas = 500_000_000

	// byteGas is the SDK's price for writing a byte. It also pays for a proof's signatures, each of
	// which takes over 100 bytes and would cost 590 in a transaction.
	byteGas = 30
	// maxStepGas keeps the sum for any transaction far from overflowing.
	maxStepGas = 1 << 32
)

// Gas is what the module charges for a transaction, beside what the chain charges for any.
func Gas(params *modulev1.Params, tx *broker.Tx) uint64 {
	return BytesGas(len(tx.Raw)) + stepsGas(params, tx)
}

// BytesGas is what the module charges for the bytes of a transaction or an anchor.
func BytesGas(size int) uint64 { return byteGas * uint64(size) }

func stepsGas(params *modulev1.Params, tx *broker.Tx) uint64 {
	steps := tx.Steps()
	if tx.Delivery != nil {
		steps = len(tx.Delivery.Bodies) + tx.Delivery.Messages()
	}
	return min(params.StepGas*uint64(max(steps, 1)), params.TransactionStepGas)
}

func interval(params *modulev1.Params) time.Duration {
	return time.Duration(params.BlockMs) * time.Millisecond
}

func checkParams(params *modulev1.Params) error {
	switch {
	case params == nil:
		return errors.New("the parameters are missing")
	case !broker.ValidName(params.Network) || !broker.ValidName(params.Ledger):
		return errors.New("the network's and the ledger's names are each " + broker.NameRule)
	case params.BlockMs < 1 || params.BlockMs > time.Hour.Milliseconds():
		return errors.New("block_ms must be between 1 and an hour")
	case params.BlockSteps < 2 || params.BlockSteps > 1<<30:
		return errors.New("block_steps must be between 2 and 2^30")
	case params.BlockBytes < broker.LeastBlockBytes || params.BlockBytes > 1<<30:
		return errors.New("block_bytes must be between 128 KiB and 1 GiB")
	case params.StepGas > maxStepGas || params.TransactionStepGas < params.StepGas:
		return errors.New("step_gas must be at most 2^32, and at most transaction_step_gas")
	case params.HandlerGas == 0 || params.BlockHandlerGas < params.HandlerGas:
		return errors.New("handler_gas must be positive, and at most block_handler_gas")
	case len(params.Adapters) == 0:
		return errors.New("the ledger needs an adapter's account, to propose its encryption key")
	}
	for _, adapter := range params.Adapters {
		if _, err := sdk.AccAddressFromBech32(adapter); err != nil {
			return fmt.Errorf("adapter %.100q: %w", adapter, err)
		}
	}
	return nil
}
