package catchup

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.uber.org/goleak"

	"tidewater.example/ferry/api/ferry/catchup/v1/catchupv1connect"
	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/transport/rpcserver"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	scriptKeys = 500
	// The validators change after this block.
	rotationHeight = 30
)

func scriptKey(i int) []byte { return fmt.Appendf(nil, "key/%d", i) }

// chain is a ledger whose blocks depend on their height alone.
type chain struct {
	validators [2][]ed25519.PrivateKey
	// Blocks up to unchained have no state statement, as under rules version 1.
	unchained uint64
	// idle, if set, is a block that does nothing.
	idle uint64
	// flavour tells a forged chain's writes from the true one's, after block forkAfter.
	flavour, forkAfter uint64
	// modern says that no block has the digest of rules 2.
	modern bool
	// load, if set, adds to each block.
	load func(kv.Store, *ledgerv1.Block)
}

func newChain() *chain { return newChainOf(4, 4) }

// newChainOf takes the number of validators before the rotation, and after it.
func newChainOf(sizes ...int) *chain {
	c := new(chain)
	for set, size := range sizes {
		for range size {
			c.validators[set] = append(c.validators[set], identity.NewKey())
		}
	}
	return c
}

func (c *chain) root(set int) route.TrustRoot {
	var keys []ed25519.PublicKey
	for _, key := range c.validators[set] {
		keys = append(keys, key.Public().(ed25519.PublicKey))
	}
	return quorum.Root(keys)
}

func (c *chain) forged(height uint64) bool { return c.flavour != 0 && height > c.forkAfter }

// set says which validators attest a block. A forger has only the first set's keys.
func (c *chain) set(height uint64) int {
	if height > rotationHeight && c.flavour == 0 {
		return 1
	}
	return 0
}

func (c *chain) execute(state kv.Store, height uint64) *ledgerv1.Block {
	if height == c.idle {
		return &ledgerv1.Block{Height: height, TimeUnixMs: int64(1000 * height)}
	}
	random := rand.New(rand.NewPCG(height, 0))
	if c.forged(height) {
		random = rand.New(rand.NewPCG(height, c.flavour))
	}
	for range 20 {
		key := scriptKey(random.IntN(scriptKeys))
		if old := state.Get(key); random.IntN(4) == 0 {
			state.Delete(key)
		} else {
			state.Set(key, fmt.Appendf(nil, "%d after %.40s", height, old))
		}
	}
	record := &ledgerv1.Block{
		Height: height, TimeUnixMs: int64(1000 * height), Logs: fmt.Appendf(nil, "logs of %d", height),
	}
	if c.load != nil {
		c.load(state, record)
	}
	if height == 1 {
		encoded, _ := json.Marshal(registry.Registry{Root: c.root(0)})
		state.Set([]byte("R"), encoded)
	}
	if c.set(height+1) != c.set(height) {
		encoded, _ := json.Marshal(registry.Registry{Root: c.root(1), Rotations: []uint64{height}})
		state.Set([]byte("R"), encoded)
		claim := route.Claim{
			Topic: route.RotationTopic, Network: "net", Ledger: "bank", Height: height, Value: c.root(1).Encode(),
		}
		record.Statements = append(record.Statements, claim.Statement())
	}
	return record
}

func registryOf(state kv.Reader) *registry.Registry {
	decoded := new(registry.Registry)
	if err := json.Unmarshal(state.Get([]byte("R")), decoded); err != nil {
		panic(err)
	}
	return decoded
}

// member is one node of a test's ledger.
type member struct {
	*Node
	t       testing.TB
	chain   *chain
	peer    Peer
	config  Config
	options store.Options
	path    string
	// keys are its validator keys. At first they are those at its own place in each set.
	keys   atomic.Pointer[[]ed25519.PrivateKey]
	origin light.Origin
	// lie, if set before start, stands between the node and its callers.
	lie func(service) catchupv1connect.CatchUpServiceHandler
	// registers, if set, takes the place of Register.
	registers func(*connect.Server)
	stop      func()
}

// newLedger starts nodes with empty stores, which checkpoint about every ten blocks. A ledger of two or three
// nodes gets as few validators.
func newLedger(t testing.TB, c *chain, size int) []*member {
	for set, keys := range c.validators {
		if size > 1 {
			c.validators[set] = keys[:min(size, len(keys))]
		}
	}
	var members []*member
	var peers []Peer
	var listeners []net.Listener
	for i := range size {
		key := identity.NewKey()
		listener, err := rpcserver.Listen(context.Background(), ports.Reserve(t))
		must(t, err)
		m := &member{t: t, chain: c, path: "data", options: store.Options{FS: vfs.NewMem(), GenerationBytes: 24 << 10},
			config: Config{
				Network: "net", Ledger: "bank", Key: key, GenesisRoot: c.root(0), RegistryOf: registryOf,
				batchBytes: 4 << 10,
				Verifiers:  route.NewVerifiers(map[string]route.Verifier{quorum.Kind: quorum.Verifier{}}),
				Logger:     slog.New(slog.DiscardHandler),
			}}
		m.peer = Peer{Name: fmt.Sprint("node", i), Address: listener.Addr().String(), Key: identity.Public(key)}
		var keys []ed25519.PrivateKey
		for _, set := range c.validators {
			keys = append(keys, set[min(i, len(set)):min(i+1, len(set))]...)
		}
		m.keys.Store(&keys)
		m.origin = light.Origin{Network: "net", Ledger: "bank", Roots: []route.TrustRoot{c.root(0)}}
		members, peers, listeners = append(members, m), append(peers, m.peer), append(listeners, listener)
	}
	for i, m := range members {
		m.config.Proofs = func() (proofs [][]byte) {
			for _, key := range *m.keys.Load() {
				proofs = append(proofs, identity.ProvePossession(key, peers[i].Key))
			}
			return proofs
		}
		m.config.Peers = live.Of(slices.Delete(slices.Clone(peers), i, i+1))
		m.serve(listeners[i])
		t.Cleanup(func() { m.stop() })
	}
	return members
}

