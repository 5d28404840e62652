package comet

import (
	"errors"
	"fmt"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/catchup"
	"tidewater.example/ferry/internal/storage/catalog"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wire/event"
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
	// afterWaste, if set, follows each transaction that changed nothing, unless it only lacked room. It may stop the
	// block as afterRun does.
	afterWaste func(took time.Duration)
}

func newExecutor(cfg *Config) executor {
	return executor{
		cfg: cfg,
		broker: broker.New(broker.Config{
			Network: cfg.Network, Ledger: cfg.Ledger, Contracts: cfg.Contracts, Verifier: cfg.Verifiers,
			Modules: wasm.NewShelf(cfg.DataDir, cfg.Logger),
		}),
		parse: func(raw []byte) (*txn.Tx, error) {
			return txn.Parse(txn.Target{Network: cfg.Network, Ledger: cfg.Ledger}, raw)
		},
	}
}

// executed is a block that has run on a draft, which is still open.
type executed struct {
	draft   *store.Draft
	record  *ledgerv1.Block
	out     broker.Output
	effects broker.Effects
	account *broker.Account
	orders  []byte
	// skipped counts the transactions that changed nothing.
	skipped int
	took    time.Duration
}

// execution is a block that is being run, perhaps a part at a time. It trusts nothing about the transactions of any
// block but the first. After an error its draft is abandoned.
type execution struct {
	executor
	draft *store.Draft
	// last is the block before, or nil for the first.
	last    *ledgerv1.Block
	account *broker.Account
	// lastTopics are found with the first part, since that takes milliseconds after a large block.
	lastTopics []catalog.Topic

	block   *broker.Block
	time    time.Time
	pace    registry.Pace
	riders  riders
	effects broker.Effects
	// So many parts and transactions have been run, and the batches among them have so many operations.
	parts, txs, operations int
	skipped                int
	took                   time.Duration
}

// execute runs a whole block.
func (e executor) execute(draft *store.Draft, last *ledgerv1.Block, c *content) (*executed, error) {
	return (&execution{executor: e, draft: draft, last: last, account: new(broker.Account)}).advance(c)
}

// advance runs what a content adds to the one before, which it must extend. It returns no block for a partial one.
func (x *execution) advance(c *content) (_ *executed, err error) {
	defer func() {
		if err != nil {
			x.draft.Abandon()
			err = fmt.Errorf("execute block %d: %w", c.height, err)
		}
	}()
	defer kv.Catch(&err)
	began := time.Now()
	if x.block == nil {
		if err := x.begin(c); err != nil {
			return nil, err
		}
	}
	for ; x.parts < len(c.parts); x.parts++ {
		x.apply(c.bodies[x.txs:c.parts[x.parts]])
		x.block.Work(aheadSteps(x.pace.BlockSteps)-x.operations, x.pace.BlockBytes/2)
	}
	if c.partial {
		x.took += time.Since(began)
		return nil, nil
	}
	x.apply(c.bodies[x.txs:])
	out := x.block.End()

	// Validators sign the state statement with the rest, so a node whose state or events differ publishes nothing.
	record := out.Record(x.draft.Height(), x.time, c.stamp)
	if g := x.cfg.generation; g.BeginsAt(record.GetHeight()) {
		record.Statements = append(record.Statements, g.Statement(x.cfg.Network, x.cfg.Ledger))
	}
	events := event.DigestOf(record)
	x.list(events, c.choices.Seed)
	report := event.ReportOf(event.CommitmentOf(x.last), record.GetTimeUnixMs(), events)
	record.Statements = append(record.Statements, catchup.StateStatement(x.cfg.Network, x.cfg.Ledger,
		record.GetHeight(), x.draft.Digest(), report, c.choices.Seed))
	return &executed{
		draft: x.draft, record: record, out: out, effects: x.effects, orders: x.riders.orders, skipped: x.skipped,
		took: x.took + time.Since(began), account: x.account,
	}, nil
}

// aheadSteps is the most that a block's parts may take together. The rest is for what arrives last (R9).
func aheadSteps(blockSteps int) int { return blockSteps * 7 / 8 }

func (x *execution) begin(c *content) error {
	height := x.draft.Height()
	if height == 1 {
		if err := x.writeGenesis(x.draft, c.bodies); err != nil {
			return err
		}
		x.parts, x.txs = len(c.parts), len(c.txs)
	}
	x.lastTopics = catalog.TopicsOf(x.last)
	before := x.broker.View(x.draft)
	x.riders = c.riders.decode(len(before.Registry().Services))
	x.pace = x.cfg.paceAt(before.Registry(), height)
	x.time, x.effects = x.blockTime(c.stamp), broker.Effects{}
	x.block = x.broker.Begin(x.draft, broker.Env{
		Height: height, Time: x.time, Clock: c.stamp, Interval: x.pace.Interval(), Steps: x.pace.BlockSteps,
		Bytes: x.pace.BlockBytes, Proposal: c.choices, Limits: x.riders.limits, Orders: x.riders.orders,
		PassedOver: x.riders.passedOver, AfterRun: x.afterRun, AfterHandlers: x.afterHandlers, FollowsPace: true,
		Effects: x.effects, Doubt: x.doubt(before.Registry()), Unheard: x.riders.unheard, Rests: x.riders.rests,
		Account: x.account,
	})
	return nil
}

// blockTime is a block's stamp, unless that is no later than the block before (R24), or than its generation's vouch.
func (x *execution) blockTime(stamp time.Time) time.Time {
	afterMs := x.last.GetTimeUnixMs()
	if g := x.cfg.generation; g.BeginsAt(x.draft.Height()) {
		afterMs = max(afterMs, g.VouchedMs)
	}
	view := x.broker.View(x.draft) // The block that leaves older rules is timed by those.
	if passed := x.riders.passed; passed != nil && view.Registry().InForce().Rules >= passedRules {
		return view.BlockTimeWithin(afterMs+1, stamp, x.pace.Interval(), *passed)
	}
	return view.BlockTime(afterMs+1, stamp, x.pace.Interval())
}

// apply runs the deliveries first whatever the proposer's order, so that they keep their claim on the block (R9).
// Each transaction is parsed only in its turn, because that can take a hundred times its bytes.
func (x *execution) apply(txs [][]byte) {
	x.txs, x.skipped = x.txs+len(txs), x.skipped+len(txs)
	for _, tag := range []byte{route.DeliveryTag, route.AnnouncementTag, member.Tag, txn.BatchTag} {
		for _, raw := range txs {
			if len(raw) == 0 || raw[0] != tag {
				continue
			}
			began := time.Now()
			tx, err := x.parse(raw)
			if err == nil {
				err = x.block.Apply(tx)
			}
			if err == nil {
				x.skipped, x.operations = x.skipped-1, x.operations+tx.Steps()
			} else if x.afterWaste != nil && !errors.Is(err, broker.ErrNoRoom) {
				x.afterWaste(time.Since(began))
			}
		}
	}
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
