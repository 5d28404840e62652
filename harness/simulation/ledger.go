package simulation

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/deal"
	"tidewater.example/ferry/internal/host/mempool"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// epoch is the wall-clock time at which a run starts.
var epoch = time.Unix(1_800_000_000, 0)

// ledger is an engine round the real broker and mempool.
type ledger struct {
	*world
	name                           string
	interval, finality, stallLimit time.Duration
	blockSteps, blockBytes         int
	emptyBlocks                    bool
	validatorKeys                  []ed25519.PrivateKey
	admin, gateway                 *signer

	// chain holds the genesis and then each block at its height. A crash keeps those up to final.
	chain []*block
	final int
	skew  time.Duration

	up, halted bool
	broker     *broker.Broker
	pool       *mempool.Pool
	// smuggled is what a dishonest proposer will put in the next block, past the mempool.
	smuggled [][]byte
	watches  []*watch
	// announced is each incoming route as its watchers last heard of it.
	announced map[string]mempool.Route
}

type block struct {
	broker.Output
	env   broker.Env
	txs   []*txn.Tx
	state kv.Memory
	view  *broker.View
	// attestation is nil until the block is final, and for a block with no seal.
	attestation []byte
}

func (l *ledger) String() string { return l.name }

func (l *ledger) tip() *block { return l.chain[len(l.chain)-1] }

// finalized reads the state that the ledger shows to others.
func (l *ledger) finalized() *broker.View { return l.chain[l.final].view }

func (l *ledger) target() txn.Target { return txn.Target{Network: networkName, Ledger: l.name} }

func (l *ledger) newBroker() *broker.Broker {
	contracts := map[string]contract.Contract{
		app.Name: app.Contract(), deal.Name: deal.Contract(), chainService: l.chainContract(),
	}
	return broker.New(broker.Config{Network: networkName, Ledger: l.name, Contracts: contracts, Verifier: l.verifiers})
}

func (l *ledger) create(genesis registry.Genesis) {
	state, first := kv.Memory{}, l.newBroker()
	l.must(first.Genesis(state, genesis))
	l.chain = []*block{{state: state, view: first.View(state), env: broker.Env{Time: epoch}}}
	l.start()
	l.after(l.between(0, l.interval), l.tick)
}

func (l *ledger) poolConfig() mempool.Config {
	return mempool.Config{
		Target: l.target(), Verifiers: l.verifiers, BlockSteps: l.blockSteps, BlockBytes: l.blockBytes,
	}
}

func (l *ledger) start() {
	if l.up {
		return
	}
	l.note("ledger starts", l)
	l.up, l.broker, l.announced = true, l.newBroker(), map[string]mempool.Route{}
	l.pool = mempool.New(l.poolConfig(), l.tip().view)
	for _, r := range l.relays {
		r.connected(l)
	}
}

func (l *ledger) crash() {
	if !l.up {
		return
	}
	l.note("ledger crashes", l, "losing", len(l.chain)-1-l.final)
	l.up, l.chain, l.watches = false, l.chain[:l.final+1], nil
	for _, r := range l.relays {
		r.connected(l)
	}
}

// reorg loses some blocks that are not final, and a share of their transactions.
func (l *ledger) reorg(drop float64) {
	if !l.up || l.final == len(l.chain)-1 {
		return
	}
	kept := l.final + 1 + l.IntN(len(l.chain)-1-l.final)
	var orphans []*txn.Tx
	for _, lost := range l.chain[kept:] {
		orphans = append(orphans, slices.DeleteFunc(lost.txs, func(*txn.Tx) bool { return l.chance(drop) })...)
	}
	l.note("reorg", l, "back to", kept-1, "orphans", len(orphans))
	l.chain = l.chain[:kept]
	l.pool.Rewind(l.tip().view, orphans)
	l.announce()
}

func (l *ledger) tick() {
	l.after(l.between(l.interval*9/10, l.interval*11/10), l.tick)
	if !l.up || l.halted {
		return
	}
	waiting, _ := l.pool.Size()
	if waiting > 0 || l.tip().Due || l.alarmed() || l.emptyBlocks || len(l.smuggled) > 0 {
		l.cut()
	}
}

