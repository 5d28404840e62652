package link

import (
	"context"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	ics23 "github.com/cosmos/ics23/go"

	attestation "tidewater.example/ferry/chain/cosmos"
)

// A node is asked again for a proof this often, and for this long, while it commits a block.
const commitPoll, commitLimit = 20 * time.Millisecond, 10 * time.Second

// Leaf returns a value of the module's store that a header proves, or nil if it proves that there is none. The state is
// that after the block before the header's.
func (n *Node) Leaf(ctx context.Context, trusted *types.Header, key []byte) ([]byte, error) {
	return n.leafIn(ctx, trusted, attestation.StoreName, key)
}

func (n *Node) leafIn(ctx context.Context, trusted *types.Header, store string, key []byte) ([]byte, error) {
	inStore, inChain, err := n.proofs(ctx, trusted.Height-1, store, key)
	if err != nil {
		return nil, err
	}
	value, err := checkLeaf(trusted, store, key, inStore, inChain)
	if err != nil {
		return nil, fmt.Errorf("header %d does not prove the node's answer for %.64q: %w", trusted.Height, key, err)
	}
	return value, nil
}

// checkLeaf goes from the header downward, so that nothing is checked against a root of the node's choosing.
func checkLeaf(
	trusted *types.Header, store string, key []byte, inStore *ics23.CommitmentProof, inChain *ics23.ExistenceProof,
) (value []byte, err error) {
	defer withstand(&err)
	if err := attestation.CheckNamedStore(trusted, store, inChain); err != nil {
		return nil, err
	}
	storeRoot := inChain.Value
	if absence := inStore.GetNonexist(); absence != nil {
		return nil, absence.Verify(ics23.IavlSpec, storeRoot, key)
	}
	value = inStore.GetExist().Value
	return value, inStore.GetExist().Verify(ics23.IavlSpec, storeRoot, key, value)
}

// proofs returns a proof of existence or of absence in a store, and one of that store. It checks neither.
func (n *Node) proofs(
	ctx context.Context, chainHeight int64, store string, key []byte,
) (_ *ics23.CommitmentProof, _ *ics23.ExistenceProof, err error) {
	defer withstand(&err)
	request := &cmtservice.ABCIQueryRequest{
		Path: "/store/" + store + "/key", Data: key, Height: chainHeight, Prove: true,
	}
	proven, err := n.askProof(ctx, request)
	// While the next block commits, IAVL's index lacks the keys that it deletes. The SDK then sets out to prove their
	// absence, and panics.
	began := time.Now()
	for err == nil && proven.Code == sdkerrors.ErrPanic.ABCICode() && time.Since(began) < commitLimit {
		time.Sleep(commitPoll)
		proven, err = n.askProof(ctx, request)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("the node gives no proof of its state at height %d: %w", chainHeight, err)
	}
	var inStore, inChain ics23.CommitmentProof
	steps := proven.GetProofOps().GetOps()
	if len(steps) != 2 || !proofShape.admits(steps[0].Data) || !proofShape.admits(steps[1].Data) ||
		inStore.Unmarshal(steps[0].Data) != nil || inChain.Unmarshal(steps[1].Data) != nil ||
		inStore.GetExist() == nil && inStore.GetNonexist() == nil || inChain.GetExist() == nil {
		return nil, nil, fmt.Errorf("the node cannot prove its state at height %d: %.400s", chainHeight, proven.Log)
	}
	return &inStore, inChain.GetExist(), nil
}
