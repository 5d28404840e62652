package ferry

import (
	"context"
	"encoding/json"
	"fmt"

	"cosmossdk.io/core/appmodule"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	"github.com/cosmos/cosmos-sdk/types/msgservice"
	"github.com/grpc-ecosystem/grpc-gateway/runtime"

	"tidewater.example/ferry/cosmos/api/modulev1"
)

// AppModule goes into the app's module manager. Its end blocker must come after that of staking.
type AppModule struct{ keeper *Keeper }

var (
	_ module.AppModuleBasic   = AppModule{}
	_ module.HasGenesis       = AppModule{}
	_ module.HasServices      = AppModule{}
	_ appmodule.HasEndBlocker = AppModule{}
)

// NewAppModule returns the module of a keeper.
func NewAppModule(keeper *Keeper) AppModule { return AppModule{keeper} }

// Name implements module.HasName.
func (AppModule) Name() string { return ModuleName }

// ConsensusVersion implements module.HasConsensusVersion.
func (AppModule) ConsensusVersion() uint64 { return 1 }

// IsAppModule implements appmodule.AppModule.
func (AppModule) IsAppModule() {}

// IsOnePerModuleType implements appmodule.AppModule.
func (AppModule) IsOnePerModuleType() {}

// RegisterLegacyAminoCodec registers nothing, since the module's messages are signed in the direct mode.
func (AppModule) RegisterLegacyAminoCodec(*codec.LegacyAmino) {}

// RegisterGRPCGatewayRoutes registers nothing. Apps read the ledger through a Ferry gateway.
func (AppModule) RegisterGRPCGatewayRoutes(client.Context, *runtime.ServeMux) {}

// RegisterInterfaces implements module.AppModuleBasic.
func (AppModule) RegisterInterfaces(interfaces codectypes.InterfaceRegistry) {
	interfaces.RegisterImplementations((*sdk.Msg)(nil), &modulev1.MsgSubmit{}, &modulev1.MsgProposeKey{},
		&modulev1.MsgKeepAnchor{}, &modulev1.MsgJoin{}, &modulev1.MsgUpdateParams{})
	msgservice.RegisterMsgServiceDesc(interfaces, &modulev1.Msg_serviceDesc)
}

// RegisterServices implements module.HasServices.
func (m AppModule) RegisterServices(configurator module.Configurator) {
	modulev1.RegisterMsgServer(configurator.MsgServer(), messages(m))
	modulev1.RegisterQueryServer(configurator.QueryServer(), queries(m))
}

// DefaultGenesis is that of a chain which has not joined a network.
func (AppModule) DefaultGenesis(cdc codec.JSONCodec) json.RawMessage {
	return cdc.MustMarshalJSON(&modulev1.GenesisState{})
}

// ValidateGenesis implements module.HasGenesisBasics.
func (AppModule) ValidateGenesis(cdc codec.JSONCodec, _ client.TxEncodingConfig, encoded json.RawMessage) error {
	var genesis modulev1.GenesisState
	if err := cdc.UnmarshalJSON(encoded, &genesis); err != nil {
		return err
	}
	return checkGenesis(&genesis)
}

// InitGenesis implements module.HasGenesis.
func (m AppModule) InitGenesis(ctx sdk.Context, cdc codec.JSONCodec, encoded json.RawMessage) {
	var genesis modulev1.GenesisState
	cdc.MustUnmarshalJSON(encoded, &genesis)
	if err := m.keeper.InitGenesis(ctx, &genesis); err != nil {
		panic(fmt.Errorf("the genesis of module %s: %w", ModuleName, err))
	}
}

// ExportGenesis implements module.HasGenesis.
func (m AppModule) ExportGenesis(ctx sdk.Context, cdc codec.JSONCodec) json.RawMessage {
	return cdc.MustMarshalJSON(m.keeper.ExportGenesis(ctx))
}

// EndBlock implements appmodule.HasEndBlocker.
func (m AppModule) EndBlock(ctx context.Context) error {
	return m.keeper.EndBlock(sdk.UnwrapSDKContext(ctx))
}
