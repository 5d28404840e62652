package comet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/crypto"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/libs/protoio"
	"github.com/cometbft/cometbft/privval"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// errWithheld refuses a signature that might contradict one made before this process started.
var errWithheld = errors.New("this validator may have signed here before it started")

// maxRecalled bounds the votes of its own that a node takes back from its peers.
const maxRecalled = 4096

// slot is a place for one vote of a validator.
type slot struct {
	height int64
	round  int32
	kind   cmtproto.SignedMsgType
}

// signer is the validator's key as CometBFT sees it. CometBFT's own file signer guards against
// contradictions with a record that is kept beside the keys; signer adds what the peers remember.
type signer struct {
	chainID string
	// changed is called, without blocking, when status or release may have a new answer.
	changed func()

	mu       sync.Mutex
	standing *standing
	keys     map[address]crypto.PrivKey
	file     *privval.FilePV
	stalled  bool
	// recorded says that the file signer had its record at the start.
	recorded bool
	// recalled holds this node's earlier votes, and proposed the rounds of each height that are used up.
	recalled map[slot]*types.Vote
	proposed map[int64]int32
	// withheld holds the last votes refused. CometBFT asks for each vote once, so a ledger that
	// needs one of them would wait for ever unless it is cast later, through the outbox.
	withheld []cmtproto.Vote
	outbox   []*types.Vote
}

// newSigner starts with a key that is in no validator set, as a node without a seat does.
func newSigner(chainID, statePath string, standing *standing, changed func()) (*signer, error) {
	file := privval.NewFilePV(cmted25519.GenPrivKey(), "", statePath)
	text, err := os.ReadFile(statePath)
	if err == nil {
		var last privval.FilePVLastSignState
		err = cmtjson.Unmarshal(text, &last)
		state := &file.LastSignState // holds the file's path, which a whole assignment would lose
		state.Height, state.Round, state.Step = last.Height, last.Round, last.Step
		state.Signature, state.SignBytes = last.Signature, last.SignBytes
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", statePath, err)
	}
	return &signer{
		chainID: chainID, changed: changed, standing: standing, file: file, recorded: err == nil,
		recalled: map[slot]*types.Vote{}, proposed: map[int64]int32{},
	}, nil
}

// advance moves to the height after the given one, and reports whether keys has one of its validators.
func (s *signer) advance(height int64, validators []address, keys map[address]crypto.PrivKey) (seated bool) {
	defer s.changed()
	s.mu.Lock()
	defer s.mu.Unlock()
	own := make([]address, 0, len(keys))
	for a := range keys {
		own = append(own, a)
	}
	if i := slices.IndexFunc(validators, func(a address) bool { return keys[a] != nil }); i >= 0 {
		key := keys[validators[i]]
		s.file.Key.PrivKey, s.file.Key.PubKey, s.file.Key.Address = key, key.PubKey(), key.PubKey().Address()
		seated = true
	}
	s.keys, s.stalled, s.withheld = keys, false, nil
	s.standing.advance(height, validators, own)
	return seated
}

// hear takes a peer's report. A vote counts only if this node's key signed it.
func (s *signer) hear(peer string, r report) {
	defer s.changed()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.standing.hear(peer, r)
	if s.standing.cleared && r.Height >= s.standing.doubtful {
		return
	}
	if r.Proposed > s.proposed[r.Height+1] && len(s.proposed) < maxRecalled {
		s.proposed[r.Height+1] = r.Proposed
	}
	for _, raw := range r.Votes {
		var encoded cmtproto.Vote
		if encoded.Unmarshal(raw) != nil || len(s.recalled) == maxRecalled {
			continue
		}
		key := s.keys[address(encoded.ValidatorAddress)]
		vote, err := types.VoteFromProto(&encoded)
		if key != nil && err == nil && vote.ValidateBasic() == nil && vote.Verify(s.chainID, key.PubKey()) == nil {
			s.recalled[slot{vote.Height, vote.Round, vote.Type}] = vote
		}
	}
}

func (s *signer) lose(peer string) {
	defer s.changed()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.standing.lose(peer)
}

// stall records that no block has followed the given one for a long time. A node that started without
// its record does not help even then: it might contradict a vote that only an absent validator saw.
func (s *signer) stall(height int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stalled = s.stalled || s.recorded && height == s.standing.height
}