// cut makes the next block.
func (l *ledger) cut() {
	parent, height := l.tip(), len(l.chain)
	b := &block{state: maps.Clone(parent.state), env: broker.Env{
		Height: uint64(height), Time: epoch.Add(l.now + l.skew), Interval: l.interval, Steps: l.blockSteps,
		Bytes: l.blockBytes,
	}}
	if b.env.Time.Before(parent.env.Time) {
		b.env.Time = parent.env.Time
	}
	draft, turnedDown := l.broker.Begin(b.state, b.env), false
	apply := func(tx *txn.Tx) error {
		err := draft.Apply(tx)
		if turnedDown = turnedDown || err != nil; err == nil {
			b.txs = append(b.txs, tx)
			workAhead(draft, b.env)
		}
		return err
	}
	for _, raw := range l.smuggled {
		if tx, err := txn.Parse(l.target(), raw); err == nil {
			l.note("smuggled into a block", l, apply(tx))
		}
	}
	poolIsCurrent := len(b.txs) == 0
	l.smuggled = nil
	l.pool.Drop(l.pool.Plan().Fill(func(tx *txn.Tx) mempool.Fate {
		switch err := apply(tx); {
		case err == nil:
			return mempool.Taken
		case errors.Is(err, broker.ErrNoRoom):
			return mempool.NoRoom
		case poolIsCurrent && !errors.Is(err, broker.ErrFrozen):
			l.fail("R12: admission on %s let through a transaction that the broker turned down: %v", l, err)
		}
		return mempool.Failed
	}))
	b.Output, b.view = draft.End(), l.broker.View(b.state)
	l.must(draft.Audit(b.state))
	if turnedDown || l.chance(0.05) {
		l.replay(parent, b)
	}
	l.chain = append(l.chain, b)
	l.note("block", l, height, "transactions", len(b.txs), b.Stats)
	l.pool.Advance(b.view)
	l.announce()
	l.after(l.finality, func() {
		if l.up && height < len(l.chain) && l.chain[height] == b {
			l.finalize(b)
		}
	})
}

// workAhead makes every third block as a busy simulated ledger does.
func workAhead(draft *broker.Block, env broker.Env) {
	if worksAhead(env) {
		draft.Work(env.Steps*3/8, env.Bytes/2)
	}
}

func worksAhead(env broker.Env) bool { return env.Height%3 == 0 }

// replay makes the block again as another validator would, from the transactions that it took. So a
// transaction that was turned down must have changed nothing (promise 4).
func (l *ledger) replay(parent, b *block) {
	state := maps.Clone(parent.state)
	draft := l.broker.Begin(state, b.env)
	for _, tx := range b.txs {
		l.must(draft.Apply(tx))
		workAhead(draft, b.env)
	}
	output := draft.End()
	if !maps.EqualFunc(state, b.state, bytes.Equal) || !reflect.DeepEqual(output, b.Output) {
		l.fail("block %d of %s came out otherwise when it was made again", b.env.Height, l)
	}
}

func (l *ledger) finalize(b *block) {
	l.final = int(b.env.Height)
	fmt.Fprintln(l.digest, l.name, l.now, route.Commit(b.Statements).Root())
	l.monitor.finalized(l, b)
	l.publish(b) // R11: and no sooner.
	l.admin.finalized(b)
	l.gateway.finalized(b)
	l.traffic.finalized(l, b)
	l.administer(b)
}

// attest signs a commitment with the validators in office for a block: a rotation counts from the next (R14).
func (l *ledger) attest(height uint64, commitment route.Hash) []byte {
	root := l.chain[height-1].view.Registry().Root
	attestation, err := quorum.Attest(root, l.validatorKeys,
		quorum.Header{Height: height, TimeMs: l.chain[height].env.Time.UnixMilli(), Commitment: commitment})
	l.must(err)
	return attestation
}
