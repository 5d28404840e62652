package ferry

import (
	"errors"
	"fmt"

	sdk "github.com/cosmos/cosmos-sdk/types"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/api/modulev1"
)

// Join makes the chain a ledger, whose genesis is the registry in JSON. An upgrade handler may call it in
// place of a MsgJoin.
func (k *Keeper) Join(ctx sdk.Context, params *modulev1.Params, encodedRegistry []byte) error {
	genesis, err := checkJoin(params, encodedRegistry)
	if err != nil {
		return err
	}
	if root, _ := attestation.DecodeRoot(genesis.Root.Data); root.ChainID != ctx.ChainID() {
		return fmt.Errorf("the trust root is of chain %q, and this is %q", root.ChainID, ctx.ChainID())
	}
	// No peer would take the rotation that replaces it.
	if k.verifiers.CheckExpiry(genesis.Root, ctx.BlockTime().UnixMilli()) != nil {
		return errors.New("the trust root has expired: describe the ledger again, with `ferry member init`")
	}
	s := k.state(ctx)
	store := newBrokerStore(s)
	if err := k.broker(params).Genesis(store, *genesis); err != nil {
		return err
	}
	store.flush()
	s.save([]byte(paramsKey), params)
	return s.appendBlock(ctx, &ledgerv1.Block{TimeUnixMs: ctx.BlockTime().UnixMilli()})
}

func checkJoin(params *modulev1.Params, encodedRegistry []byte) (*broker.Genesis, error) {
	genesis, err := broker.DecodeRegistry(encodedRegistry)
	if err := errors.Join(checkParams(params), err); err != nil {
		return nil, err
	}
	if genesis.Root.Kind != attestation.Kind || len(genesis.Rotations) > 0 {
		return nil, fmt.Errorf("a new ledger has no rotations, and its trust root is of kind %q", attestation.Kind)
	}
	return genesis, errors.Join(genesis.Validate(), attestation.Verifier{}.CheckRoot(genesis.Root.Data))
}

func checkGenesis(genesis *modulev1.GenesisState) error {
	joins := genesis.Params != nil || len(genesis.Registry) > 0
	if joins && len(genesis.Entries) > 0 {
		return errors.New("a genesis has either a new ledger's parameters and registry, or an exported " +
			"ledger's entries")
	}
	for _, entry := range genesis.Entries {
		if entry == nil || len(entry.Key) == 0 || len(entry.Value) == 0 {
			return errors.New("an entry lacks its key or its value")
		}
	}
	if !joins {
		return nil
	}
	_, err := checkJoin(genesis.Params, genesis.Registry)
	return err
}

// InitGenesis starts a new ledger, takes over an exported one, or does nothing if the genesis is empty.
func (k *Keeper) InitGenesis(ctx sdk.Context, genesis *modulev1.GenesisState) error {
	if err := checkGenesis(genesis); err != nil {
		return err
	}
	if genesis.Params != nil {
		return k.Join(ctx, genesis.Params, genesis.Registry)
	}
	s := k.state(ctx)
	for _, entry := range genesis.Entries {
		s.Set(entry.Key, entry.Value)
	}
	k.allowLift(ctx)
	return nil
}

// Lift lets this block take a ledger whose rules are older than broker.OldestRules to those, and splits any old record
// that is too large for state sync. It is for the handler of the chain's upgrade that brings this version of the
// module, since every validator then runs it. It changes no other ledger.
func (k *Keeper) Lift(ctx sdk.Context) {
	k.state(ctx).splitOldRecords()
	k.allowLift(ctx)
}

func (k *Keeper) allowLift(ctx sdk.Context) { k.queue(ctx).Set([]byte(liftKey), []byte{1}) }

// ExportGenesis returns the whole ledger, with its open calls and its history.
func (k *Keeper) ExportGenesis(ctx sdk.Context) *modulev1.GenesisState {
	genesis := new(modulev1.GenesisState)
	entries := k.state(ctx).Iterator(nil, nil)
	defer entries.Close()
	for ; entries.Valid(); entries.Next() {
		genesis.Entries = append(genesis.Entries, &modulev1.Entry{Key: entries.Key(), Value: entries.Value()})
	}
	return genesis
}
