package liar

import (
	"crypto/sha256"
	"fmt"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/ferry/internal/wire/codec"
)

// floodVotes is far more than a node keeps of one validator at one height.
const floodVotes = 2100

// Crowd tests the bounds of the other validators. Its peers take turns as the victim, which is sent each of the node's
// blocks in another form with the same hash. At some heights the rest get a flood of votes before its first prevote.
func (l *Liar) Crowd(peer int, message []byte) (told [][]byte) {
	r := codec.NewReader(message)
	kind, height, body := r.Byte(), r.Uint(), r.Rest()
	bodies, isVictim := [][]byte{body}, (height+uint64(peer))%3 == 0
	switch {
	case kind == proposalMessage && isVictim:
		l.learnChain(body)
		if twin, err := l.twin(body); err == nil {
			bodies[0] = twin
		}
	case kind == voteMessage && !isVictim && height%7 == 0:
		bodies = append(l.flood(body), body)
	default:
		return [][]byte{message}
	}
	for _, body := range bodies {
		told = append(told, append(codec.AppendUints([]byte{kind}, height), body...))
	}
	return told
}

// twin changes what a block's hash leaves out. It gives the parent's commit another round, or fills the block's one
// part with a field that no reader knows.
func (l *Liar) twin(body []byte) ([]byte, error) {
	signed, block, manifest, err := readProposal(body)
	if err != nil {
		return nil, err
	}
	var padding []byte
	if signed.Height/4%2 == 0 {
		block.LastCommit.Round++
	} else {
		room := make([]byte, int(types.BlockPartSizeBytes)-block.Size()-8)
		padding = protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), room)
	}
	key, err := l.signerOf(types.ProposalSignBytes(block.Header.ChainID, &signed), signed.Signature)
	if err != nil {
		return nil, err
	}
	return propose(key, signed, &block, padding, manifest)
}

// flood returns prevotes for blocks that nobody proposed, all in one place or each in a far round.
func (l *Liar) flood(body []byte) (votes [][]byte) {
	vote, signAgain, err := l.readOwnVote(body)
	if err != nil || vote.Type != cmtproto.PrevoteType || vote.Round > 0 {
		return nil
	}
	for i := range int32(floodVotes) {
		id := sha256.Sum256(fmt.Append(nil, i))
		vote.BlockID = cmtproto.BlockID{Hash: id[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: id[:]}}
		if vote.Height%2 == 0 {
			vote.Round = floodVotes + i
		}
		if encoded, err := signAgain(); err == nil {
			votes = append(votes, encoded)
		}
	}
	return votes
}
