package link

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cometbft/cometbft/types"

	attestation "tidewater.example/ferry/chain/cosmos"
)

// Anchor is an encoded attestation.Anchor. Its other fields are the node's word until a trust root has checked that.
type Anchor struct {
	Encoded []byte
	Header  *types.Header
	Commit  *types.Commit
	Head    attestation.Head
}

// Anchor proves the module's log as it was after one of the chain's blocks. The node must have that
// block's state, and the commit of the next.
func (n *Node) Anchor(ctx context.Context, chainHeight int64) (_ Anchor, err error) {
	defer withstand(&err)
	inStore, inChain, err := n.proofs(ctx, chainHeight, attestation.StoreName, []byte(attestation.HeadKey))
	if err != nil {
		return Anchor{}, err
	}
	if inStore.GetExist() == nil {
		return Anchor{}, fmt.Errorf("the chain has no Ferry ledger at height %d", chainHeight)
	}
	head, err := attestation.DecodeHead(inStore.GetExist().Value)
	if err != nil {
		return Anchor{}, fmt.Errorf("the head of the chain's log: %w", err)
	}
	signed, err := n.SignedHeader(ctx, chainHeight+1)
	if err != nil {
		return Anchor{}, err
	}
	validators, err := n.Validators(ctx, signed.Height, signed.ValidatorsHash)
	if err != nil {
		return Anchor{}, err
	}
	anchor := attestation.Anchor{Signed: signed, Validators: validators, InStore: inStore.GetExist(), InChain: inChain}
	encoded, err := anchor.Encode()
	return Anchor{encoded, signed.Header, signed.Commit, head}, err
}

// SignedHeader returns one of the chain's headers with its commit, and checks no signature.
func (n *Node) SignedHeader(ctx context.Context, chainHeight int64) (_ types.SignedHeader, err error) {
	defer withstand(&err)
	result, err := n.RPC.Commit(ctx, &chainHeight)
	if err != nil {
		return types.SignedHeader{}, err
	}
	if result.Header == nil || result.Commit == nil || result.Height != chainHeight {
		return types.SignedHeader{}, fmt.Errorf("the node has no commit at height %d", chainHeight)
	}
	if err := result.Header.ValidateBasic(); err != nil {
		return types.SignedHeader{}, fmt.Errorf("%w: header %d: %w", errMalformed, chainHeight, err)
	}
	// CometBFT gives such a header an empty hash, which is also what a chain's first header has of its parent.
	if len(result.ValidatorsHash) == 0 {
		return types.SignedHeader{}, fmt.Errorf("%w: header %d names no validators", errMalformed, chainHeight)
	}
	return result.SignedHeader, nil
}

type validatorSet struct {
	hash       []byte
	validators []attestation.Validator
}

// Validators returns those who sign one of the chain's blocks, whom a header names by a hash. They must not be changed.
func (n *Node) Validators(
	ctx context.Context, chainHeight int64, hash []byte,
) (_ []attestation.Validator, err error) {
	defer withstand(&err)
	if last := n.lastSet.Load(); last != nil && bytes.Equal(last.hash, hash) {
		return last.validators, nil
	}
	validators, err := n.listValidators(ctx, chainHeight)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(attestation.HashOf(validators), hash) {
		return nil, fmt.Errorf("the node lists other validators for height %d than its header names", chainHeight)
	}
	n.lastSet.Store(&validatorSet{hash, validators})
	return validators, nil
}

func (n *Node) listValidators(ctx context.Context, chainHeight int64) ([]attestation.Validator, error) {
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
