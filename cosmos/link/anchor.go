package link

import (
	"context"
	"errors"
	"fmt"

	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	ics23 "github.com/cosmos/ics23/go"

	attestation "tidewater.example/ferry/chain/cosmos"
)

// Anchor is an encoded attestation.Anchor, with the size of the log that it proves.
type Anchor struct {
	Encoded []byte
	Blocks  uint64
}

// Anchor proves the module's log as it was after one of the chain's blocks. The node must have that
// block's state, and the commit of the next.
func (n *Node) Anchor(ctx context.Context, chainHeight int64) (Anchor, error) {
	// The RPC's own query would wait for any block that is running. This one does not.
	proven, err := cmtservice.NewServiceClient(n.GRPC).ABCIQuery(ctx, &cmtservice.ABCIQueryRequest{
		Path: "/store/" + attestation.StoreName + "/key", Data: []byte(attestation.HeadKey),
		Height: chainHeight, Prove: true,
	})
	if err != nil {
		return Anchor{}, err
	}
	steps := proven.GetProofOps().GetOps()
	if proven.Code != 0 || len(steps) != 2 {
		return Anchor{}, fmt.Errorf("the node cannot prove its state at height %d: %s", chainHeight, proven.Log)
	}
	var inStore, inChain ics23.CommitmentProof
	head, err := attestation.DecodeHead(proven.Value)
	err = errors.Join(err, inStore.Unmarshal(steps[0].Data), inChain.Unmarshal(steps[1].Data))
	if err != nil || inStore.GetExist() == nil || inChain.GetExist() == nil {
		return Anchor{}, fmt.Errorf("the chain has no Ferry ledger at height %d", chainHeight)
	}
	signed, err := n.SignedHeader(ctx, chainHeight+1)
	if err != nil {
		return Anchor{}, err
	}
	validators, err := n.Validators(ctx, chainHeight+1)
	if err != nil {
		return Anchor{}, err
	}
	anchor := attestation.Anchor{
		Signed: signed, Validators: validators, InStore: inStore.GetExist(), InChain: inChain.GetExist(),
	}
	encoded, err := anchor.Encode()
	return Anchor{encoded, head.Blocks}, err
}

// Validators returns those who sign one of the chain's blocks.
func (n *Node) Validators(ctx context.Context, chainHeight int64) ([]attestation.Validator, error) {
	const largestPage = 100
	var all []*types.Validator
	for page := 1; ; page++ {
		result, err := n.RPC.Validators(ctx, &chainHeight, &page, new(largestPage))
		if err != nil {
			return nil, err
		}
		if result.Total > attestation.MaxValidators {
			return nil, fmt.Errorf("the chain has %d validators, and a proof holds %d", result.Total,
				attestation.MaxValidators)
		}
		all = append(all, result.Validators...)
		if len(all) >= result.Total || len(result.Validators) == 0 {
			return attestation.ValidatorsOf(all)
		}
	}
}
