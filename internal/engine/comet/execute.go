package comet

import (
	"errors"
	"fmt"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// executor is the deterministic part of the engine.
type executor struct {
	cfg    *Config
	broker *broker.Broker
	// parse is txn.Parse, or anything quicker with the same results.
	parse func(raw []byte) (*txn.Tx, error)
	// afterRun, if set, follows each run of a handler, and may stop the block by panicking with a kv.Failure.
	afterRun func(kept bool)
	// afterHandlers, if set, follows the last.
	afterHandlers func()
}

func newExecutor(cfg *Config) executor {
	return executor{
		cfg: cfg,
		broker: broker.New(broker.Config{
			Network: cfg.Network, Ledger: cfg.Ledger, Contracts: cfg.Contracts, Verifier: cfg.Verifiers,
		}),
		parse: func(raw []byte) (*txn.Tx, error) {
			return txn.Parse(txn.Target{Network: cfg.Network, Ledger: cfg.Ledger}, raw)
		},
	}
}

// executed is a block that has run on a draft, which is still open.
type executed struct {
	draft  *store.Draft
	record *ledgerv1.Block
	out    broker.Output
	// skipped counts the transactions that changed nothing.
	skipped int
	took    time.Duration
}

// execute runs a block after the given one, which is nil for the first. It trusts nothing about the
// transactions of any block but the first. After an error the draft is abandoned.
func (e executor) execute(draft *store.Draft, last *ledgerv1.Block, c *content) (_ *executed, err error) {
	defer func() {
		if err != nil {
			draft.Abandon()
			err = fmt.Errorf("execute block %d: %w", c.height, err)
		}
	}()
	defer kv.Catch(&err)
	began, height, txs := time.Now(), draft.Height(), c.bodies
	if height == 1 {
		if err := e.writeGenesis(draft, txs); err != nil {
			return nil, err
		}
		txs = nil
	}
	blockTime := time.UnixMilli(max(c.stamp.UnixMilli(), last.GetTimeUnixMs()+1))
	block := e.broker.Begin(draft, broker.Env{
		Height: height, Time: blockTime, Interval: e.cfg.Interval, Steps: e.cfg.BlockSteps, Bytes: e.cfg.BlockBytes,
		Proposal: c.choices, Limits: c.limits, AfterRun: e.afterRun, AfterHandlers: e.afterHandlers,
	})
	skipped := len(txs)
	// Deliveries go first whatever the proposer's order, so that they keep their claim on the block (R9).
	// Each is parsed only in its turn, because that can take a hundred times its bytes.
	for _, tag := range []byte{route.DeliveryTag, route.AnnouncementTag, member.Tag, txn.BatchTag} {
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

	// Validators sign the state statement with the rest, so a node whose state or events differ publishes nothing.
	record := out.Record(height, blockTime, c.stamp)
	record.Statements = append(record.Statements, catchup.StateStatement(e.cfg.Network, e.cfg.Ledger,
		commitmentOf(last), record, draft.Digest(), c.choices.Seed))
	return &executed{draft: draft, record: record, out: out, skipped: skipped, took: time.Since(began)}, nil
}

// commitmentOf is zero before the first block.
func commitmentOf(record *ledgerv1.Block) route.Hash {
	if record == nil {
		return route.Hash{}
	}
	return route.Commit(record.GetStatements()).Root()
}

// writeGenesis takes the genesis from the block and not from the network file, which may have
// changed by the time that a slow node executes it.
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
