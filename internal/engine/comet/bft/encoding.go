package bft

import (
	"encoding/binary"
	"errors"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/wire/codec"
)

const (
	// MaxVoteBytes is more than EncodeVote gives.
	MaxVoteBytes = 256
	// MaxEncodedBytes bounds what Encode gives. A block is one part, and its commit must fit in the next block.
	MaxEncodedBytes = 2 * (binary.MaxVarintLen32 + int(types.BlockPartSizeBytes))
)

// Block is a manifest's hash as CometBFT's block, which is small enough to be one part. It is either a proposal,
// with its proposer's signature, or a decision, with the precommits that decided it.
type Block struct {
	ID       decide.BlockID
	Manifest decide.Hash
	// Round is the one in which it was proposed or decided.
	Round int32
	// Parent is the block that it follows, if it was read and does not begin an epoch.
	Parent decide.BlockID

	part     *types.Part
	proposal *types.Proposal
	commit   *types.Commit
	// read is what the part holds, if the block was read.
	read *types.Block
}

// Encode gives what ReadProposal or ReadDecision takes.
func (b *Block) Encode() []byte {
	var signed []byte
	if b.proposal != nil {
		signed = marshal(b.proposal.ToProto())
	} else {
		signed = marshal(b.commit.ToProto())
	}
	return codec.AppendBytes(codec.AppendBytes(nil, signed), b.part.Bytes)
}

// ReadProposal checks no signature.
func ReadProposal(r *codec.Reader, height int64) (*Block, error) {
	var message cmtproto.Proposal
	if err := message.Unmarshal(r.Bytes()); err != nil || message.Height != height {
		return nil, codec.ErrMalformed
	}
	proposal, err := types.ProposalFromProto(&message)
	if err != nil {
		return nil, err
	}
	b := &Block{ID: blockID(proposal.BlockID), Round: proposal.Round, proposal: proposal}
	return b, b.fill(r.Bytes(), proposal.BlockID)
}

// ReadDecision checks no signature.
func ReadDecision(r *codec.Reader, height int64) (*Block, error) {
	var message cmtproto.Commit
	if err := message.Unmarshal(r.Bytes()); err != nil || message.Height != height {
		return nil, codec.ErrMalformed
	}
	commit, err := types.CommitFromProto(&message)
	if err != nil {
		return nil, err
	}
	b := &Block{ID: blockID(commit.BlockID), Round: commit.Round, commit: commit}
	return b, b.fill(r.Bytes(), commit.BlockID)
}

// fill needs the very block that a proposal or commit names.
func (b *Block) fill(encoded []byte, named types.BlockID) error {
	var message cmtproto.Block
	if err := message.Unmarshal(encoded); err != nil {
		return err
	}
	block, err := types.BlockFromProto(&message)
	if err != nil {
		return err
	}
	parts := types.NewPartSetFromData(encoded, types.BlockPartSizeBytes)
	isNamed := named.Equals(types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()})
	holdsOneHash := len(block.Txs) == 1 && len(block.Txs[0]) == len(b.Manifest) && len(block.Evidence.Evidence) == 0
	if !isNamed || parts.Total() != 1 || !holdsOneHash {
		return errors.New("it does not hold the block that it names")
	}
	b.Manifest, b.Parent, b.part = decide.Hash(block.Txs[0]), blockID(block.LastBlockID), parts.GetPart(0)
	b.read = block
	return nil
}

// EncodeVote gives CometBFT's encoding, which with the chain's ID proves the vote to anyone.
func EncodeVote(vote decide.Vote) []byte { return marshal(cometVote(vote).ToProto()) }

// DecodeVote takes only a vote as an honest validator would make it. It checks no signature.
func DecodeVote(encoded []byte) (decide.Vote, error) {
	var message cmtproto.Vote
	if err := message.Unmarshal(encoded); err != nil {
		return decide.Vote{}, err
	}
	return voteFrom(&message)
}

func voteFrom(message *cmtproto.Vote) (decide.Vote, error) {
	vote, err := types.VoteFromProto(message)
	if err != nil {
		return decide.Vote{}, err
	}
	if !vote.Timestamp.Equal(voteTime(vote.Height)) || len(vote.Extension)+len(vote.ExtensionSignature) > 0 {
		return decide.Vote{}, errors.New("it is not a vote of this ledger")
	}
	return decide.Vote{
		Step: stepOf(message), Validator: decide.Address(vote.ValidatorAddress), Seat: vote.ValidatorIndex,
		Block: blockID(vote.BlockID), Signature: vote.Signature,
	}, vote.ValidateBasic()
}

func stepOf(vote *cmtproto.Vote) decide.Step {
	if vote.Type == cmtproto.PrevoteType {
		return decide.Step{Height: vote.Height, Round: vote.Round, Kind: decide.Prevote}
	}
	return decide.Step{Height: vote.Height, Round: vote.Round, Kind: decide.Precommit}
}

func blockID(id types.BlockID) (named decide.BlockID) {
	copy(named.Hash[:], id.Hash)
	copy(named.PartsHash[:], id.PartSetHeader.Hash)
	named.Parts = id.PartSetHeader.Total
	return named
}

func cometVote(vote decide.Vote) *types.Vote {
	theirs := &types.Vote{
		Type: cmtproto.PrecommitType, Height: vote.Height, Round: vote.Round, Timestamp: voteTime(vote.Height),
		ValidatorAddress: []byte(vote.Validator), ValidatorIndex: vote.Seat, Signature: vote.Signature,
	}
	if vote.Kind == decide.Prevote {
		theirs.Type = cmtproto.PrevoteType
	}
	if id := vote.Block; id != (decide.BlockID{}) {
		theirs.BlockID.Hash = id.Hash[:]
		theirs.BlockID.PartSetHeader = types.PartSetHeader{Total: id.Parts, Hash: id.PartsHash[:]}
	}
	return theirs
}

// marshal encodes one of CometBFT's messages. That fails only for a time that protobuf cannot hold, and
// every time here was decoded from protobuf or read from the clock.
func marshal(message interface{ Marshal() ([]byte, error) }) []byte {
	encoded, err := message.Marshal()
	if err != nil {
		panic(err)
	}
	return encoded
}
