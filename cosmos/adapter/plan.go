package adapter

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/cometbft/cometbft/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/cosmos/x/ferry"
)

// askLimit bounds a command's wait for a chain's node.
const askLimit = 30 * time.Second

// Plan makes a trust root of a running chain's present validators, on the word of the first node. It tells the
// operator so on standard error, with what to compare.
func Plan(draft chain.Draft) (broker.TrustRoot, error) {
	settings := draft.Nodes[0].Settings
	node, err := link.Dial(settings[SettingRPC], settings[SettingGRPC])
	if err != nil {
		return broker.TrustRoot{}, fmt.Errorf("%w, as in --chain rpc=localhost:26657,grpc=localhost:9090", err)
	}
	defer node.Close()
	ctx, cancel := context.WithTimeout(context.Background(), askLimit)
	defer cancel()
	height, err := node.Height(ctx)
	if err != nil {
		return broker.TrustRoot{}, fmt.Errorf("%s: %w", settings[SettingRPC], err)
	}
	signed, err := node.SignedHeader(ctx, height)
	if err != nil {
		return broker.TrustRoot{}, err
	}
	validators, err := node.Validators(ctx, height+1, signed.NextValidatorsHash)
	if err != nil {
		return broker.TrustRoot{}, err
	}
	staking, err := stakingtypes.NewQueryClient(node.GRPC).Params(ctx, &stakingtypes.QueryParamsRequest{})
	if err != nil {
		return broker.TrustRoot{}, err
	}
	expires := signed.Time.Add(ferry.TrustingPeriod(staking.Params.UnbondingTime))
	root := attestation.Root{
		ChainID: signed.ChainID, ExpiresMs: expires.UnixMilli(), Validators: attestation.Usable(validators),
	}
	if err := (attestation.Verifier{}).CheckRoot(root.TrustRoot().Data); err != nil {
		return broker.TrustRoot{}, err
	}
	askToCompare(os.Stderr, "it is the first", signed.Header, root)
	return root.TrustRoot(), nil
}

// askToCompare gives the one hash that settles whether a root which nothing proves has the chain's validators.
func askToCompare(w io.Writer, why string, header *types.Header, root attestation.Root) {
	fmt.Fprintf(w, "Nothing on this machine proves this trust root, since %s. It expires at %s.\n"+
		"Before you use it, check with a node that you trust that block %d of chain %q has the hash %X.\n",
		why, expiryOf(root), header.Height, header.ChainID, []byte(header.Hash()))
}
