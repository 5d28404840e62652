package comet_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/comet"
	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/testkit/ports"
	"tidewater.example/ferry/internal/testkit/turn"
	"tidewater.example/ferry/internal/transport/ledger"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/wire/attest"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
	"tidewater.example/ferry/internal/wire/txn"
)

// generating keeps two tests from drawing the same free ports before either has taken them.
var generating sync.Mutex

// cluster is the ledger "bank" on nodes in this process. Its peer "port" never runs.
type cluster struct {
	t       *testing.T
	ctx     context.Context
	layout  netfile.Layout
	network *netfile.Network
	ledger  *netfile.Ledger
	// edit, if set, changes a node's configuration at each start.
	edit  func(node int, cfg *comet.Config)
	stops []func() error
	// ended says whose Run has returned.
	ended []atomic.Bool
	log   sharedLog
	sent  int
	// savedAt is the block of the last call that save sent.
	savedAt atomic.Uint64
	// twins says that two nodes hold one key, so that it may sign twice.
	twins bool
}

type sharedLog struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (l *sharedLog) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(line)
}

func (l *sharedLog) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

// newCluster is startCluster for a test that runs beside the others.
func newCluster(t *testing.T, validators int, edit func(int, *comet.Config)) *cluster {
	t.Parallel()
	return startCluster(t, validators, edit)
}

// startCluster starts every node. Whatever the test does, no validator may contradict itself.
func startCluster(t *testing.T, validators int, edit func(int, *comet.Config)) *cluster {
	turn.Wait(t, validators)
	generating.Lock()
	defer generating.Unlock()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	c := &cluster{t: t, ctx: ctx, layout: netfile.In(t.TempDir()), edit: edit, stops: make([]func() error, validators)}
	c.ended = make([]atomic.Bool, validators)
	t.Cleanup(func() {
		defer cancel()
		c.stop(c.all()...)
		if text := c.log.String(); strings.Contains(text, "conflicting vote") && !c.twins {
			t.Error("a validator signed twice")
		}
		if t.Failed() {
			t.Log(c.log.String())
		}
	})
	services := []netfile.Service{{Name: "pay", Contract: "echo", Callers: []string{"*"}}}
	var err error
	c.network, err = netfile.Generate(c.layout, netfile.Plan{Name: "test", Relays: 1, Ledgers: []netfile.LedgerPlan{
		{
			Ledger: netfile.Ledger{
				Name: "bank", Engine: netfile.Comet, BlockMS: 100, BlockMiB: 2, Services: services,
				Rules: broker.NewestRules,
			},
			ValidatorCount: validators,
		},
		{Ledger: netfile.Ledger{Name: "port", Services: services}},
	}})
	c.check(err)
	c.ledger = c.network.Ledger("bank")
	for _, node := range c.ledger.Nodes {
		ports.Keep(t, node.Address, node.ConsensusAddress)
	}
	c.start(c.all()...)
	return c
}

func (c *cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) all() (nodes []int) {
	for i := range c.stops {
		nodes = append(nodes, i)
	}
	return nodes
}

func (c *cluster) key(path string) ed25519.PrivateKey {
	key, err := identity.LoadKey(path)
	c.check(err)
	return key
}

func (c *cluster) data(node int) string { return c.layout.NodeData(c.ledger.Nodes[node].Name) }

func (c *cluster) watermark(node int) string {
	return filepath.Join(c.layout.ProcessKeys(c.ledger.Nodes[node].Name), "watermark")
}

func (c *cluster) lastSigned(node int) string {
	return filepath.Join(filepath.Dir(c.watermark(node)), "last-signed")
}

func (c *cluster) start(nodes ...int) {
	c.t.Helper()
	for _, node := range nodes {
		c.check(c.tryStart(node))
	}
}

func (c *cluster) tryStart(node int) error {
	l, self := c.ledger, c.ledger.Nodes[node]
	listener, err := net.Listen("tcp", self.Address)
	c.check(err)
	consensus, err := net.Listen("tcp", self.ConsensusAddress)
	c.check(err)
	listening := make(chan struct{})
	cfg := comet.Config{
		Network: c.network.Name, Ledger: l.Name, Genesis: c.network.Genesis(l),
		GenesisTime: time.UnixMilli(l.GenesisUnixMS),
		Verifiers:   attest.NewVerifiers(), Interval: l.Interval(), BlockSteps: l.BlockSteps,
		BlockBytes:  l.BlockBytes(),
		EmptyBlocks: true,
		Key:         c.key(c.layout.ProcessKey(self.Name)), ValidatorKeys: c.layout.SigningKeys(l, node),
		Watermark: c.watermark(node), DataDir: c.data(node), Listener: listener, ConsensusListener: consensus,
		Logger: slog.New(slog.NewTextHandler(&c.log, nil)).With("node", node), Listening: func() { close(listening) },
	}
	for _, n := range l.Nodes {
		cfg.Nodes = append(cfg.Nodes,
			comet.Node{Name: n.Name, Address: n.Address, ConsensusAddress: n.ConsensusAddress, Key: n.Key})
	}
	cfg.Keyring = keyring.Config{
		Dir:      c.layout.DecryptionKeys(self.Name),
		Siblings: live.Of(slices.Delete(ledger.NodesOf(l), node, node+1)), Key: cfg.Key,
	}
	if c.edit != nil {
		c.edit(node, &cfg)
	}
	ctx, cancel := context.WithCancel(c.ctx)
	done := make(chan error, 1)
	c.ended[node].Store(false)
	go func() {
		err := comet.Run(ctx, cfg)
		c.ended[node].Store(true)
		done <- err
	}()
	select {
	case err := <-done:
		cancel()
		return err
	case <-listening:
	}
	c.stops[node] = func() error {
		cancel()
		return <-done
	}
	return nil
}

