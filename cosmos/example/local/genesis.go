package local

import (
	"crypto/ed25519"
	"encoding/json"
	"time"

	"cosmossdk.io/math"
	cmttypes "github.com/cometbft/cometbft/types"
	sdked25519 "github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/adapter"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/example/app"
	"tidewater.example/ferry/cosmos/example/payment"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/cosmos/x/ferry"
)

const (
	// Funds is what the till, the admin and each node start with, of the payment module's coin and of stake.
	Funds = 1_000_000_000_000_000
	// Power is each validator's at genesis.
	Power = 100
)

// Root is the trust root of a new chain whose validators have these keys.
func Root(chainID string, validators []ed25519.PublicKey, unbonding time.Duration) broker.TrustRoot {
	root := attestation.Root{ChainID: chainID, ExpiresMs: time.Now().Add(ferry.TrustingPeriod(unbonding)).UnixMilli()}
	for _, key := range validators {
		root.Validators = append(root.Validators,
			attestation.Validator{Key: [ed25519.PublicKeySize]byte(key), Power: Power})
	}
	return root.TrustRoot()
}

// Genesis follows from the network file alone, so every node makes the same.
func Genesis(a *app.App, spec chain.Spec, nodes []chain.Node, unbonding time.Duration) (*cmttypes.GenesisDoc, error) {
	root, err := attestation.DecodeRoot(spec.Genesis.Root.Data)
	if err != nil {
		return nil, err
	}
	staking, bonded, err := stakingGenesis(root.Validators, unbonding)
	if err != nil {
		return nil, err
	}
	holders, adapters := []sdk.AccAddress{payment.Till, link.AddressOf(spec.Genesis.Admin[:])}, []string{}
	for _, node := range nodes {
		holders, adapters = append(holders, link.AddressOf(node.Key)),
			append(adapters, link.AddressOf(node.Key).String())
	}
	bank, accounts := banktypes.DefaultGenesisState(), authtypes.GenesisAccounts{}
	bank.Balances = []banktypes.Balance{{
		Address: authtypes.NewModuleAddress(stakingtypes.BondedPoolName).String(), Coins: sdk.Coins{bonded},
	}}
	for i, holder := range holders {
		coins := sdk.NewCoins(sdk.NewInt64Coin(payment.Denom, Funds), sdk.NewInt64Coin(sdk.DefaultBondDenom, Funds))
		bank.Balances = append(bank.Balances, banktypes.Balance{Address: holder.String(), Coins: coins})
		accounts = append(accounts, authtypes.NewBaseAccount(holder, nil, uint64(i), 0))
	}
	ledger := &modulev1.GenesisState{Params: adapter.ParamsOf(spec, adapters), Registry: spec.Genesis.Encode()}

	state := module.NewBasicManagerFromManager(a.Modules, nil).DefaultGenesis(a.Codec)
	state[authtypes.ModuleName] = a.Codec.MustMarshalJSON(authtypes.NewGenesisState(authtypes.DefaultParams(),
		accounts))
	state[banktypes.ModuleName] = a.Codec.MustMarshalJSON(bank)
	state[stakingtypes.ModuleName] = a.Codec.MustMarshalJSON(staking)
	state[ferry.ModuleName] = a.Codec.MustMarshalJSON(ledger)
	document := &cmttypes.GenesisDoc{
		ChainID: root.ChainID, GenesisTime: time.UnixMilli(root.ExpiresMs).Add(-ferry.TrustingPeriod(unbonding)).UTC(),
		ConsensusParams: cmttypes.DefaultConsensusParams(),
	}
	document.ConsensusParams.Block.MaxGas = -1
	if document.AppState, err = json.Marshal(state); err != nil {
		return nil, err
	}
	return document, document.ValidateAndComplete()
}

// stakingGenesis makes each key a validator, its own operator and its only delegator.
func stakingGenesis(
	validators []attestation.Validator, unbonding time.Duration,
) (*stakingtypes.GenesisState, sdk.Coin, error) {
	genesis, bonded := stakingtypes.DefaultGenesisState(), sdk.NewInt64Coin(sdk.DefaultBondDenom, 0)
	genesis.Params.UnbondingTime = unbonding
	for _, each := range validators {
		account := link.AddressOf(each.Key[:])
		validator, err := stakingtypes.NewValidator(sdk.ValAddress(account).String(),
			&sdked25519.PubKey{Key: each.Key[:]}, stakingtypes.Description{})
		if err != nil {
			return nil, bonded, err
		}
		validator.Status, validator.Tokens = stakingtypes.Bonded,
			sdk.TokensFromConsensusPower(each.Power, sdk.DefaultPowerReduction)
		validator.DelegatorShares = math.LegacyNewDecFromInt(validator.Tokens)
		genesis.Validators = append(genesis.Validators, validator)
		genesis.Delegations = append(genesis.Delegations,
			stakingtypes.NewDelegation(account.String(), validator.OperatorAddress, validator.DelegatorShares))
		bonded = bonded.AddAmount(validator.Tokens)
	}
	return genesis, bonded, nil
}
