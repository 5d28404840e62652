package sim

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"go.uber.org/goleak"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/sim/schedule"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/wire/attest/quorum"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fixture is the files and keys of the ledger "port", which has a service "app" and a peer "bank".
type fixture struct {
	t *testing.T
	Config
	admin, gateway ed25519.PrivateKey
	sequence       uint64
	address        string // kept through restarts

	mu         sync.Mutex
	validators []ed25519.PrivateKey
}

// addValidators makes a set of n, and gives the ledger the keys of so many of them.
func (f *fixture) addValidators(n, held int) route.TrustRoot {
	f.mu.Lock()
	defer f.mu.Unlock()
	var public []ed25519.PublicKey
	for i := range n {
		key := identity.NewKey()
		if public = append(public, key.Public().(ed25519.PublicKey)); i < held {
			f.validators = append(f.validators, key)
		}
	}
	return quorum.Root(public)
}

func (f *fixture) heldKeys() ([]ed25519.PrivateKey, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.validators, nil
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, admin: identity.NewKey(), gateway: identity.NewKey(), address: ports.Reserve(t)}
	root, peerRoot := f.addValidators(4, 4), f.addValidators(1, 0)
	terms := registry.DefaultTerms(100_000, 8<<20, time.Second)
	f.Config = Config{
		Network: "test", Ledger: "port",
		Genesis: registry.Genesis{
			Admin: registry.Key(identity.Public(f.admin)), Root: root,
			Peers:    []registry.Peer{{Name: "bank", Root: peerRoot, Send: terms, Accept: terms}},
			Services: []registry.Service{{Name: "app", Contract: broker.Echo}},
			Gateways: []registry.Node{{Name: "gateway", Key: registry.Key(identity.Public(f.gateway))}},
		},
		Schedule: schedule.Schedule{Seed: 1, Interval: 20 * time.Millisecond, Jitter: 5 * time.Millisecond},
		Finality: 50 * time.Millisecond, BlockSteps: 1000, BlockBytes: 8 << 20, EmptyBlocks: true, Assist: true,
		DataDir: filepath.Join(t.TempDir(), "data"), Watermark: filepath.Join(t.TempDir(), "watermark"),
		Validators: f.heldKeys, DecryptionKeys: t.TempDir(),
		Verifiers: route.NewVerifiers(map[string]route.Verifier{quorum.Kind: quorum.Verifier{}}),
		Key:       identity.NewKey(), Logger: slog.New(slog.DiscardHandler), Disk: vfs.Default,
	}
	return f
}

// inMemory moves the ledger to another disk.
func (f *fixture) inMemory(disk vfs.FS) {
	f.Disk, f.DataDir, f.Watermark = disk, "data", "watermark"
}

// open returns a chain that has no goroutines: the test cuts and finalizes its blocks.
func (f *fixture) open() (*chain, error) {
	config := f.Config
	config.Metrics = prometheus.NewRegistry()
	c := newChain(config)
	err := c.open()
	if err == nil {
		err = c.start()
	}
	if err != nil {
		_ = c.close()
		return nil, err
	}
	return c, nil
}

func (f *fixture) mustOpen() *chain {
	f.t.Helper()
	c, err := f.open()
	must(f.t, err)
	return c
}

// finalize makes the oldest unfinalized block durable, and returns its signed record.
func finalize(t *testing.T, c *chain) *ledgerv1.Block {
	t.Helper()
	c.waiting.await(t.Context(), time.Hour)
	b := c.waiting.takeIfDue(time.Hour)
	must(t, c.commit(b))
	return b.record
}

// advance cuts a block and finalizes it.
func advance(t *testing.T, c *chain) *ledgerv1.Block {
	t.Helper()
	c.cut(time.Now())
	return finalize(t, c)
}

func send(key string) txn.Op {
	return txn.Op{
		Kind: txn.Send, Service: "app", Key: key, Peer: contract.Address{Ledger: "bank", Service: "app"},
		Body: []byte(key),
	}
}

func sends(prefix string, n int) (ops []txn.Op) {
	for i := range n {
		ops = append(ops, send(fmt.Sprint(prefix, i)))
	}
	return ops
}

// offer puts a batch in the mempool, in a session of its own.
func (f *fixture) offer(c *chain, signer ed25519.PrivateKey, ops ...txn.Op) {
	f.t.Helper()
	f.sequence++
	batch := txn.Batch{
		Session: txn.Session{Signer: identity.Public(signer), ID: [16]byte{byte(f.sequence)}}, Sequence: 1, Ops: ops,
	}
	admission, detail := c.host.Offer(batch.Sign(txn.Target{Network: f.Network, Ledger: f.Ledger}, signer), "")
	if admission != ledgerv1.Admission_ADMISSION_ACCEPTED {
		f.t.Fatalf("%v: %s", admission, detail)
	}
}

// savedAt returns the height of the block, final or not, that saved a key, or 0.
func savedAt(c *chain, key string) uint64 {
	tip := c.store.Tip()
	defer tip.Release()
	return c.broker.View(tip).LookupKey("app", key).GetSavedHeight()
}

func attests(root route.TrustRoot, record *ledgerv1.Block) bool {
	attested, err := quorum.Verifier{}.Verify(root.Data, record.GetAttestation())
	return err == nil && attested == route.Attested{
		Height: record.GetHeight(), TimeMs: record.GetTimeUnixMs(),
		Commitment: route.Commit(record.GetStatements()).Root(),
	}
}

// server is a ledger under Run.
type server struct {
	*ledger.Client // the gateway's
	// wait returns Run's error, and stop ends it first.
	wait, stop func() error
}

func (f *fixture) serve() *server {
	f.t.Helper()
	listener, err := net.Listen("tcp", f.address)
	must(f.t, err)
	config := f.Config
	config.Listener = listener
	ctx, cancel := context.WithCancel(f.t.Context())
	ended, started := make(chan error, 1), make(chan struct{})
	config.Ready = sync.OnceFunc(func() { close(started) })
	go func() {
		ended <- Run(ctx, config)
		config.Ready()
	}()
	<-started
	s := &server{wait: sync.OnceValue(func() error { return <-ended })}
	s.Client, err = ledger.Dial(ledger.Config{
		Network: f.Network, Name: f.Ledger, Key: f.gateway, Logger: f.Logger,
		Nodes: []ledger.Node{{Name: "node", Address: f.address, Key: identity.Public(f.Key)}},
	})
	must(f.t, err)
	s.stop = func() error {
		s.Close()
		cancel()
		return s.wait()
	}
	f.t.Cleanup(func() { _ = s.stop() })
	return s
}

// follow passes each block from a height on to handle, until it returns true.
func (s *server) follow(t *testing.T, from uint64, handle func(*ledgerv1.Block) (done bool)) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	done := false
	request := &ledgerv1.FollowRequest{From: from, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_PROOF}}
	err := s.Follow(ctx, request, func(response *ledgerv1.FollowResponse) error {
		if done = done || handle(response.GetBlock()); done {
			cancel()
		}
		return nil
	})
	if !done {
		t.Fatal(err)
	}
}
