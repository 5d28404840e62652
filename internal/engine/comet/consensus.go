package comet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/transport/wake"
)

// maxInputs bounds what waits for CometBFT. What does not fit is given again when the height stalls.
const maxInputs = 4096

// machine is CometBFT's consensus state machine, and nothing else of CometBFT. It agrees on one hash for
// each height. The driver gives it every message, tells it when to begin, and does all that follows a decision.
//
// It makes no move at a height until it is given a message or the word to begin.
type machine struct {
	epoch *epoch
	// self is the validator that it signs as.
	self address
	// outputs has the values below, in the order in which they arose.
	outputs chan any
	inputs  chan func(*consensus.State)
	// outlook is set by the driver, and read before each of CometBFT's steps.
	outlook atomic.Pointer[outlook]
	ticker  consensus.TimeoutTicker

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	// The rest belongs to CometBFT's goroutine.
	state     *consensus.State
	settings  *config.ConsensusConfig
	first     int64
	at        position
	announced *types.Proposal
}

// These are a machine's outputs, beside a *doubt, the *types.Vote that it signs and the error that ends it.
type (
	// position is a round that it has entered. A value sent to begin ends its wait in round 0: the
	// proposer proposes, and any other validator gives up on the proposal.
	position struct {
		height int64
		round  int32
		begin  wake.Signal
	}
	// wanted asks for the hash to propose.
	wanted struct {
		height int64
		answer chan hash
	}
	// agreed is a block that it has proposed or decided.
	agreed struct {
		manifest hash
		part     *types.Part
		proposal *types.Proposal
		commit   *types.Commit
	}
)

// startMachine starts consensus at a height. The parent is nil for an epoch's first block.
func startMachine(
	log logger, file consensusLog, e *epoch, key *signer, height int64, parent *types.Commit, first *outlook,
) (*machine, error) {
	before := e.stateBefore(height, parent)
	writer, err := file.open(e, height)
	if err != nil {
		return nil, fmt.Errorf("prepare CometBFT's log: %w", err)
	}
	m := &machine{
		epoch: e, self: key.address(), outputs: make(chan any, 64),
		inputs:   make(chan func(*consensus.State), maxInputs),
		settings: config.DefaultConsensusConfig(), first: before.InitialHeight,
	}
	m.ctx, m.cancel = context.WithCancel(log.stopping)
	log.stopping = m.ctx
	m.outlook.Store(first)
	m.settings.CreateEmptyBlocks, m.settings.TimeoutCommit = false, 0

	blocks, evidence := blockStore{machine: m, parent: parent}, state.EmptyEvidencePool{}
	app := proxy.NewAppConnConsensus(abcicli.NewLocalClient(nil, application{machine: m}), proxy.NopMetrics())
	executor := state.NewBlockExecutor(stateStore{epoch: e}, log, app, &mempool.NopMempool{}, evidence, blocks)
	m.state = consensus.NewState(m.settings, before, executor, blocks, m, evidence)
	m.ticker = consensus.NewTimeoutTicker()
	m.state.SetTimeoutTicker(lasting{m.ticker})
	m.state.SetLogger(log)
	m.state.SetPrivValidator(loggedVoter{voter{key, m}, writer, file.contents})
	writer.install(m.state)

	// Consensus needs a bus, and a reactor to drain its statistics. The bus is stopped, so publishing to it
	// costs nothing, and the reactor has no peers.
	events, reactor := types.NewEventBus(), consensus.NewReactor(m.state, false)
	if err := errors.Join(events.Start(), events.Stop()); err != nil {
		return nil, err
	}
	reactor.SetEventBus(events)
	reactor.SetSwitch(p2p.NewSwitch(config.DefaultP2PConfig(), nil))
	executor.SetEventBus(types.NopEventBus{})
	m.running.Go(func() { m.run(reactor) })
	return m, nil
}

