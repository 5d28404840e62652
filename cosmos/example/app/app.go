// Package app is the example chain: auth, bank, staking, Ferry's module and a payment module.
package app

import (
	"encoding/json"
	"fmt"

	"cosmossdk.io/log/v2"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/codec/address"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/std"
	storetypes "github.com/cosmos/cosmos-sdk/store/v2/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/types/msgservice"
	"github.com/cosmos/cosmos-sdk/x/auth"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	authtx "github.com/cosmos/cosmos-sdk/x/auth/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/cosmos/cosmos-sdk/x/bank"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/cosmos/cosmos-sdk/x/consensus"
	consensuskeeper "github.com/cosmos/cosmos-sdk/x/consensus/keeper"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	"github.com/cosmos/cosmos-sdk/x/staking"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/cosmos/cosmos-sdk/x/tx/signing"
	"github.com/cosmos/gogoproto/proto"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/cosmos/api/paymentv1"
	"tidewater.example/ferry/cosmos/example/payment"
	"tidewater.example/ferry/cosmos/x/ferry"
)

// App is the chain's state machine.
type App struct {
	*baseapp.BaseApp
	Codec    codec.Codec
	TxConfig client.TxConfig
	Modules  *module.Manager
	Bank     bankkeeper.Keeper
	Staking  *stakingkeeper.Keeper
	Ferry    *ferry.Keeper
}

// Config is what differs between the chains that run this app.
type Config struct {
	// Authority may change the modules' parameters. The example has no governance.
	Authority sdk.AccAddress
	// Contracts are hosted beside the payment module's.
	Contracts map[string]contract.Contract
}

var moduleAccounts = map[string][]string{
	authtypes.FeeCollectorName:     nil,
	stakingtypes.BondedPoolName:    {authtypes.Burner, authtypes.Staking},
	stakingtypes.NotBondedPoolName: {authtypes.Burner, authtypes.Staking},
}

// New loads the app from its database.
func New(config Config, logger log.Logger, db dbm.DB, options ...func(*baseapp.BaseApp)) (*App, error) {
	accountCodec, operatorCodec := address.NewBech32Codec(sdk.Bech32PrefixAccAddr),
		address.NewBech32Codec(sdk.Bech32PrefixValAddr)
	interfaces, err := codectypes.NewInterfaceRegistryWithOptions(codectypes.InterfaceRegistryOptions{
		ProtoFiles:     proto.HybridResolver,
		SigningOptions: signing.Options{AddressCodec: accountCodec, ValidatorAddressCodec: operatorCodec},
	})
	if err != nil {
		return nil, err
	}
	cdc := codec.NewProtoCodec(interfaces)
	a := &App{Codec: cdc, TxConfig: authtx.NewTxConfig(cdc, authtx.DefaultSignModes)}
	a.BaseApp = baseapp.NewBaseApp("example", logger, db, a.TxConfig.TxDecoder(), options...)
	a.SetInterfaceRegistry(interfaces)
	a.SetTxEncoder(a.TxConfig.TxEncoder())

	keys := storetypes.NewKVStoreKeys(authtypes.StoreKey, banktypes.StoreKey, stakingtypes.StoreKey,
		consensustypes.StoreKey, ferry.ModuleName)
	transient := storetypes.NewTransientStoreKey(ferry.TransientName)
	a.MountKVStores(keys)
	a.MountStores(transient)

	authority, blocked := config.Authority.String(), map[string]bool{payment.Escrow.String(): true}
	for name := range moduleAccounts {
		blocked[authtypes.NewModuleAddress(name).String()] = true
	}
	parameters := consensuskeeper.NewKeeper(cdc, runtime.NewKVStoreService(keys[consensustypes.StoreKey]), authority,
		runtime.EventService{})
	accounts := authkeeper.NewAccountKeeper(cdc, runtime.NewKVStoreService(keys[authtypes.StoreKey]),
		authtypes.ProtoBaseAccount,
		moduleAccounts, accountCodec, sdk.Bech32PrefixAccAddr, authority, authkeeper.WithUnorderedTransactions(true))
	a.Bank = bankkeeper.NewBaseKeeper(cdc, runtime.NewKVStoreService(keys[banktypes.StoreKey]), accounts, blocked,
		authority, logger)
	a.Staking = stakingkeeper.NewKeeper(cdc, runtime.NewKVStoreService(keys[stakingtypes.StoreKey]), accounts,
		a.Bank, authority,
		operatorCodec, address.NewBech32Codec(sdk.Bech32PrefixConsAddr))
	a.Ferry = ferry.NewKeeper(ferry.Config{
		Store: keys[ferry.ModuleName], Transient: transient, Staking: a.Staking, Authority: authority,
		Mempool: a.Mempool, Contracts: config.Contracts,
	})
	payments := payment.NewKeeper(a.Ferry, a.Bank, sdk.Bech32PrefixAccAddr)
	a.SetParamStore(parameters.ParamsStore)

	// This is also the order of their genesis and their blockers, so Ferry's comes after staking.
	a.Modules = module.NewManager(
		auth.NewAppModule(cdc, accounts, nil, nil),
		bank.NewAppModule(cdc, a.Bank, accounts, nil),
		staking.NewAppModule(cdc, a.Staking, accounts, a.Bank, nil),
		consensus.NewAppModule(cdc, parameters),
		ferry.NewAppModule(a.Ferry),
	)
	std.RegisterInterfaces(interfaces)
	module.NewBasicManagerFromManager(a.Modules, nil).RegisterInterfaces(interfaces)
	msgservice.RegisterMsgServiceDesc(interfaces, &paymentv1.Msg_serviceDesc)
	interfaces.RegisterImplementations((*sdk.Msg)(nil), &paymentv1.MsgPay{})
	paymentv1.RegisterMsgServer(a.MsgServiceRouter(), payments)
	if err := a.Modules.RegisterServices(module.NewConfigurator(cdc, a.MsgServiceRouter(),
		a.GRPCQueryRouter())); err != nil {
		return nil, err
	}

	checks, err := ante.NewAnteHandler(ante.HandlerOptions{
		AccountKeeper: accounts, BankKeeper: a.Bank, SignModeHandler: a.TxConfig.SignModeHandler(),
	})
	if err != nil {
		return nil, err
	}
	a.SetAnteHandler(a.Ferry.WrapAnteHandler(checks))
	proposals := baseapp.NewDefaultProposalHandler(a.Mempool(), a)
	a.SetProcessProposal(a.Ferry.WrapProcessProposal(a.TxDecode, proposals.ProcessProposalHandler()))
	a.SetInitChainer(a.initChain)
	a.SetPreBlocker(func(ctx sdk.Context, _ *abci.RequestFinalizeBlock) (*sdk.ResponsePreBlock, error) {
		return a.Modules.PreBlock(ctx)
	})
	a.SetBeginBlocker(a.Modules.BeginBlock)
	a.SetEndBlocker(a.Modules.EndBlock)
	return a, a.LoadLatestVersion()
}

func (a *App) initChain(ctx sdk.Context, request *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
	var state map[string]json.RawMessage
	if err := json.Unmarshal(request.AppStateBytes, &state); err != nil {
		return nil, fmt.Errorf("the genesis: %w", err)
	}
	return a.Modules.InitGenesis(ctx, a.Codec, state)
}