func (c *cluster) stop(nodes ...int) {
	for _, node := range nodes {
		if err := c.tryStop(node); err != nil {
			c.t.Error(err)
		}
	}
}

func (c *cluster) tryStop(node int) error {
	stop := c.stops[node]
	if c.stops[node] = nil; stop == nil {
		return nil
	}
	return stop()
}

// wipe destroys all that a stopped node ever wrote.
func (c *cluster) wipe(node int) {
	c.check(os.RemoveAll(c.data(node)))
	c.check(os.Remove(c.watermark(node)))
	c.check(os.Remove(c.lastSigned(node)))
}

// backUp copies a stopped node's data, and returns the function that puts the copy back.
func (c *cluster) backUp(node int) (restore func()) {
	backup := filepath.Join(c.t.TempDir(), "data")
	c.check(os.CopyFS(backup, os.DirFS(c.data(node))))
	return func() {
		c.check(os.RemoveAll(c.data(node)))
		c.check(os.Rename(backup, c.data(node)))
	}
}

func (c *cluster) dial(key string, nodes ...int) *ledger.Client {
	config := ledger.Config{
		Network: c.network.Name, Name: c.ledger.Name, Key: c.key(key), Logger: slog.New(slog.DiscardHandler),
	}
	for _, node := range nodes {
		n := c.ledger.Nodes[node]
		config.Nodes = append(config.Nodes, ledger.Node{Name: n.Name, Address: n.Address, Key: n.Key})
	}
	client, err := ledger.Dial(config)
	c.check(err)
	c.t.Cleanup(client.Close)
	return client
}

// gateway is a client of these nodes alone.
func (c *cluster) gateway(nodes ...int) *ledger.Client {
	return c.dial(c.gatewayKey(), nodes...)
}

func (c *cluster) gatewayKey() string { return c.layout.ProcessKey(c.ledger.Gateways[0].Name) }

func (c *cluster) until(what string, condition func() bool) {
	c.t.Helper()
	for !condition() {
		select {
		case <-c.ctx.Done():
			c.t.Fatalf("never happened: %s", what)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// firstAnswer returns the height in the first answer that a node gives.
func (c *cluster) firstAnswer(node int) (height uint64) {
	c.t.Helper()
	client := c.gateway(node)
	c.until(fmt.Sprint("node ", node, " answers"), func() bool {
		info, err := client.Info(c.ctx, &ledgerv1.InfoRequest{})
		height = info.GetHeight()
		return err == nil
	})
	return height
}

func (c *cluster) nextCall() txn.Op {
	c.sent++
	return txn.Op{
		Kind: txn.Send, Service: "pay", Key: fmt.Sprint("call-", c.sent),
		Peer: contract.Address{Ledger: "port", Service: "pay"}, Body: []byte("1"),
	}
}

// save sends a call through one node. Its index shows that the node has every earlier call (R1).
func (c *cluster) save(node int) (height uint64) {
	c.t.Helper()
	client, call := c.gateway(node), c.nextCall()
	var results []event.Result
	c.until("a call is saved", func() bool {
		var err error
		height, results, err = client.Transact(c.ctx, call)
		return err == nil
	})
	if got := results[0]; got.Code != event.Saved || got.Index != uint64(c.sent) {
		c.t.Fatalf("call %d through node %d: %+v", c.sent, node, got)
	}
	c.savedAt.Store(height)
	return height
}

// blocks reads a node's blocks up to a height.
func (c *cluster) blocks(node int, from, to uint64) (blocks []*ledgerv1.Block) {
	c.t.Helper()
	request := &ledgerv1.FollowRequest{From: from, To: to, Sections: []ledgerv1.Section{ledgerv1.Section_SECTION_PROOF}}
	c.check(c.gateway(node).Follow(c.ctx, request, func(response *ledgerv1.FollowResponse) error {
		blocks = append(blocks, response.GetBlock())
		return nil
	}))
	return blocks
}

// audit checks a node's whole history as a peer would, and returns how many rotations it holds (R11, R14).
func (c *cluster) audit(node int, to uint64) (rotations int) {
	c.t.Helper()
	root, verifiers := c.network.Genesis(c.ledger).Root, attest.NewVerifiers()
	for _, block := range c.blocks(node, 1, to) {
		commitment, next := route.Commit(block.GetStatements()), root
		for i, statement := range block.GetStatements() {
			attested, err := verifiers.Check(root, commitment.Prove(i, block.GetAttestation()))
			if err != nil || attested.Height != block.GetHeight() {
				c.t.Fatalf("block %d of node %d is attested as %d: %v", block.GetHeight(), node, attested.Height, err)
			}
			if claim, err := route.DecodeClaim(route.RotationTopic, statement); err == nil {
				next, err = route.DecodeTrustRoot(claim.Value)
				c.check(err)
				rotations++
			}
		}
		root = next
	}
	return rotations
}
