package sim

import (
	"errors"
	"fmt"
	"sync"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/fault"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/engine/steady"
	"tidewater.example/ferry/internal/engine/watermark"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/wasm"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// chain is the running ledger.
type chain struct {
	Config
	broker    *broker.Broker
	store     *store.Store
	signer    *signer
	hindsight *hindsight.Search
	found     watermark.Start
	// began is the height at which this run began, and refused gets what a witness has proved against the data.
	began   uint64
	refused chan error
	host    *host.Host
	metrics metrics
	faults  fault.Injector
	// started says that the ledger has recovered.
	started bool

	// making is held to cut or discard blocks, and guards what they change.
	making sync.Mutex
	root   route.TrustRoot // attests the next block
	timeMs int64           // the latest block time so far, that of discarded blocks included
	due    bool            // the broker has work for the next block
	// next is the open block, if there is one, and lastSteps the size of the block before it.
	next             *opened
	lastSteps        int
	halted, dropping bool
	skew             time.Duration
	steady           steady.Clock
	stopwatch        steady.Stopwatch
	// steps are those of the clock since opened.
	steps  steady.Steps
	opened time.Time

	waiting *queue
	// writing is held to write the oldest block ahead, and to discard blocks.
	writing sync.Mutex
}

// block is a block that has been cut and is not yet irreversible.
type block struct {
	record   *ledgerv1.Block
	segments []broker.Sealed
	txs      []*txn.Tx
	root     route.TrustRoot
	finalAt  time.Time
}

func newChain(config Config) *chain {
	return &chain{
		Config: config, opened: time.Now(),
		broker: broker.New(broker.Config{
			Network: config.Network, Ledger: config.Ledger, Contracts: config.Contracts, Verifier: config.Verifiers,
			Modules: wasm.NewShelf(config.DataDir, config.Logger),
		}),
		metrics: newMetrics(config.Metrics, config.EmptyBlocks),
		waiting: newQueue(int(config.Finality/config.Schedule.Interval) + spareUnfinalizedBlocks),
	}
}

// open brings the ledger to its last durable block, signed.
func (c *chain) open() (err error) {
	if c.store, err = store.Open(c.DataDir, store.Options{Logger: c.Logger, FS: c.Disk}); err != nil {
		return err
	}
	if c.signer, err = openSigner(&c.Config, c.store.Height() == 0); err != nil {
		return err
	}
	if c.hindsight, err = hindsight.Open(c.Disk, c.Disk.PathDir(c.Watermark), c.Verifiers, c.Sources); err != nil {
		return err
	}
	if c.found, err = c.signer.watermark.Trace(c.Trace, c.hindsight.Word()); err != nil {
		return err
	}
	unsigned := c.store.Unattested()
	if err := c.checkWatermark(unsigned); err != nil {
		return err
	}
	for _, record := range unsigned {
		if err := c.attest(record); err != nil {
			return err
		}
	}
	c.began, c.refused, c.Sightings.Weigh = c.store.Height(), make(chan error, 1), c.weigh
	c.Stuck.Volatile = true
	c.host, err = host.New(host.Config{
		Network: c.Network, Ledger: c.Ledger, Engine: Name, Broker: c.broker, Verifiers: c.Verifiers,
		BlockSteps: c.BlockSteps, BlockBytes: c.BlockBytes, Interval: c.Schedule.Interval,
		Blocks: c.store, Disk: c.store, Cuts: c.nextCuts, Logger: c.Logger, Retire: c.Retire,
		Keyring:   keyring.Config{Dir: c.DecryptionKeys},
		Sightings: c.Sightings, Unstarted: c.finalState, FirstValidators: c.Genesis.Root,
		History: c.History, Metrics: c.Metrics, Stuck: c.Stuck, Reads: &c.faults,
	})
	if err != nil {
		return err
	}
	return c.showDoubt()
}

// finalState returns nil before the genesis.
func (c *chain) finalState() host.State {
	if c.store.Height() == 0 {
		return nil
	}
	return c.store.Final()
}

// start serves the last block.
func (c *chain) start() error {
	// No block binds anyone while its handlers run.
	c.host.Attempting(new(host.Attempt))
	if err := c.checkTrace(); err != nil {
		return err
	}
	if err := c.signer.watermark.BeginTrace(); err != nil {
		return err
	}
	if c.store.Height() == 0 {
		if err := c.commitGenesis(); err != nil {
			return fmt.Errorf("genesis: %w", err)
		}
	} else {
		c.host.StartSlowly()
	}

	last, err := c.store.Block(c.store.Height())
	if err != nil {
		return err
	}
	c.timeMs = last.GetTimeUnixMs()
	c.readClock(time.Now())
	if err := c.resume(); err != nil {
		return err
	}
	c.host.Start(host.Final{Block: last, State: c.store.Final()}, c.store.Tip())
	c.started = true
	c.Logger.Info("recovered", "height", last.GetHeight())
	return nil
}

const advice = "going on would sign a second block at a height, and peers would freeze this ledger; put back its " +
	"latest data directory"

// checkWatermark refuses data that lacks the last block that the validators signed.
func (c *chain) checkWatermark(unsigned []*ledgerv1.Block) error {
	mark, height := c.signer.watermark.Mark(), c.store.Height()
	switch {
	case mark.Height == 0:
		return nil
	case height == 0:
		return fmt.Errorf("its data in %s is empty, but the watermark shows that its validators signed block %d: %s",
			c.DataDir, mark.Height, advice)
	case height < mark.Height:
		return fmt.Errorf("its data in %s is old: it ends at block %d, but the watermark shows that its validators "+
			"signed block %d: %s",
			c.DataDir, height, mark.Height, advice)
	}
	var record *ledgerv1.Block
	var err error
	if attested := c.store.Attested(); mark.Height > attested {
		record = unsigned[mark.Height-attested-1]
	} else if record, err = c.store.Block(mark.Height); errors.Is(err, store.ErrNoBlock) {
		// The mark is from a backup, and its block has gone to the archive. The data is far past all that it knows of.
		return nil
	} else if err != nil {
		return err
	}
	if markOf(headerOf(record)) != mark {
		return fmt.Errorf("its data in %s holds another block %d than the watermark shows that its "+
			"validators signed: %s", c.DataDir, mark.Height, advice)
	}
	return nil
}

// commitGenesis makes block 1, which is final at once.
func (c *chain) commitGenesis() error {
	if err := c.signer.adopt(c.Genesis.Root); err != nil {
		return err
	}
	draft := c.store.Begin()
	defer draft.Abandon()
	if err := c.broker.Genesis(draft, c.Genesis); err != nil {
		return err
	}
	now := time.Now()
	output := c.broker.Begin(draft, c.env(1, now)).End()
	record := output.Record(1, now, now)
	c.list(draft, record)
	draft.Seal()
	return c.commit(&block{record: record, root: c.Genesis.Root})
}

// resume reads what the next block depends on, and checks that this process can make it.
func (c *chain) resume() error {
	state := c.store.Final()
	defer state.Release()
	view := c.broker.View(state)
	c.root, c.due = view.Registry().Root, view.Due()
	return errors.Join(c.mayRunNext(), c.signer.adopt(c.root))
}

// mayRunNext returns an error if the next block needs versions that this program lacks.
func (c *chain) mayRunNext() error {
	tip := c.store.Tip()
	defer tip.Release()
	// This node alone runs the ledger's blocks, and never runs a stored one again.
	if err := c.broker.MayRun(tip, tip.Height()+1); !errors.Is(err, broker.ErrMustLift) {
		return err
	}
	return nil
}

func (c *chain) close() error {
	var err error
	c.abandonNext()
	if c.host != nil {
		c.host.Close()
	}
	if c.store != nil {
		err = c.store.Close()
	}
	if c.signer != nil {
		err = errors.Join(err, c.signer.watermark.Close())
	}
	return err
}
