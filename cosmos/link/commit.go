package link

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cometbft/cometbft/types"

	attestation "tidewater.example/ferry/chain/cosmos"
)

const (
	// fullCommitWait is within the time that an adapter gives to the reading of a block.
	fullCommitWait = 8 * time.Second
	fullCommitPoll = 50 * time.Millisecond
)

// SignedHeader returns one of the chain's headers with its commit.
//
// Of its last block a node gives only the first precommits that it saw. If one of those is early, which peers under
// older rules refuse, this waits for the next block, whose copy of the commit also has the slower validators'.
func (n *Node) SignedHeader(ctx context.Context, chainHeight int64) (types.SignedHeader, error) {
	for deadline := time.Now().Add(fullCommitWait); ; time.Sleep(fullCommitPoll) {
		result, err := n.RPC.Commit(ctx, &chainHeight)
		switch {
		case err != nil:
			return types.SignedHeader{}, err
		case result.Header == nil || result.Commit == nil:
			return types.SignedHeader{}, fmt.Errorf("the node has no commit at height %d", chainHeight)
		case result.CanonicalCommit || !slices.ContainsFunc(result.Commit.Signatures, attestation.IsEarly) ||
			time.Now().After(deadline):
			return result.SignedHeader, nil
		}
	}
}
