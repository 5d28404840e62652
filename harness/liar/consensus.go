package liar

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/codec"
)

// The liar speaks the validators' wire format for itself, as any other program would have to. A message is a
// kind, a height and a body.
const (
	consensusLane = 0

	reportMessage    = 1
	proposalMessage  = 3
	voteMessage      = 4
	signatureMessage = 6
)

// plot is what the liar does with a turn to propose.
type plot int

const (
	// split shows half of the peers an empty block, and censor shows it to all, so that it is decided.
	split plot = iota
	censor
	// phantom proposes a transaction that nobody can have.
	phantom
	// silence sends the draft, which has the peers wait, and never the proposal.
	silence
)

// plots are taken in order. Every other one makes a block, since a validator that only wastes its turns is soon
// passed over.
var plots = [...]plot{phantom, censor, split, censor, silence, censor}

var (
	errUnchanged = errors.New("the message goes as it is")
	errSilent    = errors.New("the message is not sent")
)

// plotAt takes the next plot when the node first proposes at a height.
func (l *Liar) plotAt(height int64) plot {
	l.mu.Lock()
	defer l.mu.Unlock()
	if height > l.proposedAt {
		l.proposedAt, l.proposals = height, l.proposals+1
	}
	return plots[l.proposals%len(plots)]
}

// Tamper tells half of the peers another story than the rest. Which half changes with the height. For some
// of its turns to propose it has a plot that takes them all in.
func (l *Liar) Tamper(peer int, message []byte) []byte {
	r := codec.NewReader(message)
	kind, height, body := r.Byte(), r.Uint(), r.Rest()
	if l.config.ValidatorKeys == "" {
		return message
	}
	if kind == proposalMessage {
		l.learnChain(body)
	}
	inOtherHalf := (rand.NewPCG(l.config.Seed, height).Uint64()+uint64(peer))%2 == 0
	if !l.lying() || !inOtherHalf && kind != proposalMessage {
		return message
	}
	var way Way
	var err error
	switch kind {
	case proposalMessage:
		way = twoProposals
		if body, err = l.secondProposal(body, inOtherHalf); errors.Is(err, errSilent) {
			l.count(Withhold)
			return nil
		}
	case voteMessage:
		way = twoVotes
		body, err = l.secondVote(body)
	case signatureMessage:
		way, body = Forge, flipped(body)
	case reportMessage:
		way = Forge
		body, err = boast(body)
	}
	if way == "" || err != nil {
		return message
	}
	l.count(way)
	return append(codec.AppendUints([]byte{kind}, height), body...)
}

// readProposal splits a proposal into what is signed, CometBFT's block, and the manifest that the block names.
func readProposal(body []byte) (signed cmtproto.Proposal, block cmtproto.Block, manifest []byte, err error) {
	r := codec.NewReader(body)
	err = errors.Join(signed.Unmarshal(r.Bytes()), block.Unmarshal(r.Bytes()))
	return signed, block, r.Rest(), err
}

func (l *Liar) learnChain(proposal []byte) {
	if _, block, _, err := readProposal(proposal); err == nil {
		l.chainID.Store(&block.Header.ChainID)
	}
}

// signerOf finds the node's key that made a signature.
func (l *Liar) signerOf(signed, signature []byte) (cmted25519.PrivKey, error) {
	paths, _ := filepath.Glob(filepath.Join(l.config.ValidatorKeys, "*.key"))
	for _, path := range paths {
		key, err := identity.LoadKey(path)
		if err == nil && cmted25519.PrivKey(key).PubKey().VerifySignature(signed, signature) {
			return cmted25519.PrivKey(key), nil
		}
	}
	return nil, errUnchanged
}

