package link

import (
	"context"
	"errors"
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
func (n *Node) Leaf(ctx context.Context, trusted *types.Header, key []byte) (value []byte, err error) {
	inStore, inChain, err := n.proofs(ctx, trusted.Height-1, key)
	if err != nil {
		return nil, err
	}
	storeRoot := inChain.Value
	if absence := inStore.GetNonexist(); absence != nil {
		err = absence.Verify(ics23.IavlSpec, storeRoot, key)
	} else {
		value = inStore.GetExist().Value
		err = inStore.GetExist().Verify(ics23.IavlSpec, storeRoot, key, value)
	}
	if err := errors.Join(err, attestation.CheckStore(trusted, inChain)); err != nil {
		return nil, fmt.Errorf("header %d does not prove the node's answer for %.64q: %w", trusted.Height, key, err)
	}
	return value, nil
}

// proofs returns a proof of existence or of absence in the module's store, and one of that store. It checks neither.
func (n *Node) proofs(
	ctx context.Context, chainHeight int64, key []byte,
) (*ics23.CommitmentProof, *ics23.ExistenceProof, error) {
	// The RPC's own query would wait for any block that is running. This one does not.
	client, request := cmtservice.NewServiceClient(n.GRPC), &cmtservice.ABCIQueryRequest{
		Path: "/store/" + attestation.StoreName + "/key", Data: key, Height: chainHeight, Prove: true,
	}
	proven, err := client.ABCIQuery(ctx, request)
	// While the next block commits, IAVL's index lacks the keys that it deletes. The SDK then sets out to prove their
	// absence, and panics.
	began := time.Now()
	for err == nil && proven.Code == sdkerrors.ErrPanic.ABCICode() && time.Since(began) < commitLimit {
		time.Sleep(commitPoll)
		proven, err = client.ABCIQuery(ctx, request)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("the node gives no proof of its state at height %d: %w", chainHeight, err)
	}
	var inStore, inChain ics23.CommitmentProof
	steps := proven.GetProofOps().GetOps()
	if len(steps) != 2 || inStore.Unmarshal(steps[0].Data) != nil || inChain.Unmarshal(steps[1].Data) != nil ||
		inStore.GetExist() == nil && inStore.GetNonexist() == nil || inChain.GetExist() == nil {
		return nil, nil, fmt.Errorf("the node cannot prove its state at height %d: %.400s", chainHeight, proven.Log)
	}
	return &inStore, inChain.GetExist(), nil
}
