package ferry_test

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"cosmossdk.io/math"
	sdked25519 "github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/example/local"
	"tidewater.example/ferry/cosmos/x/ferry"
)

// R22: staking takes a key that is no point of the curve, and one that anybody can sign for.
func TestARootIsRenewedWithoutAnUnusableKey(t *testing.T) {
	for _, key := range [][ed25519.PublicKeySize]byte{{2}, {}} {
		f, zero := newFixture(t), math.LegacyZeroDec()
		stake := sdk.NewCoin(sdk.DefaultBondDenom, sdk.DefaultPowerReduction)
		create, err := stakingtypes.NewMsgCreateValidator(sdk.ValAddress(f.admin).String(),
			&sdked25519.PubKey{Key: key[:]}, stake, stakingtypes.Description{Moniker: "typo"},
			stakingtypes.NewCommissionRates(zero, zero, zero), math.OneInt())
		must(t, err)
		f.want(f.block(f.sign(ampleGas, create)), nil)

		period := ferry.TrustingPeriod(local.DefaultUnbonding)
		f.now = time.Now().Add(period / 2)
		f.block()
		root, err := attestation.DecodeRoot(f.status().Root)
		must(t, err)
		if want := f.now.Add(period).UnixMilli(); root.ExpiresMs != want || len(root.Validators) != len(f.validators) {
			t.Errorf("beside key %x the root expires at %d with %d validators, want %d and %d", key, root.ExpiresMs,
				len(root.Validators), want, len(f.validators))
		}
	}
}

func TestJoinRefusesAnExpiredRoot(t *testing.T) {
	f := newFixture(t)
	var genesis modulev1.GenesisState
	f.Codec.MustUnmarshalJSON(f.genesis[ferry.ModuleName], &genesis)
	f.genesis[ferry.ModuleName] = ferry.AppModule{}.DefaultGenesis(f.Codec)
	f.newApp()
	f.initChain()
	late := f.context().WithChainID(chainID).WithBlockTime(time.Now().Add(local.DefaultUnbonding))
	if err := f.Ferry.Join(late, genesis.Params, genesis.Registry); err == nil ||
		!strings.Contains(err.Error(), "has expired") {
		t.Errorf("the join ends with %v", err)
	}
}