func (m *member) serve(listener net.Listener) {
	var err error
	m.config.Store, err = store.Open(m.path, m.options)
	must(m.t, err)
	m.config.Trust = light.New(light.Config{Origin: m.origin, Verifiers: m.config.Verifiers})
	m.Node, err = New(m.config)
	must(m.t, err)
	services := connect.NewServer()
	if m.lie != nil {
		m.register(services, m.lie(service{m.Node}))
	} else if m.registers != nil {
		m.registers(services)
	} else {
		m.Register(services)
	}
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() {
		served <- rpcserver.Serve(ctx, listener, services,
			rpcserver.ServerConfig{Key: m.config.Key, Logger: m.config.Logger})
	}()
	m.stop = sync.OnceFunc(func() {
		cancel()
		must(m.t, <-served)
		m.Close()
		must(m.t, m.store.Close())
	})
}

func (m *member) restart() {
	m.stop()
	listener, err := rpcserver.Listen(context.Background(), m.peer.Address)
	must(m.t, err)
	m.serve(listener)
}

func (m *member) wipe() {
	m.options.FS = vfs.NewMem()
	m.restart()
}

// commit makes the next block, as an engine would, and does not attest it.
func (m *member) commit() *ledgerv1.Block {
	previous, err := (&session{Node: m.Node}).commitmentAt(m.store.Height())
	must(m.t, err)
	draft := m.store.Begin()
	record := m.chain.execute(draft, draft.Height())
	if draft.Height() > m.chain.unchained {
		// Blocks take turns, so that every test meets both kinds of digest.
		writes := draft.Digest()
		if draft.Height()%2 == 1 && !m.chain.modern {
			writes = draft.SortedDigest()
		}
		record.Statements = append(record.Statements,
			StateStatement("net", "bank", record.GetHeight(), writes,
				event.Report(previous, record), route.Seed{1}))
	}
	draft.Seal()
	must(m.t, m.store.Commit(record))
	return record
}

func (m *member) attest(record *ledgerv1.Block) {
	set := m.chain.set(record.GetHeight())
	// Nodes hear from different quorums.
	signers := slices.Clone(m.chain.validators[set])
	rand.Shuffle(len(signers), func(i, j int) { signers[i], signers[j] = signers[j], signers[i] })
	var err error
	record.Attestation, err = quorum.Attest(m.chain.root(set), signers[:quorum.Threshold(len(signers))],
		quorum.Header{
			Height: record.GetHeight(), TimeMs: record.GetTimeUnixMs(), Commitment: event.CommitmentOf(record),
		})
	must(m.t, err)
	must(m.t, m.store.Attest(record))
}

func advance(height uint64, members ...*member) {
	for _, m := range members {
		for m.store.Height() < height {
			m.attest(m.commit())
		}
	}
}

// catchUp levels the node and makes its history whole.
func (m *member) catchUp(atLeast uint64) {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	must(m.t, m.Level(ctx, atLeast))
	must(m.t, m.Backfill(ctx))
}

// attempt is one try of Level's, for a node that must not succeed.
func (m *member) attempt(atLeast uint64) error {
	ctx := context.Background()
	s, err := m.dial()
	must(m.t, err)
	defer s.close()
	return s.try(ctx, func(s *session) error { return s.level(ctx, atLeast) })
}

// check compares the state and every record with the chain's.
func (m *member) check(height uint64) {
	m.t.Helper()
	if m.store.Height() != height || m.store.Attested() != height {
		m.t.Fatalf("%s has committed %d and attested %d, want %d", m.peer.Name, m.store.Height(),
			m.store.Attested(), height)
	}
	want := kv.Memory{}
	var records []*ledgerv1.Block
	for h := uint64(1); h <= height; h++ {
		logs := m.chain.execute(want, h).GetLogs()
		record, err := m.store.Block(h)
		must(m.t, err)
		if records = append(records, record); !bytes.Equal(record.GetLogs(), logs) {
			m.t.Fatalf("block %d logged %q", h, record.GetLogs())
		}
	}
	must(m.t, m.succession().follow(m.chain.root(0), 1, records))
	state := m.store.Final()
	defer state.Release()
	for i := range scriptKeys {
		if key := scriptKey(i); !bytes.Equal(state.Get(key), want.Get(key)) {
			m.t.Fatalf("%s is %q, want %q", key, state.Get(key), want.Get(key))
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// withSparesOff returns a ledger of which only the first few nodes run.
func withSparesOff(t *testing.T, c *chain, size, running int) []*member {
	nodes := newLedger(t, c, size)
	for _, spare := range nodes[running:] {
		spare.stop()
	}
	return nodes
}

// hold restarts the node with other validator keys.
func (m *member) hold(keys ...ed25519.PrivateKey) {
	m.keys.Store(&keys)
	m.restart()
}
