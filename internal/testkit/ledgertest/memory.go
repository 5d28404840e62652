package ledgertest

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"maps"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/prometheus/client_golang/prometheus"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/fault"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// Memory is the smallest engine: one node with no disk, which executes and finalizes a block when told
// to. It shows what an engine owes its host, and lets a test stop between any two steps. Its methods are
// for one goroutine at a time.
type Memory struct {
	// Now, if set, is the time of the blocks that it makes. Nodes that stand for one ledger must agree on it.
	Now time.Time
	// Configure, if set, edits the host's configuration at each Start.
	Configure func(*host.Config)

	Node    ledger.Node
	Host    *host.Host
	Metrics *prometheus.Registry
	Faults  fault.Injector

	t          *testing.T
	spec       Spec
	key        ed25519.PrivateKey
	validators []ed25519.PrivateKey
	broker     *broker.Broker
	keyring    keyring.Config
	stop       func()
	// lent counts the states that the host has yet to release.
	lent atomic.Int64

	// blocks are by height, from the genesis, and those up to final are final.
	mu     sync.Mutex
	blocks []memoryBlock
	final  int
}

type memoryBlock struct {
	record   *ledgerv1.Block
	segments []broker.Sealed
	txs      []*txn.Tx
	state    kv.Memory
}

// NewMemory starts a ledger, until the test ends.
func NewMemory(t *testing.T, spec Spec) *Memory {
	m := &Memory{t: t, spec: spec, key: identity.NewKey()}
	m.Node = ledger.Node{Name: "memory", Address: ports.Reserve(t), Key: identity.Public(m.key)}
	m.broker = broker.New(broker.Config{
		Network: spec.Network, Ledger: spec.Ledger, Contracts: spec.Contracts, Verifier: spec.Verifiers,
	})
	m.spec.Genesis.Root = m.NextRoot()
	m.blocks = []memoryBlock{{record: &ledgerv1.Block{}, state: kv.Memory{}}}
	must(t, m.broker.Genesis(m.blocks[0].state, m.spec.Genesis))
	m.keyring.Dir = t.TempDir()
	m.Start()
	t.Cleanup(m.Stop)
	return m
}

// Start serves from the last final block, at the same address as before.
func (m *Memory) Start() {
	m.blocks, m.Metrics = m.blocks[:m.final+1], prometheus.NewRegistry()
	config := host.Config{
		Network: m.spec.Network, Ledger: m.spec.Ledger, Engine: "memory", Broker: m.broker, Verifiers: m.spec.Verifiers,
		BlockSteps: m.spec.BlockSteps, BlockBytes: m.spec.BlockBytes, Blocks: m, Metrics: m.Metrics, Keyring: m.keyring,
		Reads: &m.Faults,
	}
	if m.Configure != nil {
		m.Configure(&config)
	}
	var err error
	m.Host, err = host.New(config)
	must(m.t, err)
	if genesis := &m.blocks[0]; genesis.record.GetAttestation() == nil {
		genesis.record.Statements = m.broker.Begin(genesis.state, m.env(0, time.Now())).End().Statements
		must(m.t, m.attest(genesis.record, m.Root()))
	}
	last := m.blocks[m.final]
	m.Host.Start(host.Final{Block: last.record, State: m.lend(last)}, m.lend(last))

	listener, err := rpcserver.Listen(context.Background(), m.Node.Address)
	must(m.t, err)
	services := connect.NewServer()
	m.Host.Register(services)
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- m.Host.Serve(ctx, listener, services, m.key) }()
	m.stop = sync.OnceFunc(func() {
		cancel()
		err := <-served
		if m.Host.Close(); err != nil || m.lent.Load() != 0 {
			m.t.Errorf("the node stopped with error %v and %d states not released", err, m.lent.Load())
		}
	})
}

// Stop ends the node, and with it the mempool and the blocks that are not final.
func (m *Memory) Stop() { m.stop() }

// Root is the trust root at the genesis.
func (m *Memory) Root() route.TrustRoot { return m.spec.Genesis.Root }

// NextRoot makes a validator, and returns the root of it alone.
func (m *Memory) NextRoot() route.TrustRoot {
	m.validators = append(m.validators, identity.NewKey())
	return rootOf(m.validators[len(m.validators)-1])
}

// Execute makes a block from the mempool.
func (m *Memory) Execute() {
	height, last := uint64(len(m.blocks)), m.blocks[len(m.blocks)-1]
	now := time.UnixMilli(max(cmp.Or(m.Now, time.Now()).UnixMilli(), last.record.GetTimeUnixMs()))
	next := memoryBlock{state: maps.Clone(last.state)}
	block := m.broker.Begin(next.state, m.env(height, now))
	m.Host.Fill(m.Faults.Drop(host.Into(block, func(tx *txn.Tx) { next.txs = append(next.txs, tx) })))
	out := block.End()
	next.record, next.segments = out.Record(height, now, now), out.Segments
	m.mu.Lock()
	m.blocks = append(m.blocks, next)
	m.mu.Unlock()
	m.Host.Executed(m.lend(next))
}

func (m *Memory) env(height uint64, now time.Time) broker.Env {
	return broker.Env{
		Height: height, Time: now, Interval: time.Second, Steps: m.spec.BlockSteps, Bytes: m.spec.BlockBytes,
		Proposal: m.Host.Proposal(),
	}
}

// Undo loses the last block, which is not final, with its transactions unless they are kept.
func (m *Memory) Undo(keep bool) {
	m.mu.Lock()
	lost := m.blocks[len(m.blocks)-1]
	m.blocks = m.blocks[:len(m.blocks)-1]
	m.mu.Unlock()
	if !keep {
		lost.txs = nil
	}
	m.Host.Reorg(m.lend(m.blocks[len(m.blocks)-1]), lost.txs)
}

// Prepare attests the oldest block that is not final, for the caller to publish.
func (m *Memory) Prepare() (*host.Publication, error) {
	// The validators from before a block attest it, also when it replaces them (R14).
	root := m.broker.View(m.blocks[m.final].state).Registry().Root
	m.final++
	block := m.blocks[m.final]
	if err := m.attest(block.record, root); err != nil {
		return nil, err
	}
	return m.Host.Prepare(host.Final{Block: block.record, Segments: block.segments, State: m.lend(block)})
}

func (m *Memory) attest(record *ledgerv1.Block, root route.TrustRoot) (err error) {
	header := quorum.Header{
		Height: record.GetHeight(), TimeMs: record.GetTimeUnixMs(),
		Commitment: route.Commit(record.GetStatements()).Root(),
	}
	record.Attestation, err = quorum.Attest(root, m.validators, header)
	return err
}

// Step executes a block, and publishes the oldest that is not final.
func (m *Memory) Step() {
	m.Execute()
	if prepared, err := m.Prepare(); err != nil {
		m.t.Error(err)
	} else {
		m.Host.Publish(prepared)
	}
}

// Block implements host.Blocks.
func (m *Memory) Block(height uint64) (*ledgerv1.Block, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.blocks[height].record, nil
}

func (m *Memory) lend(block memoryBlock) host.State {
	m.lent.Add(1)
	return memoryState{block.state, &m.lent}
}

type memoryState struct {
	kv.Memory
	lent *atomic.Int64
}

func (s memoryState) Release() { s.lent.Add(-1) }

// Cover implements history.Local. It frees nothing.
func (m *Memory) Cover(uint64) (uint64, error) { return 0, nil }

// Forget implements history.Local.
func (m *Memory) Forget(uint64) error { return nil }
