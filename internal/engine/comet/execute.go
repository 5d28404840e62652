package comet

import (
	"errors"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/broker"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/registry"
	"tidewater.example/ferry/internal/route"
	"tidewater.example/ferry/internal/store"
	"tidewater.example/ferry/internal/txn"
)

// executor is the deterministic part of the app.
type executor struct {
	cfg      *Config
	broker   *broker.Broker
	proposal broker.Proposal
	// parse is txn.Parse, or anything quicker with the same results.
	parse func(raw []byte) (*txn.Tx, error)
}

func newExecutor(cfg *Config) executor {
	return executor{
		cfg:    cfg,
		broker: broker.New(broker.Config{Network: cfg.Network, Ledger: cfg.Ledger, Contracts: cfg.Contracts, Verifier: cfg.Verifiers}),
		parse: func(raw []byte) (*txn.Tx, error) {
			return txn.Parse(txn.Target{Network: cfg.Network, Ledger: cfg.Ledger}, raw)
		},
	}
}

// executed is a block that has run.
type executed struct {
	record     *ledgerv1.Block
	segments   []broker.Sealed
	commitment route.Hash
	rotation   *route.TrustRoot
	due        bool
	backlog    uint64
	// skipped counts the transactions that changed nothing.
	skipped int
}

// execute runs a decided block. It trusts nothing about the transactions of any block but the first.
func (e executor) execute(draft *store.Draft, blockTime, cut time.Time, txs [][]byte) (*executed, error) {
	height, unwritten := draft.Height(), draft.Digest()
	if height == 1 {
		if err := e.writeGenesis(draft, txs); err != nil {
			return nil, err
		}
		txs = nil
	}
	block := e.broker.Begin(draft, broker.Env{
		Height: height, Time: blockTime, Interval: e.cfg.Interval, Steps: e.cfg.BlockSteps, Bytes: e.cfg.BlockBytes, Proposal: e.proposal,
	})
	skipped := len(txs)
	// Deliveries go first whatever the proposer's order, so that they keep their claim on the block (R9).
	// Each is parsed only in its turn, because that can take a hundred times its bytes.
	for _, tag := range []byte{route.DeliveryTag, route.AnnouncementTag, txn.BatchTag} {
		for _, raw := range txs {
			if len(raw) == 0 || raw[0] != tag {
				continue
			}
			if tx, err := e.parse(raw); err == nil && block.Apply(tx) == nil {
				skipped--
			}
		}
	}
	out := block.End()

	// With the digest in the app hash, a node whose state differs stops at the next block. A block
	// that wrote nothing says nothing, for CometBFT goes idle only when the app hash stays the same.
	if digest := draft.Digest(); digest != unwritten {
		digest = e.proposal.Seed.Conceal(digest)
		claim := route.Claim{Topic: route.StateTopic, Network: e.cfg.Network, Ledger: e.cfg.Ledger, Height: height, Value: digest[:]}
		out.Statements = append(out.Statements, claim.Statement())
	}
	return &executed{
		record: host.Record(height, blockTime, cut, out), segments: out.Segments, commitment: route.Commit(out.Statements).Root(),
		rotation: out.Rotation, due: out.Due, backlog: out.Stats.Backlog, skipped: skipped,
	}, nil
}

// writeGenesis takes the genesis from the block and not from the network file, which may have
// changed by the time that a node replays it.
func (e executor) writeGenesis(draft *store.Draft, txs [][]byte) error {
	if len(txs) != 1 {
		return errors.New("it holds no genesis")
	}
	genesis, err := registry.Decode(txs[0])
	if err != nil {
		return err
	}
	return e.broker.Genesis(draft, *genesis)
}

// proposalIn reads what follows the time in a block's stamp.
func proposalIn(txs [][]byte) (proposal broker.Proposal) {
	if len(txs) > 0 && len(txs[0]) == stampBytes+64 {
		copy(proposal.Seed[:], txs[0][stampBytes:])
		copy(proposal.Key[:], txs[0][stampBytes+32:])
	}
	return proposal
}
