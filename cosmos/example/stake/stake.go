// Package stake changes the example chain's validators through ordinary staking transactions, for its tests.
package stake

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"cosmossdk.io/math"
	sdked25519 "github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/link"
)

// gas is more than any one staking message takes.
const gas = 400_000

func operator(key ed25519.PublicKey) string { return sdk.ValAddress(link.AddressOf(key)).String() }

func worth(power int64) sdk.Coin {
	return sdk.NewCoin(sdk.DefaultBondDenom, sdk.TokensFromConsensusPower(power, sdk.DefaultPowerReduction))
}

// Stand makes a node a candidate, with a power of 1.
func Stand(ctx context.Context, node *link.Node, key ed25519.PrivateKey) error {
	account, err := local.Account(ctx, node, key)
	if err != nil {
		return err
	}
	public, none := key.Public().(ed25519.PublicKey), math.LegacyZeroDec()
	msg, err := stakingtypes.NewMsgCreateValidator(operator(public), &sdked25519.PubKey{Key: public}, worth(1),
		stakingtypes.Description{Moniker: "candidate"}, stakingtypes.NewCommissionRates(none, none, none),
		math.OneInt())
	if err != nil {
		return err
	}
	if _, err := account.Send(ctx, gas, msg); err != nil {
		return err
	}
	return await(ctx, "the candidate", func() error {
		_, err := stakingtypes.NewQueryClient(node.GRPC).Validator(ctx,
			&stakingtypes.QueryValidatorRequest{ValidatorAddr: operator(public)})
		return err
	})
}

// Seats has the chain's authority set the number of validators.
func Seats(ctx context.Context, node *link.Node, authority *link.Account, seats uint32) error {
	staking := stakingtypes.NewQueryClient(node.GRPC)
	present, err := staking.Params(ctx, &stakingtypes.QueryParamsRequest{})
	if err != nil {
		return err
	}
	present.Params.MaxValidators = seats
	if _, err := authority.Send(ctx, gas,
		&stakingtypes.MsgUpdateParams{Authority: authority.Address, Params: present.Params}); err != nil {
		return err
	}
	return await(ctx, "the number of seats", func() error {
		now, err := staking.Params(ctx, &stakingtypes.QueryParamsRequest{})
		if err == nil && now.Params.MaxValidators != seats {
			return errors.New("it has not changed")
		}
		return err
	})
}

// Back adds power to each of the validators, all in one block.
func Back(ctx context.Context, delegator *link.Account, power int64, validators ...ed25519.PublicKey) error {
	var msgs []sdk.Msg
	for _, key := range validators {
		msgs = append(msgs, stakingtypes.NewMsgDelegate(delegator.Address, operator(key), worth(power)))
	}
	_, err := delegator.Send(ctx, gas*uint64(len(msgs)), msgs...)
	return err
}

func await(ctx context.Context, what string, check func() error) error {
	for {
		err := check()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s: %w", what, err)
		case <-time.After(20 * time.Millisecond):
		}
	}
}
