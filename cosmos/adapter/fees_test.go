package adapter_test

import (
	"context"
	"testing"

	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
)

// dearAuth overstates the price of a byte, which comes with no proof.
type dearAuth struct {
	authtypes.UnimplementedQueryServer
	sound authtypes.QueryClient
}

func (*dearAuth) Params(context.Context, *authtypes.QueryParamsRequest) (*authtypes.QueryParamsResponse, error) {
	return &authtypes.QueryParamsResponse{Params: authtypes.Params{TxSizeCostPerByte: 1e9}}, nil
}

func (a *dearAuth) Bech32Prefix(
	ctx context.Context, asked *authtypes.Bech32PrefixRequest,
) (*authtypes.Bech32PrefixResponse, error) {
	return a.sound.Bech32Prefix(ctx, asked)
}

func (*dearAuth) AccountInfo(
	context.Context, *authtypes.QueryAccountInfoRequest,
) (*authtypes.QueryAccountInfoResponse, error) {
	return &authtypes.QueryAccountInfoResponse{Info: new(authtypes.BaseAccount)}, nil
}

type soundBank struct {
	banktypes.UnimplementedQueryServer
	sound banktypes.QueryClient
}

func (b *soundBank) SpendableBalanceByDenom(
	ctx context.Context, asked *banktypes.QuerySpendableBalanceByDenomRequest,
) (*banktypes.QuerySpendableBalanceByDenomResponse, error) {
	return b.sound.SpendableBalanceByDenom(ctx, asked)
}

func TestAFullNodeCannotRaiseItsAdaptersFees(t *testing.T) {
	t.Parallel()
	config := quickChain(t, 1)[0]
	run(t, config)
	misled, _ := behindLiar(t, patient(config))
	sound, beside := open(t, patient(config)), open(t, misled)
	reach(t, sound, 1)
	reach(t, beside, 1)
	_, want, err := sound.Funds(t.Context())
	must(t, err)
	if _, got, err := beside.Funds(t.Context()); got != want || err != nil {
		t.Errorf("beside a liar %s (%v), and in truth %s", got, err, want)
	}
}
