package comet

import (
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/wire/route"
)

// NameKey has a proposal of this validator name an encryption key, and reports whether it was one.
func (f Forger) NameKey(p *Packet, key route.PublicKey) bool {
	honest := must(decodeProposal(p.Height(), p.message().body))
	if honest.height == 1 || f.proposer(honest.height, honest.signed.Round) != f.self {
		return false
	}
	honest.choices.Key = key
	block := new(cmtproto.Block)
	must(0, block.Unmarshal(honest.part.Bytes))
	forged := newManifest(honest.height, honest.stamp, honest.choices, honest.limits, honest.txs)
	p.setBody(f.propose(honest.signed.Round, must(types.CommitFromProto(block.LastCommit)), forged).encode())
	return true
}