func (m *machine) run(reactor *consensus.Reactor) {
	if err := reactor.Start(); err != nil {
		m.tell(fmt.Errorf("start CometBFT: %w", err))
		return
	}
	// Consensus catches its own panics, and would leave a node that does nothing.
	m.running.Go(func() {
		m.state.Wait()
		m.tell(errors.New("CometBFT failed, and its log line says why"))
	})
	// CometBFT's queue blocks when it is full, even after a failure. So nobody waits for this goroutine.
	go func() {
		for m.ctx.Err() == nil {
			select {
			case input := <-m.inputs:
				input(m.state)
			case <-m.ctx.Done():
			}
		}
	}()
	<-m.ctx.Done()
	_, _ = reactor.Stop(), m.ticker.Stop() // both were started just above
}

// stop returns once the machine has closed its log, and can sign no more.
func (m *machine) stop() {
	m.cancel()
	m.running.Wait()
}

// tell drops what a stopping machine has to say, such as that consensus has ended.
func (m *machine) tell(output any) {
	if m.ctx.Err() != nil {
		return
	}
	select {
	case m.outputs <- output:
	case <-m.ctx.Done():
	}
}

func (m *machine) give(input func(*consensus.State)) {
	select {
	case m.inputs <- input:
	default:
	}
}

// giveVote passes on a vote that the driver has checked and bounded. CometBFT lets each peer open only two
// future rounds, so each round passes for a peer of its own.
//
// CometBFT leaves the prevote step only when a prevote arrives in it, and counts on its own being one. So a prevote
// from this validator's earlier life is dropped until that step, and given again when the height stalls.
func (m *machine) giveVote(vote *types.Vote, contested bool) {
	m.give(func(s *consensus.State) {
		if vote.Type == cmtproto.PrevoteType && address(vote.ValidatorAddress) == m.self {
			if now := s.GetRoundState(); vote.Round > now.Round ||
				vote.Round == now.Round && now.Step < cstypes.RoundStepPrevote {
				return
			}
		}
		// CometBFT counts a validator's second vote only for a block that some peer says has a majority.
		if contested {
			_ = s.GetRoundState().Votes.SetPeerMaj23(vote.Round, vote.Type, p2p.ID(vote.BlockID.Key()), vote.BlockID)
		}
		_, _ = s.AddVote(vote, p2p.ID(fmt.Sprint("round-", vote.Round))) // only queues it
	})
}

func (m *machine) giveProposal(p *proposal) {
	signed := *p.signed // CometBFT writes to it
	m.give(func(s *consensus.State) {
		// Both only queue it.
		_ = s.SetProposal(&signed, "peer")
		_ = s.AddProposalBlockPart(p.height, signed.Round, p.part, "peer")
	})
}

// TxsAvailable is what consensus waits on in round 0. It asks for the channel before every step, on its own
// goroutine, which makes this the place to read its state and set its timeouts.
func (m *machine) TxsAvailable() <-chan struct{} {
	now := &m.state.RoundState
	if now.Height != m.at.height || now.Round != m.at.round {
		if now.Height != m.at.height {
			m.at.begin = wake.NewSignal()
		}
		m.at.height, m.at.round = now.Height, now.Round
		m.tell(m.at)
	}
	m.announce()
	m.setTimeouts(now)
	return m.at.begin
}

// announce tells the driver of this validator's own proposal.
func (m *machine) announce() {
	now := &m.state.RoundState
	if p := now.Proposal; p != nil && p != m.announced && m.epoch.proposer(p.Height, p.Round) == m.self &&
		now.ProposalBlock.HashesTo(p.BlockID.Hash) {
		m.announced = p
		m.tell(agreed{manifest: hash(now.ProposalBlock.Txs[0]), part: now.ProposalBlockParts.GetPart(0), proposal: p})
	}
}

