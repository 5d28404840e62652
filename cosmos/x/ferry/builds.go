package ferry

import (
	"errors"
	"maps"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

// WrapProcessProposal returns the app's vote on a block, after the module's. The module votes against an upgrade of
// the ledger to versions that this program lacks. So one is planned only once a quorum can run it, and the
// ledger's admin cannot stop the chain (R17). An app that never calls this takes no upgrade.
// See journal/builds-that-differ.md.
func (k *Keeper) WrapProcessProposal(
	decode sdk.TxDecoder, inner sdk.ProcessProposalHandler,
) sdk.ProcessProposalHandler {
	k.votes = true
	return func(ctx sdk.Context, proposal *abci.RequestProcessProposal) (*abci.ResponseProcessProposal, error) {
		for _, encoded := range proposal.Txs {
			// What does not decode fails alike on every build.
			if tx, err := decode(encoded); err == nil && !k.mayAccept(ctx, tx) {
				return &abci.ResponseProcessProposal{Status: abci.ResponseProcessProposal_REJECT}, nil
			}
		}
		return inner(ctx, proposal)
	}
}

func (k *Keeper) mayAccept(ctx sdk.Context, tx sdk.Tx) bool {
	for _, msg := range tx.GetMsgs() {
		submit, isSubmit := msg.(*modulev1.MsgSubmit)
		if !isSubmit {
			continue
		}
		params, err := k.state(ctx).params()
		if err != nil {
			return false // A join earlier in this block could let it through unchecked.
		}
		if inner, err := k.parse(params, submit.Transaction); err == nil && k.broker(params).MayAccept(inner) != nil {
			return false
		}
	}
	return true
}

// dropped stands in for a contract that an upgrade of the chain has removed. Its services send nothing and execute
// nothing. Their outcomes wait, since they may hold escrow, until the contract is back or the admin waives them.
func dropped(version uint32) contract.Contract {
	refusal := errors.New(codeDropped)
	refuseOutcome := func(contract.Context, contract.Outcome) error { return refusal }
	return contract.Contract{
		Version:  version,
		Send:     func(contract.Context, contract.Call) error { return refusal },
		Execute:  func(contract.Context, contract.Call) ([]byte, error) { return nil, refusal },
		Callback: refuseOutcome, Rollback: refuseOutcome,
	}
}

// brokerOfBlocks is the broker with a stand-in for each contract that is in force and no longer in this program.
// It has none for a planned contract or for another version, so a node that was not upgraded still stops.
func (k *Keeper) brokerOfBlocks(params *modulev1.Params, registered *broker.Registry) *broker.Broker {
	// The broker keeps one Registry until it changes.
	if registered == k.withNoneDropped {
		return k.broker(params)
	}
	inForce := registered.InForce()
	maps.DeleteFunc(inForce.Contracts, func(name string, _ uint32) bool {
		_, present := k.contracts[name]
		return present
	})
	if len(inForce.Contracts) == 0 {
		k.withNoneDropped = registered
		return k.broker(params)
	}
	// No node can lose a contract, or move a dropped one on, without a restart.
	if k.withStandIns == nil {
		contracts := maps.Clone(k.contracts)
		for name, version := range inForce.Contracts {
			contracts[name] = dropped(version)
		}
		k.withStandIns = k.newBroker(params, contracts)
	}
	return k.withStandIns
}
