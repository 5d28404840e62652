package comet

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"github.com/cometbft/cometbft/blocksync"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/evidence"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	attest "tidewater.example/ferry/internal/attest/comet"
)

const (
	// appVersion is in every header. It rises when a block's transactions change their meaning.
	appVersion = 1
	// blockSlackBytes holds the header, the last commit, evidence and the framing of transactions.
	blockSlackBytes = 4 << 20
	// MaxBlockBytes is the capacity that fits CometBFT's largest block.
	MaxBlockBytes = types.MaxBlockSizeBytes - blockSlackBytes
	// maxReportedVotes keeps a report, at about 240 bytes a vote, within maxReportBytes.
	maxReportedVotes = 2048
)

// machine is CometBFT's consensus with its executor, block sync and evidence pool, wired as its
// own node package would. That package also brings RPC, a mempool, indexers, peer exchange and
// state sync, none of which may run here.
type machine struct {
	state    *consensus.State
	reactors map[string]p2p.Reactor
	// work tells an idle ledger to make a block.
	work signal
	// running is closed once block sync has ended and consensus has replayed its log.
	running     chan struct{}
	markRunning func()
	// stopped is closed when consensus ends. It catches its own panics, and would leave a node that does nothing.
	stopped chan struct{}
	app     proxy.AppConns
	events  *types.EventBus
}

// consensusSettings has no TimeoutCommit: the pacer sets it for each block.
func consensusSettings(cfg *Config) *config.ConsensusConfig {
	settings := config.DefaultConsensusConfig()
	settings.SetWalFile(filepath.Join(cfg.DataDir, "consensus-log", "log"))
	settings.CreateEmptyBlocks, settings.TimeoutCommit = cfg.EmptyBlocks, 0
	// A missing proposer costs the first and the third of these. Each further round waits longer.
	settings.TimeoutPropose = min(max(cfg.Interval, 400*time.Millisecond), 3*time.Second)
	settings.TimeoutPrevote, settings.TimeoutPrecommit = settings.TimeoutPropose/4, settings.TimeoutPropose/4
	// Gossip polls. A block waits for it three times: for its parts, prevotes and precommits.
	settings.PeerGossipSleepDuration = min(max(cfg.Interval/100, 5*time.Millisecond), 20*time.Millisecond)
	return settings
}

func genesisState(cfg *Config) (*types.GenesisDoc, state.State, error) {
	doc := &types.GenesisDoc{ChainID: cfg.chainID(), GenesisTime: cfg.GenesisTime.UTC(), ConsensusParams: types.DefaultConsensusParams()}
	doc.ConsensusParams.Block.MaxBytes = int64(cfg.BlockBytes + blockSlackBytes)
	doc.ConsensusParams.Version.App = appVersion
	for _, validator := range attest.Validators(cfg.Genesis.Root.Data) {
		doc.Validators = append(doc.Validators, types.GenesisValidator{PubKey: validator.PubKey, Power: validator.VotingPower})
	}
	first, err := state.MakeGenesisState(doc)
	return doc, first, err
}

