package comet

import (
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// DropLimits takes the limits, and any orders with them, out of a proposal of this validator. Its draft keeps them.
func (f Forger) DropLimits(p *Packet) bool {
	honest := must(decodeProposal(p.Height(), p.message().body))
	if len(honest.limits) == 0 || f.proposer(honest.height, honest.signed.Round) != f.self {
		return false
	}
	var block cmtproto.Block
	must(0, block.Unmarshal(honest.part.Bytes))
	bare := newManifest(honest.height, honest.stamp, honest.choices, nil, honest.txs)
	p.setBody(f.propose(honest.signed.Round, must(types.CommitFromProto(block.LastCommit)), bare).encode())
	return true
}
