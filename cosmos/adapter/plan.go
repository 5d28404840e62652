package adapter

import (
	"context"
	"fmt"
	"time"

	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	attestation "tidewater.example/ferry/chain/cosmos"
	"tidewater.example/ferry/cosmos/link"
	"tidewater.example/ferry/cosmos/x/ferry"
)

// askLimit bounds a command's wait for a chain's node.
const askLimit = 30 * time.Second

// Plan makes a trust root of a running chain's present validators, on the word of the first node.
func Plan(draft chain.Draft) (broker.TrustRoot, error) {
	settings := draft.Nodes[0].Settings
	node, err := link.Dial(settings[SettingRPC], settings[SettingGRPC])
	if err != nil {
		return broker.TrustRoot{}, fmt.Errorf("%w, as in --chain rpc=localhost:26657,grpc=localhost:9090", err)
	}
	defer node.Close()
	ctx, cancel := context.WithTimeout(context.Background(), askLimit)
	defer cancel()
	status, err := node.RPC.Status(ctx)
	if err != nil {
		return broker.TrustRoot{}, err
	}
	if status.SyncInfo.CatchingUp {
		return broker.TrustRoot{}, fmt.Errorf("the node at %s is catching up", settings[SettingRPC])
	}
	validators, err := node.Validators(ctx, status.SyncInfo.LatestBlockHeight+1)
	if err != nil {
		return broker.TrustRoot{}, err
	}
	staking, err := stakingtypes.NewQueryClient(node.GRPC).Params(ctx, &stakingtypes.QueryParamsRequest{})
	if err != nil {
		return broker.TrustRoot{}, err
	}
	expires := status.SyncInfo.LatestBlockTime.Add(ferry.TrustingPeriod(staking.Params.UnbondingTime))
	root := attestation.Root{
		ChainID: status.NodeInfo.Network, ExpiresMs: expires.UnixMilli(), Validators: attestation.Usable(validators),
	}.TrustRoot()
	return root, attestation.Verifier{}.CheckRoot(root.Data)
}
