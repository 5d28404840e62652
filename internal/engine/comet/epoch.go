package comet

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	attest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/route"
)

// appVersion is in every header. It rises when a block's transaction changes its meaning.
const appVersion = 2

// address is CometBFT's name for a validator key, as a string so that it can be compared.
type address string

// epoch is the blocks that one validator set decides. Each epoch is a CometBFT chain of its own, and in it
// nothing changes but the height. So CometBFT's state is worked out whenever it is needed, and never stored.
type epoch struct {
	root    route.TrustRoot
	chainID string
	set     *types.ValidatorSet
	// turns lists every validator, in the order in which they propose.
	turns []address
}

func newEpoch(settings [32]byte, root route.TrustRoot) *epoch {
	sum := sha256.Sum256(append(settings[:], root.Data...))
	e := &epoch{
		root: root, chainID: fmt.Sprintf("%s%x", attest.ChainPrefix, sum[:16]),
		set: types.NewValidatorSet(attest.Validators(root.Data)),
	}
	for turn := e.set.Copy(); len(e.turns) < turn.Size(); turn.IncrementProposerPriority(1) {
		e.turns = append(e.turns, address(turn.GetProposer().Address))
	}
	return e
}

func (e *epoch) proposer(height int64, round int32) address {
	return e.turns[(height+int64(round))%int64(len(e.turns))]
}

// setAt returns the set with the turn at that height's first proposer.
func (e *epoch) setAt(height int64) *types.ValidatorSet {
	set := e.set.Copy()
	if turn := int32(height % int64(set.Size())); turn > 0 {
		set.IncrementProposerPriority(turn)
	}
	return set
}

// voteTime is the time in every vote at a height. Ferry keeps its own block time, so CometBFT's need only
// rise. This one makes a vote the same whenever it is signed, and lets no clock stop consensus.
func voteTime(height int64) time.Time { return time.Unix(height+1, 0).UTC() }

// blockResults are those of every block, which has one transaction: the hash of its manifest.
var blockResults = []*abci.ExecTxResult{{}}

// stateBefore is CometBFT's state when it is to decide a height. The epoch's first block has no parent.
func (e *epoch) stateBefore(height int64, parent *types.Commit) state.State {
	s := state.State{
		Version: state.InitStateVersion, ChainID: e.chainID, ConsensusParams: *types.DefaultConsensusParams(),
		Validators: e.setAt(height), NextValidators: e.setAt(height + 1),
		InitialHeight: height, LastBlockTime: voteTime(height - 1), LastValidators: types.NewValidatorSet(nil),
	}
	s.Version.Consensus.App = appVersion
	if parent != nil {
		s.InitialHeight, s.LastBlockHeight, s.LastBlockID = 1, height-1, parent.BlockID
		s.LastBlockTime, s.LastValidators = voteTime(height-2), e.setAt(height-1)
		s.LastResultsHash = state.TxResultsHash(blockResults)
	}
	return s
}

// checkVote needs a vote by one of the set, as an honest validator would sign it.
func (e *epoch) checkVote(vote *types.Vote) error {
	_, validator := e.set.GetByIndex(vote.ValidatorIndex)
	if validator == nil || !vote.Timestamp.Equal(voteTime(vote.Height)) ||
		len(vote.Extension)+len(vote.ExtensionSignature) > 0 {
		return errors.New("it is not a vote of this ledger")
	}
	return vote.Verify(e.chainID, validator.PubKey)
}

// checkProposal needs the signature of the validator whose turn it is.
func (e *epoch) checkProposal(proposal *types.Proposal) error {
	_, validator := e.set.GetByAddress([]byte(e.proposer(proposal.Height, proposal.Round)))
	if !validator.PubKey.VerifySignature(types.ProposalSignBytes(e.chainID, proposal.ToProto()), proposal.Signature) {
		return errors.New("its round's proposer did not sign it")
	}
	return nil
}

// checkCommit needs precommits from over two thirds. It checks as consensus will when it takes the commit
// as a parent, since a failure there is a panic.
func (e *epoch) checkCommit(commit *types.Commit) error {
	if commit.Size() != e.set.Size() {
		return errors.New("it is another set's commit")
	}
	votes := types.NewVoteSet(e.chainID, commit.Height, commit.Round, cmtproto.PrecommitType, e.set)
	for i, signature := range commit.Signatures {
		if signature.BlockIDFlag == types.BlockIDFlagAbsent {
			continue
		}
		if _, err := votes.AddVote(commit.GetVote(int32(i))); err != nil {
			return err
		}
	}
	if id, decided := votes.TwoThirdsMajority(); !decided || !id.Equals(commit.BlockID) {
		return errors.New("it has too few precommits")
	}
	return nil
}
