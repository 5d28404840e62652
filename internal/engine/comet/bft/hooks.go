package bft

import (
	"context"
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtconsensus "github.com/cometbft/cometbft/proto/tendermint/consensus"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/transport/wake"
)

// stepper stands for CometBFT's mempool.
type stepper struct{ *Machine }

// TxsAvailable is what consensus waits on in round 0. It asks for the channel before every step, on its own
// goroutine, which makes this the place to read its state and set its timeouts.
func (m stepper) TxsAvailable() <-chan struct{} {
	now := Entered{m.state.Height, m.state.Round}
	if now.Height != m.at.Height {
		m.waiting.Store(&wait{now.Height, wake.NewSignal()})
		if m.at.Height > 0 { // its first height may have votes from the log
			m.useRememberingKeys()
		}
	}
	if now != m.at {
		m.at = now
		m.tell(now)
	}
	m.announce()
	m.setTimeouts()
	return m.waiting.Load().end
}

// announce tells the driver of this validator's own proposal.
func (m *Machine) announce() {
	now, p := &m.state.RoundState, m.state.Proposal
	isNewAndOwn := p != nil && p != m.announced && m.signer.epoch.Proposer(p.Height, p.Round) == m.signer.Address
	if isNewAndOwn && now.ProposalBlock.HashesTo(p.BlockID.Hash) && now.ProposalBlockParts.IsComplete() {
		m.announced = p
		m.tell(Proposed{&Block{
			ID: blockID(p.BlockID), Manifest: decide.Hash(now.ProposalBlock.Txs[0]), Round: p.Round,
			part: now.ProposalBlockParts.GetPart(0), proposal: p,
		}})
	}
}

func (m *Machine) setTimeouts() {
	now, s := &m.state.RoundState, m.settings
	backed, _ := now.Votes.Prevotes(now.Round).TwoThirdsMajority()
	waits := m.outlook.Load().Timeouts(time.Now(), decide.Stage{
		Height: now.Height, Round: now.Round, Prompted: now.Height != m.first,
		Begun:    now.Step >= cstypes.RoundStepPropose,
		Unbacked: now.Step >= cstypes.RoundStepPrecommit && backed.IsZero(),
		Sync:     m.LastSync(),
	})
	s.TimeoutPropose, s.TimeoutPrevote, s.TimeoutPrecommit = waits.Proposal, waits.Prevotes, waits.Precommits
	s.TimeoutProposeDelta, s.TimeoutPrevoteDelta, s.TimeoutPrecommitDelta = 0, 0, 0
}

// application puts CometBFT's questions to the driver. A machine that is stopping signs nothing, so any answer will do.
type application struct {
	abci.BaseApplication
	machine *Machine
}

func (a application) PrepareProposal(
	_ context.Context, request *abci.RequestPrepareProposal,
) (*abci.ResponsePrepareProposal, error) {
	id := ask(a.machine, Wanted{request.Height}, a.machine.proposal)
	return &abci.ResponsePrepareProposal{Txs: [][]byte{id[:]}}, nil
}

func (a application) ProcessProposal(
	_ context.Context, request *abci.RequestProcessProposal,
) (*abci.ResponseProcessProposal, error) {
	m, now := a.machine, &a.machine.state.RoundState
	m.announce() // now, and not after this validator's trial
	block := blockID(types.BlockID{Hash: request.Hash, PartSetHeader: now.ProposalBlockParts.Header()})
	asked := decide.Offer{Round: now.Round, Manifest: decide.Hash(request.Txs[0]), Block: block}
	status := abci.ResponseProcessProposal_REJECT
	if ask(m, decide.Doubt{Height: now.Height, Offer: asked}, m.verdict) {
		status = abci.ResponseProcessProposal_ACCEPT
	}
	m.setTimeouts()
	return &abci.ResponseProcessProposal{Status: status}, nil
}

func ask[Answer any](m *Machine, question any, answers chan Answer) (answer Answer) {
	m.tell(question)
	select {
	case answer = <-answers:
	case <-m.ctx.Done():
	}
	return answer
}

func (application) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return &abci.ResponseFinalizeBlock{TxResults: blockResults}, nil
}

// blockStore has the methods that consensus calls. It passes each decision to the driver, which stores it.
type blockStore struct {
	state.BlockStore
	machine *Machine
	parent  *types.Commit
}

func (blockStore) Height() int64                        { return 0 }
func (b blockStore) LoadSeenCommit(int64) *types.Commit { return b.parent }

// LoadBlockMeta shows the app hash that every block has, which is none. So CometBFT never adds a block to prove one.
func (blockStore) LoadBlockMeta(int64) *types.BlockMeta { return new(types.BlockMeta) }

// SaveBlock has no part if the quorum chose another form of the machine's block. A peer then supplies the decision.
func (b blockStore) SaveBlock(block *types.Block, parts *types.PartSet, commit *types.Commit) {
	if !parts.IsComplete() {
		return
	}
	b.machine.tell(Decided{&Block{
		ID: blockID(commit.BlockID), Manifest: decide.Hash(block.Txs[0]), Round: commit.Round,
		part: parts.GetPart(0), commit: commit,
	}})
}

// stateStore has the methods that consensus calls. It keeps nothing, since the epoch can work it all out.
type stateStore struct {
	state.Store
	epoch *Epoch
}

func (s stateStore) LoadValidators(int64) (*types.ValidatorSet, error) {
	return s.epoch.set.Copy(), nil
}
func (stateStore) Save(state.State) error { return nil }

func (stateStore) SaveFinalizeBlockResponse(int64, *abci.ResponseFinalizeBlock) error { return nil }

func endOfRound(height int64, round int32) consensus.WALMessage {
	timeout, err := consensus.WALFromProto(&cmtconsensus.WALMessage{Sum: &cmtconsensus.WALMessage_TimeoutInfo{
		TimeoutInfo: &cmtconsensus.TimeoutInfo{
			Height: height, Round: round, Step: uint32(cstypes.RoundStepPrecommitWait),
		},
	}})
	if err != nil {
		panic(fmt.Sprint("comet: a timeout does not decode: ", err))
	}
	return timeout
}

// schedule names the type of a timeout, which CometBFT does not export.
func schedule[Timeout any](on func(Timeout), timeout consensus.WALMessage) { on(timeout.(Timeout)) }

// lasting is a ticker that CometBFT cannot stop. It would do so before its loop has ended, and that loop would then
// wait for ever to schedule a timeout.
type lasting struct{ consensus.TimeoutTicker }

func (lasting) Stop() error { return nil }
