package adapter

import (
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/x/ferry"
)

// ParamsOf gives the module's parameters for a ledger of the network file. The adapters are its nodes' accounts.
func ParamsOf(spec chain.Spec, adapters []string) *modulev1.Params {
	return &modulev1.Params{
		Network: spec.Network, Ledger: spec.Ledger, Adapters: adapters,
		BlockMs: spec.Interval.Milliseconds(), EmptyBlocks: spec.EmptyBlocks,
		BlockSteps: int64(spec.BlockSteps), BlockBytes: int64(spec.BlockBytes),
		StepGas: ferry.DefaultStepGas, TransactionStepGas: ferry.DefaultTransactionStepGas,
		HandlerGas: ferry.DefaultHandlerGas, BlockHandlerGas: ferry.DefaultBlockHandlerGas,
	}
}