// holders returns how many of a set's validators are this node or a connected one.
func (s *signer) holders(set []address) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	under := *s.standing
	under.validators = set
	return under.reachable()
}

// status is a snapshot of a node's standing.
type status struct {
	height  int64
	cleared bool
	answers bool
	peers   int
}

func (s *signer) status() status {
	s.mu.Lock()
	defer s.mu.Unlock()
	return status{s.standing.height, s.standing.cleared, s.standing.mayAnswer(), s.standing.connected()}
}

// report describes this node, without its votes.
func (s *signer) report() report {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := report{Height: s.standing.height}
	r.Witness = s.standing.cleared || r.Height > 0 && !s.standing.forgetful()
	for _, a := range s.standing.own {
		r.Keys = append(r.Keys, []byte(a))
	}
	return r
}

// release returns the votes that were withheld and may now be cast.
func (s *signer) release() []*types.Vote {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.signWithheld()
	votes := s.outbox
	s.outbox = nil
	return votes
}

func (s *signer) signWithheld() {
	if len(s.withheld) == 0 || !s.standing.maySign(s.withheld[0].Height, s.stalled) {
		return
	}
	for _, encoded := range s.withheld {
		if s.sign(&encoded) != nil {
			continue
		}
		encoded.ExtensionSignature = nil // extensions are off, and CometBFT strips this from the votes that it asks for
		if vote, err := types.VoteFromProto(&encoded); err == nil {
			s.post(vote)
		}
	}
	s.withheld = nil
}

// sign signs a vote, unless its slot holds an earlier one, which it casts again instead.
func (s *signer) sign(vote *cmtproto.Vote) error {
	earlier := s.recalled[slot{vote.Height, vote.Round, vote.Type}]
	if earlier == nil {
		err := s.file.SignVote(s.chainID, vote)
		if err == nil {
			return nil
		}
		if earlier = s.lastSigned(vote.Height); earlier == nil {
			return err
		}
	}
	again := earlier.Copy()
	again.ValidatorAddress, again.ValidatorIndex = vote.ValidatorAddress, vote.ValidatorIndex // neither is signed
	s.post(again)
	return errWithheld
}

// lastSigned returns the file signer's last signature, if that is a vote at this height. It may have
// reached nobody: CometBFT cannot replay its log for the first height after a block sync.
func (s *signer) lastSigned(height int64) *types.Vote {
	last := s.file.LastSignState
	var signed cmtproto.CanonicalVote
	if last.Height != height || protoio.UnmarshalDelimited(last.SignBytes, &signed) != nil || !types.IsVoteTypeValid(signed.Type) {
		return nil
	}
	vote := &types.Vote{Type: signed.Type, Height: last.Height, Round: last.Round, Timestamp: signed.Timestamp, Signature: last.Signature}
	if id := signed.BlockID; id != nil {
		vote.BlockID = types.BlockID{Hash: id.Hash, PartSetHeader: types.PartSetHeader{Total: id.PartSetHeader.Total, Hash: id.PartSetHeader.Hash}}
	}
	return vote
}

func (s *signer) post(vote *types.Vote) {
	s.outbox = append(s.outbox, vote)
	s.changed()
}

// GetPubKey implements types.PrivValidator. CometBFT asks again after every block.
func (s *signer) GetPubKey() (crypto.PubKey, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.file.GetPubKey()
}

// SignVote implements types.PrivValidator.
func (s *signer) SignVote(_ string, vote *cmtproto.Vote) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.standing.maySign(vote.Height, s.stalled) {
		// Older votes are not needed: a quorum moved past them without this node.
		s.withheld = append(s.withheld[max(0, len(s.withheld)-1):], *vote)
		return errWithheld
	}
	s.signWithheld()
	return s.sign(vote)
}

// SignProposal implements types.PrivValidator. A withheld proposal costs one round.
func (s *signer) SignProposal(_ string, proposal *cmtproto.Proposal) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	used := proposal.Height <= s.standing.doubtful && proposal.Round < s.proposed[proposal.Height]
	if used || !s.standing.maySign(proposal.Height, s.stalled) {
		return errWithheld
	}
	s.signWithheld()
	return s.file.SignProposal(s.chainID, proposal)
}
