package comet

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/network/identity"
)

// Smuggle adds a transaction to a proposal in this validator's turn, and reports whether it was that.
func (f Forger) Smuggle(p *Packet, tx []byte) bool {
	sent := must(decodeProposal(p.Height(), p.message().body))
	if f.proposer(sent.height, sent.signed.Round) != f.self {
		return false
	}
	block := new(cmtproto.Block)
	must(0, block.Unmarshal(sent.part.Bytes))
	longer := newManifest(sent.height, sent.stamp, sent.choices, sent.limits, append(sent.txs, sha256.Sum256(tx)))
	p.setBody(f.propose(sent.signed.Round, must(types.CommitFromProto(block.LastCommit)), longer).encode())
	return true
}

// Pretend has a report claim one more key, with the proof that was made for some other holder.
func (p *Packet) Pretend(key ed25519.PrivateKey) {
	var r report
	must(0, json.Unmarshal(p.message().body, &r))
	r.Keys = append(r.Keys, []byte(addressOf(key[ed25519.SeedSize:])))
	r.Proofs = append(r.Proofs, identity.ProvePossession(key, identity.PublicKey{}))
	p.setBody(must(json.Marshal(r)))
}
