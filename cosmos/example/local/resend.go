package local

import (
	"time"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/libs/bits"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
)

const resendAfter = 2 * time.Second

// keepResending sends a decided block again to a node that goes on waiting for it, until the switch stops.
//
// CometBFT marks a part as held after it has sent it. That can overwrite the word of a node that has just dropped the
// part, which then waits for ever if it has no other link. See journal/bugs/example-full-node-stays-behind.md.
func keepResending(links *p2p.Switch) {
	waitsAt := map[p2p.ID]int64{}
	for ticks := time.Tick(resendAfter); ; {
		select {
		case <-links.Quit():
			return
		case <-ticks:
		}
		for _, other := range links.Peers().Copy() {
			state := other.Get(cmttypes.PeerStateKey).(*consensus.PeerState)
			at := state.GetRoundState()
			if at.Step != cstypes.RoundStepCommit || !at.ProposalBlockParts.IsFull() {
				continue
			}
			if waitsAt[other.ID()] == at.Height {
				state.ApplyNewValidBlockMessage(&consensus.NewValidBlockMessage{
					Height: at.Height, Round: at.Round, IsCommit: true,
					BlockPartSetHeader: at.ProposalBlockPartSetHeader,
					BlockParts:         bits.NewBitArray(int(at.ProposalBlockPartSetHeader.Total)),
				})
			}
			waitsAt[other.ID()] = at.Height
		}
	}
}