// secondProposal is as valid as the first: a block cut a microsecond later, with none of its transactions.
func (l *Liar) secondProposal(body []byte, inOtherHalf bool) ([]byte, error) {
	signed, encoded, manifest, err := readProposal(body)
	if err != nil {
		return nil, err
	}
	key, err := l.signerOf(types.ProposalSignBytes(encoded.Header.ChainID, &signed), signed.Signature)
	if err != nil {
		return nil, err
	}
	chosen := l.plotAt(signed.Height)
	switch {
	case chosen == silence:
		return nil, errSilent
	case chosen == split && !inOtherHalf:
		return nil, errUnchanged
	}
	r := codec.NewReader(manifest)
	height, stampUs := r.Uint(), r.Uint()
	choices := broker.ReadProposal(&r)
	manifest = codec.AppendBytes(choices.Append(codec.AppendUints(nil, height, stampUs+1)), r.Bytes())
	if chosen == phantom {
		manifest = append(manifest, make([]byte, sha256.Size)...)
	}
	return propose(key, signed, &encoded, nil, manifest)
}

// propose signs a block in the place of another proposal. The padding follows the block's encoding.
func propose(
	key cmted25519.PrivKey, signed cmtproto.Proposal, message *cmtproto.Block, padding, manifest []byte,
) ([]byte, error) {
	id := sha256.Sum256(manifest)
	message.Data.Txs, message.Header.DataHash = [][]byte{id[:]}, types.Txs{id[:]}.Hash()
	block, err := types.BlockFromProto(message)
	if err != nil {
		return nil, err
	}
	encoded, err := message.Marshal()
	if err != nil {
		return nil, err
	}
	parts := types.NewPartSetFromData(append(encoded, padding...), types.BlockPartSizeBytes)
	signed.BlockID = (&types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}).ToProto()
	if signed.Signature, err = key.Sign(types.ProposalSignBytes(block.ChainID, &signed)); err != nil {
		return nil, err
	}
	second, err := signed.Marshal()
	return append(codec.AppendBytes(codec.AppendBytes(nil, second), parts.GetPart(0).Bytes), manifest...), err
}

// secondVote is for no block, or for one that nobody proposed.
func (l *Liar) secondVote(body []byte) ([]byte, error) {
	vote, signAgain, err := l.readOwnVote(body)
	if err != nil {
		return nil, err
	}
	forBlock, unknown := len(vote.BlockID.Hash) > 0, bytes.Repeat([]byte{1}, sha256.Size)
	vote.BlockID = cmtproto.BlockID{
		Hash: unknown, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: slices.Clone(unknown)},
	}
	if forBlock && rand.N(2) == 0 {
		vote.BlockID = cmtproto.BlockID{}
	}
	return signAgain()
}

// readOwnVote returns a vote that this node has cast, and what signs and encodes it after a change.
func (l *Liar) readOwnVote(body []byte) (*cmtproto.Vote, func() ([]byte, error), error) {
	vote, chainID := new(cmtproto.Vote), l.chainID.Load()
	if err := vote.Unmarshal(body); err != nil || chainID == nil {
		return nil, nil, errUnchanged
	}
	key, err := l.signerOf(types.VoteSignBytes(*chainID, vote), vote.Signature)
	return vote, func() (_ []byte, err error) {
		if vote.Signature, err = key.Sign(types.VoteSignBytes(*chainID, vote)); err != nil {
			return nil, err
		}
		return vote.Marshal()
	}, err
}

// boast claims blocks far beyond the ledger's and none of the earlier ones, and a clock that is far ahead.
func boast(body []byte) ([]byte, error) {
	var report map[string]json.RawMessage
	if err := json.Unmarshal(body, &report); err != nil {
		return nil, err
	}
	for field, by := range map[string]int64{"height": farAhead, "oldest": farAhead, "clock_us": farOff.Microseconds()} {
		var number int64
		if err := json.Unmarshal(report[field], &number); err != nil {
			return nil, err
		}
		report[field], _ = json.Marshal(number + by) // Any number can be written.
	}
	return json.Marshal(report)
}