// newMachine brings the app level with CometBFT's blocks, by replaying those that it lacks.
// After a success the caller owes a close.
func newMachine(ctx context.Context, cfg *Config, disk *disk, app *app) (_ *machine, err error) {
	log := app.log
	m := &machine{work: app.work, running: make(chan struct{}), stopped: make(chan struct{}), events: types.NewEventBus()}
	m.markRunning = sync.OnceFunc(func() {
		close(m.running)
		go func() {
			m.state.Wait()
			close(m.stopped)
		}()
	})
	m.app = proxy.NewAppConns(proxy.NewLocalClientCreator(app), proxy.NopMetrics())
	if err := errors.Join(m.app.Start(), m.events.Start()); err != nil {
		return nil, fmt.Errorf("start CometBFT: %w", err)
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, m.close())
		}
	}()

	last, err := m.replay(ctx, cfg, disk, log)
	if err != nil {
		return nil, err
	}
	pool, err := evidence.NewPool(disk.evidence, disk.states, disk.blocks)
	if err != nil {
		return nil, fmt.Errorf("open CometBFT's evidence: %w", err)
	}
	var voter types.PrivValidator = app.signer
	tolerance := app.pacer.settings.BlockTimeTolerance
	if cfg.AllowFaults {
		// A skewed node's wall clock is not really wrong, and would refuse its own blocks as too early.
		voter, tolerance = skewedSigner{voter, &app.faults}, 0
	}
	executor := state.NewBlockExecutor(disk.states, log, m.app.Consensus(), &mempool.NopMempool{}, pool, disk.blocks,
		state.BlockExecutorWithBlockTimeTolerance(tolerance))
	m.state = consensus.NewState(app.pacer.settings, last.Copy(), executor, disk.blocks, m, pool)
	m.state.SetLogger(log)
	m.state.SetPrivValidator(voter)

	// Block sync waits for a peer, which a ledger's only validator can do without.
	key, _ := app.signer.GetPubKey()
	syncFirst := last.Validators.Size() > 1 || !last.Validators.HasAddress(key.Address())
	votes := consensus.NewReactor(m.state, syncFirst)
	votes.SetEventBus(m.events)
	// Block sync finds the consensus reactor by this name.
	m.reactors = map[string]p2p.Reactor{
		"CONSENSUS": votes,
		// Given its address, a validator with a third of the power would skip the sync.
		"BLOCKSYNC": blocksync.NewReactor(syncFirst, false, last.Copy(), executor, disk.blocks, nil, 0, blocksync.NopMetrics()),
		"EVIDENCE":  evidence.NewReactor(pool),
	}
	return m, nil
}

func (m *machine) replay(ctx context.Context, cfg *Config, disk *disk, log logger) (state.State, error) {
	doc, first, err := genesisState(cfg)
	if err != nil {
		return state.State{}, fmt.Errorf("genesis: %w", err)
	}
	last, err := disk.states.Load()
	switch {
	case err != nil:
		return state.State{}, fmt.Errorf("read CometBFT's state: %w", err)
	case last.IsEmpty() || disk.blocks.Height() == 0:
		last = first
	case last.ChainID != first.ChainID:
		return state.State{}, fmt.Errorf("%s holds another ledger, or this one with other first validators, "+
			"block_ms, block_steps or block_mib: restore those in the network file", cfg.DataDir)
	}
	handshake := consensus.NewHandshaker(disk.states, last, disk.blocks, doc)
	handshake.SetLogger(log)
	if err := handshake.HandshakeWithContext(ctx, m.app); err != nil {
		return state.State{}, fmt.Errorf("replay CometBFT's blocks: %w", err)
	}
	return disk.states.Load()
}

// TxsAvailable is what consensus waits on between messages. It first does so after replaying its
// log, and gives no other sign of that moment.
func (m *machine) TxsAvailable() <-chan struct{} {
	m.markRunning()
	return m.work
}

// withVotes adds to a report what consensus has seen of the block that it is deciding.
func (m *machine) withVotes(r report) report {
	round := m.state.GetRoundState()
	r.Height, r.Proposed = round.Height-1, round.Round
	if round.Proposal != nil {
		r.Proposed++
	}
	for number := round.Votes.Round(); number >= 0 && len(r.Votes) < maxReportedVotes; number-- {
		for _, set := range []*types.VoteSet{round.Votes.Prevotes(number), round.Votes.Precommits(number)} {
			for i := range set.Size() {
				if vote := set.GetByIndex(int32(i)); vote != nil {
					if encoded, err := vote.ToProto().Marshal(); err == nil {
						r.Votes = append(r.Votes, encoded)
					}
				}
			}
		}
	}
	return r
}

// close is called after the reactors have stopped, if they ever started.
func (m *machine) close() error { return errors.Join(m.app.Stop(), m.events.Stop()) }