// setTimeouts sets the waits of the steps that may come next. In its first pass over the validators a height
// wastes no time on a round that cannot succeed. After that every wait grows, as consensus needs in order to end.
func (m *machine) setTimeouts(now *cstypes.RoundState) {
	view, next := m.outlook.Load(), now.Round
	if now.Step >= cstypes.RoundStepPropose {
		next++
	}
	firstPass, proposer := int(next) < len(m.epoch.turns), m.epoch.proposer(now.Height, next)
	propose := max(time.Until(view.slot), 0) + view.patience + view.patience*time.Duration(next)/2 + view.held
	timedByDriver := next == 0 && now.Height != m.first
	if proposer != m.self && (timedByDriver || firstPass && view.absent[proposer]) {
		propose = 0
	}
	stragglers := (view.patience/10 + view.held/2) * time.Duration(1+now.Round)
	m.settings.TimeoutPropose, m.settings.TimeoutPrevote = propose, stragglers
	// A round's last wait is the same on every node, whatever each has held, so that they begin the next together.
	m.settings.TimeoutPrecommit = view.patience / 10 * time.Duration(1+now.Round)
	if id, _ := now.Votes.Prevotes(now.Round).TwoThirdsMajority(); firstPass && id.IsZero() &&
		now.Step >= cstypes.RoundStepPrecommit {
		m.settings.TimeoutPrecommit = 0
	}
	m.settings.TimeoutProposeDelta, m.settings.TimeoutPrevoteDelta, m.settings.TimeoutPrecommitDelta = 0, 0, 0
}

// application is the machine's ABCI application. The driver gives CometBFT only blocks that it has no objection to,
// so all that is left to ask is how their trials went.
type application struct {
	abci.BaseApplication
	machine *machine
}

func (a application) PrepareProposal(
	_ context.Context, request *abci.RequestPrepareProposal,
) (*abci.ResponsePrepareProposal, error) {
	var id hash
	answer := make(chan hash, 1)
	a.machine.tell(wanted{request.Height, answer})
	select {
	case id = <-answer:
	case <-a.machine.ctx.Done(): // a machine that is stopping signs nothing
	}
	return &abci.ResponsePrepareProposal{Txs: [][]byte{id[:]}}, nil
}

func (a application) ProcessProposal(
	_ context.Context, request *abci.RequestProcessProposal,
) (*abci.ResponseProcessProposal, error) {
	m, now := a.machine, &a.machine.state.RoundState
	m.announce() // now, and not after this validator's trial
	d := &doubt{
		height: now.Height, round: now.Round, manifest: hash(request.Txs[0]), since: time.Now(),
		blockID: types.BlockID{Hash: request.Hash, PartSetHeader: now.ProposalBlockParts.Header()},
		answer:  make(chan bool, 1),
	}
	m.tell(d)
	status := abci.ResponseProcessProposal_REJECT
	select {
	case accepted := <-d.answer:
		if accepted {
			status = abci.ResponseProcessProposal_ACCEPT
		}
	case <-m.ctx.Done(): // a machine that is stopping signs nothing
	}
	m.setTimeouts(now)
	return &abci.ResponseProcessProposal{Status: status}, nil
}

func (application) FinalizeBlock(context.Context, *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	return &abci.ResponseFinalizeBlock{TxResults: blockResults}, nil
}

// blockStore has the methods that consensus calls. It passes each decision to the driver, which stores it.
type blockStore struct {
	state.BlockStore
	machine *machine
	parent  *types.Commit
}

func (blockStore) Height() int64                        { return 0 }
func (b blockStore) LoadSeenCommit(int64) *types.Commit { return b.parent }

// LoadBlockMeta shows the app hash that every block has, which is none. So CometBFT never adds a block to prove one.
func (blockStore) LoadBlockMeta(int64) *types.BlockMeta { return new(types.BlockMeta) }

func (b blockStore) SaveBlock(block *types.Block, parts *types.PartSet, commit *types.Commit) {
	b.machine.tell(agreed{manifest: hash(block.Txs[0]), part: parts.GetPart(0), commit: commit})
}

// stateStore has the methods that consensus calls. It keeps nothing, since the epoch can work it all out.
type stateStore struct {
	state.Store
	epoch *epoch
}

func (s stateStore) LoadValidators(int64) (*types.ValidatorSet, error) {
	return s.epoch.set.Copy(), nil
}
func (stateStore) Save(state.State) error { return nil }

func (stateStore) SaveFinalizeBlockResponse(int64, *abci.ResponseFinalizeBlock) error { return nil }
