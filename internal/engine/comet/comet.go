// Package comet runs a ledger's broker as an ABCI application on CometBFT, one validator to a process.
//
// Block h is executed when it is decided, and its commitment is the app hash in header h+1. When
// that header is decided, block h is stored with it as its attestation, and only then shown to anyone.
//
// Invariants:
//   - A published block was executed alike by a quorum, and is on each of their disks (R11).
//   - Execution depends on the decided blocks alone, which hold the genesis too.
//   - A node that has just started signs and answers nothing until it has caught up with its peers.
//   - CometBFT listens on one port, and keeps no connection but with the ledger's own nodes.
//
// docs/cometbft.md is the operator's view.
package comet

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/contract"
	attest "tidewater.example/ferry/internal/attest/comet"
	"tidewater.example/ferry/internal/codec"
	"tidewater.example/ferry/internal/identity"
	"tidewater.example/ferry/internal/keyring"
	"tidewater.example/ferry/internal/registry"
	"tidewater.example/ferry/internal/route"
)

// Name is the engine's name in a network file.
const Name = "comet"

// ErrBehind means that a ledger's only node has lost blocks that it attested.
var ErrBehind = errors.New("its data is empty or old")

// Node is one of a ledger's processes. It is a validator while it holds a key of the present set.
type Node struct {
	Name             string
	ConsensusAddress string
	Key              identity.PublicKey
}

// Config describes one node. The fields down to Nodes must be the same on all of a ledger's nodes.
type Config struct {
	Network, Ledger string
	// Genesis is read only to make block 1, apart from its root, which must never change.
	Genesis     registry.Genesis
	GenesisTime time.Time
	Contracts   map[string]contract.Contract
	Verifiers   *route.Verifiers
	// Blocks are cut Phase after each multiple of Interval on the Unix clock.
	Interval, Phase        time.Duration
	BlockSteps, BlockBytes int
	EmptyBlocks            bool
	Nodes                  []Node

	// Key is this node's entry in Nodes, and serves both its ports.
	Key ed25519.PrivateKey
	// ValidatorKeys is a directory of this node's validator keys. No other node may hold one of them.
	ValidatorKeys string
	// Watermark is a file beside the keys, outside DataDir. The last signature is kept in its directory too.
	Watermark string
	DataDir   string
	Keyring   keyring.Config
	// Listener is for the ledger interface. Run closes it.
	Listener net.Listener
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
	// AllowFaults lets the admin make this node lose transactions, answer late and misstate the time. It is for tests.
	AllowFaults bool
	// Listening, if set, is called once both ports are open. The node may not answer until much later.
	Listening func()
	// Answering, if set, is told when the node starts or stops answering clients, never before Listening.
	Answering func(bool)

	// clockError is set by tests, whose nodes share one machine's clock.
	clockError time.Duration
}

// now has no monotonic reading. Stamps have none, and after a step of the clock times with and without one disagree.
func (c *Config) now() time.Time { return time.Now().Add(c.clockError).Round(0) }

func (c *Config) self() Node {
	key := identity.Public(c.Key)
	return c.Nodes[slices.IndexFunc(c.Nodes, func(n Node) bool { return n.Key == key })]
}

// chainID covers all that execution depends on outside the blocks, so nodes that differ in it never meet.
func (c *Config) chainID() string {
	settings := codec.AppendBytes(codec.AppendBytes(nil, c.Network), c.Ledger)
	settings = codec.AppendUints(settings, uint64(c.GenesisTime.UnixMilli()), uint64(c.Interval), uint64(c.BlockSteps), uint64(c.BlockBytes))
	sum := sha256.Sum256(append(settings, c.Genesis.Root.Encode()...))
	return fmt.Sprintf("%s%x", attest.ChainPrefix, sum[:16])
}

func (c *Config) validate() error {
	key := identity.Public(c.Key)
	switch {
	case c.Interval < time.Millisecond:
		return errors.New("the block interval must be at least 1 ms")
	case c.BlockSteps < 2 || c.BlockBytes < 1 || c.BlockBytes > MaxBlockBytes:
		return fmt.Errorf("a CometBFT block must hold at least 2 steps, and up to %d MiB", MaxBlockBytes>>20)
	case c.Genesis.Root.Kind != attest.Kind:
		return fmt.Errorf("its trust root is of kind %q, not %q", c.Genesis.Root.Kind, attest.Kind)
	case !slices.ContainsFunc(c.Nodes, func(n Node) bool { return n.Key == key }):
		return fmt.Errorf("key %s is not one of its nodes", key)
	}
	return c.Verifiers.CheckRoot(c.Genesis.Root)
}

// Run runs one node until ctx ends or the node fails.
func Run(ctx context.Context, cfg Config) error {
	defer cfg.Listener.Close()
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	if cfg.Metrics == nil {
		cfg.Metrics = prometheus.NewRegistry()
	}
	if err := cfg.validate(); err != nil {
		return fmt.Errorf("ledger %s: %w", cfg.Ledger, err)
	}
	if err := runNode(ctx, &cfg); err != nil {
		return fmt.Errorf("node %s of ledger %s: %w", cfg.self().Name, cfg.Ledger, err)
	}
	return nil
}
