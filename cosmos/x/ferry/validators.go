package ferry

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	sdked25519 "github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"tidewater.example/ferry/broker"
	attestation "tidewater.example/ferry/chain/cosmos"
)

// Staking is the part of the staking keeper that the module reads.
type Staking interface {
	IterateLastValidatorPowers(ctx context.Context, each func(operator sdk.ValAddress, power int64) (stop bool)) error
	GetValidator(ctx context.Context, operator sdk.ValAddress) (stakingtypes.Validator, error)
	UnbondingTime(ctx context.Context) (time.Duration, error)
}

// TrustingPeriod is how long a trust root lasts. The rest of the unbonding time is for punishing a false header.
func TrustingPeriod(unbonding time.Duration) time.Duration { return unbonding / 3 * 2 }

// nextRoot returns the root that the block at a height must rotate to, or nil if the present one still serves.
//
// After its end blocker, staking lists the validators of the block after next. The next header, which proves
// this block, is still signed by the earlier ones. So even a change of every validator is handed over (R14).
func (k *Keeper) nextRoot(ctx sdk.Context, present broker.TrustRoot, height uint64) (*broker.TrustRoot, error) {
	root, errRoot := attestation.DecodeRoot(present.Data)
	validators, errValidators := k.validators(ctx)
	unbonding, errUnbonding := k.config.Staking.UnbondingTime(ctx)
	if err := errors.Join(errRoot, errValidators, errUnbonding); err != nil {
		return nil, err
	}
	nowMs, periodMs := ctx.BlockTime().UnixMilli(), TrustingPeriod(unbonding).Milliseconds()
	// A root is renewed after a third of its period, and at once if the unbonding time was cut.
	leftMs := root.ExpiresMs - nowMs
	if leftMs > periodMs/3*2 && leftMs <= unbonding.Milliseconds() && root.ChainID == ctx.ChainID() &&
		!root.Drifted(validators) {
		return nil, nil
	}
	next := attestation.Root{
		ExpiresMs: nowMs + periodMs, After: height, ChainID: ctx.ChainID(), Validators: validators,
	}.TrustRoot()
	return &next, k.verifiers.CheckRoot(next)
}

func (k *Keeper) validators(ctx sdk.Context) (validators []attestation.Validator, err error) {
	errWalk := k.config.Staking.IterateLastValidatorPowers(ctx, func(operator sdk.ValAddress, power int64) bool {
		var key [ed25519.PublicKeySize]byte
		key, err = k.consensusKey(ctx, operator)
		validators = append(validators, attestation.Validator{Key: key, Power: power})
		return err != nil
	})
	return attestation.Usable(validators), errors.Join(err, errWalk)
}

func (k *Keeper) consensusKey(ctx sdk.Context, operator sdk.ValAddress) (key [ed25519.PublicKeySize]byte, err error) {
	validator, err := k.config.Staking.GetValidator(ctx, operator)
	if err != nil {
		return key, err
	}
	public, err := validator.ConsPubKey()
	if _, isEd25519 := public.(*sdked25519.PubKey); err != nil || !isEd25519 {
		return key, fmt.Errorf("validator %s has no Ed25519 key", operator)
	}
	copy(key[:], public.Bytes())
	return key, nil
}
