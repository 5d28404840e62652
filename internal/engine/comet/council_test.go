package comet

import (
	"crypto/ed25519"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/network/identity"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/codec"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// council is a validator set whose keys a test holds, so that it can speak for any of them.
type council struct {
	*bft.Epoch
	keys map[address]ed25519.PrivateKey
}

func newCouncil(size int) council {
	c := council{keys: map[address]ed25519.PrivateKey{}}
	var public []ed25519.PublicKey
	for i := range size {
		key := identity.NewKey()
		public = append(public, key.Public().(ed25519.PublicKey))
		c.keys[bft.AddressOf(public[i])] = key
	}
	c.Epoch = bft.NewEpoch(hash{}, attest.Root(public))
	return c
}

// blockOf encodes CometBFT's block for a manifest, with the header and parent of another if that is not nil.
func blockOf(m *manifest, like *candidate) ([]byte, types.BlockID) {
	block := types.MakeBlock(m.height, types.Txs{m.id[:]}, new(types.Commit), nil)
	block.Version.Block, block.ValidatorsHash, block.ProposerAddress = version.BlockProtocol, m.id[:], m.id[:20]
	if like != nil {
		r, message := codec.NewReader(like.Encode()), new(cmtproto.Block)
		r.Bytes()
		must(0, message.Unmarshal(r.Bytes()))
		model := must(types.BlockFromProto(message))
		model.DataHash = block.DataHash
		block.Header, block.LastCommit = model.Header, model.LastCommit
	}
	encoded := must(must(block.ToProto()).Marshal())
	parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	return encoded, types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}
}

// propose encodes a proposal of a manifest, in the place of another or else in round 0.
func (c council) propose(m *manifest, instead *candidate) []byte {
	block, id := blockOf(m, instead)
	signed := types.NewProposal(m.height, 0, -1, id).ToProto()
	if instead != nil {
		signed.Round = instead.Round
	}
	key := c.keys[c.Proposer(m.height, signed.Round)]
	signed.Signature = ed25519.Sign(key, types.ProposalSignBytes(c.ChainID, signed))
	return append(codec.AppendBytes(codec.AppendBytes(nil, must(signed.Marshal())), block), m.encoded...)
}

// decisionOf has no valid precommit.
func decisionOf(m *manifest) *candidate {
	block, id := blockOf(m, nil)
	commit := &types.Commit{Height: m.height, BlockID: id, Signatures: []types.CommitSig{types.NewCommitSigAbsent()}}
	encoded := codec.AppendBytes(codec.AppendBytes(nil, must(commit.ToProto().Marshal())), block)
	return must(decodeCandidate(bft.ReadDecision, m.height, append(encoded, m.encoded...)))
}
