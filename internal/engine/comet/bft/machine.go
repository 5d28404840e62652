package bft

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	abcicli "github.com/cometbft/cometbft/abci/client"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/transport/wake"
)

// maxInputs bounds what waits for CometBFT. What does not fit is given again when the height stalls.
const maxInputs = 4096

// Config says where a machine starts.
type Config struct {
	Signer *Signer
	Height int64
	// Parent is the decision of the height before, or nil for an epoch's first block.
	Parent  *Block
	Outlook *decide.Outlook
	Log     Log
	Logger  *slog.Logger
}

// Machine is CometBFT's consensus state machine. Its driver gives it every message, and does all that follows a
// decision. It makes no move at a height until it is given a message or the word to begin. No method but Stop blocks.
type Machine struct {
	// Outputs has the values below, in the order in which they arose.
	Outputs chan any

	signer *Signer
	inputs chan func()
	// outlook is read before each of CometBFT's steps.
	outlook  atomic.Pointer[decide.Outlook]
	waiting  atomic.Pointer[wait]
	proposal chan decide.Hash
	verdict  chan bool
	ticker   consensus.TimeoutTicker
	lastSync atomic.Int64

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	// The rest belongs to CometBFT's goroutine.
	state     *consensus.State
	settings  *config.ConsensusConfig
	first     int64
	at        Entered
	announced *types.Proposal
}

// These are a machine's outputs, beside a decide.Doubt, each decide.Vote that it signs, and the error that ends it.
type (
	// Entered is a round that it has come to.
	Entered struct {
		Height int64
		Round  int32
	}
	// Wanted asks for a call of Propose.
	Wanted struct{ Height int64 }
	// Proposed is this validator's own proposal.
	Proposed struct{ *Block }
	// Decided ends a height.
	Decided struct{ *Block }
)

// wait is the one in a height's round 0.
type wait struct {
	height int64
	end    wake.Signal
}

// Start runs a machine until Stop. It signs nothing once the context has ended.
func Start(ctx context.Context, cfg Config) (*Machine, error) {
	epoch := cfg.Signer.epoch
	var parent *types.Commit
	if cfg.Parent != nil {
		parent = cfg.Parent.commit
	}
	before := epoch.stateBefore(cfg.Height, parent)
	writer, err := openLog(cfg.Log, epoch, cfg.Height)
	if err != nil {
		return nil, fmt.Errorf("prepare CometBFT's log: %w", err)
	}
	m := &Machine{
		Outputs: make(chan any, 64), signer: cfg.Signer, inputs: make(chan func(), maxInputs),
		proposal: make(chan decide.Hash, 1), verdict: make(chan bool, 1), ticker: consensus.NewTimeoutTicker(),
		settings: config.DefaultConsensusConfig(), first: before.InitialHeight,
	}
	m.ctx, m.cancel = context.WithCancel(ctx)
	m.SetOutlook(cfg.Outlook)
	m.settings.CreateEmptyBlocks, m.settings.TimeoutCommit = false, 0

	log := newLogger(m.ctx, cfg.Logger)
	blocks, evidence := blockStore{machine: m, parent: parent}, state.EmptyEvidencePool{}
	app := proxy.NewAppConnConsensus(abcicli.NewLocalClient(nil, application{machine: m}), proxy.NopMetrics())
	executor := state.NewBlockExecutor(stateStore{epoch: epoch}, log, app, &mempool.NopMempool{}, evidence, blocks)
	m.state = consensus.NewState(m.settings, before, executor, blocks, stepper{m}, evidence)
	m.state.SetTimeoutTicker(lasting{m.ticker})
	m.state.SetLogger(log)
	m.state.SetPrivValidator(voter{m, writer})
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

func (m *Machine) run(reactor *consensus.Reactor) {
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
				input()
			case <-m.ctx.Done():
			}
		}
	}()
	<-m.ctx.Done()
	_, _ = reactor.Stop(), m.ticker.Stop() // both were started just above
}

// Stop returns once the machine can write and sign no more.
func (m *Machine) Stop() {
	m.cancel()
	m.running.Wait()
}

// tell drops what a stopping machine has to say, such as that consensus has ended.
func (m *Machine) tell(output any) {
	if m.ctx.Err() != nil {
		return
	}
	select {
	case m.Outputs <- output:
	case <-m.ctx.Done():
	}
}

func (m *Machine) give(input func()) {
	select {
	case m.inputs <- input:
	default:
	}
}

// LastSync is how long its last sync took.
func (m *Machine) LastSync() time.Duration { return time.Duration(m.lastSync.Load()) }

// SetOutlook changes the timeouts of the steps to come.
func (m *Machine) SetOutlook(outlook *decide.Outlook) { m.outlook.Store(outlook) }

// Begin ends the wait in round 0 of a height that the machine has entered: the proposer proposes, and any other
// validator gives up on the proposal.
func (m *Machine) Begin(height int64) {
	if waiting := m.waiting.Load(); waiting.height == height {
		wake.Raise(waiting.end)
	}
}

// Propose answers a Wanted, once.
func (m *Machine) Propose(manifest decide.Hash) { m.proposal <- manifest }

// Answer says whether to prevote for the block of a Doubt, once. The machine does nothing until then, so no round
// times out on a block that is still running.
func (m *Machine) Answer(accepted bool) { m.verdict <- accepted }

// GiveVote passes on a vote that the driver has checked and bounded. CometBFT lets each peer open only two
// future rounds, so each round passes for a peer of its own.
//
// CometBFT leaves the prevote step only when a prevote arrives in it, and counts on its own being one. So a prevote
// from this validator's earlier life is dropped until that step, and given again when the height stalls.
func (m *Machine) GiveVote(given decide.Vote, contested bool) {
	m.give(func() {
		if given.Kind == decide.Prevote && given.Validator == m.signer.Address {
			now := m.state.GetRoundState()
			if given.Round > now.Round || given.Round == now.Round && now.Step < cstypes.RoundStepPrevote {
				return
			}
		}
		vote := cometVote(given)
		// CometBFT counts a validator's second vote only for a block that some peer says has a majority.
		if contested {
			votes := m.state.GetRoundState().Votes
			_ = votes.SetPeerMaj23(vote.Round, vote.Type, p2p.ID(vote.BlockID.Key()), vote.BlockID)
		}
		_, _ = m.state.AddVote(vote, p2p.ID(fmt.Sprint("round-", vote.Round))) // only queues it
	})
}

// GiveProposal passes on a proposal that the driver has checked, and has no objection to.
func (m *Machine) GiveProposal(proposed *Block) {
	signed := *proposed.proposal // CometBFT writes to it
	m.give(func() {
		// Both only queue it.
		_ = m.state.SetProposal(&signed, "peer")
		_ = m.state.AddProposalBlockPart(signed.Height, signed.Round, proposed.part, "peer")
	})
}

// EndRound fires the timeout that ends a round. CometBFT logs it like any other, precommits if it has not yet,
// and enters the next round. It ignores the timeout of a round that it has left.
func (m *Machine) EndRound(height int64, round int32) {
	m.give(func() { schedule(m.ticker.ScheduleTimeout, endOfRound(height, round)) })
}
