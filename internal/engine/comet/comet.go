// Package comet runs a ledger on several validators, one to a process, which agree on blocks with CometBFT.
//
// A transaction goes to every node as soon as one admits it. At a block's slot the proposer lists the hashes
// of those that it takes, in a manifest, and CometBFT agrees on that manifest. Each node executes the block
// as its parts arrive, mostly before the slot. Once it is decided they sign its commitment and swap signatures.
// A quorum of those is the block's attestation, and only then is it shown to anyone.
//
// Invariants:
//   - A published block was executed alike by a quorum, and each of them has synced what makes it again (R11).
//   - A validator precommits no block whose transactions are not on its disk.
//   - A validator prevotes only for a block whose handlers it has run, or that a quorum has backed (R23).
//   - No node takes part in a height until the block before it is attested.
//   - A node that has just started votes for and answers nothing until it has caught up with its peers.
//   - Nor does a node that has been shown an attestation of a later block than it has.
//   - The consensus port keeps no connection but with the ledger's own nodes, of this node's generation.
//
// Package decide has the node's decisions, and package bft has CometBFT. This one joins them to the disk, the network
// and the host: start with driver.go, which has the one loop. docs/operate/cometbft.md is the operator's view.
// See journal/own-height.md.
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

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/contract"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/engine/hindsight"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/host/keyring"
	"tidewater.example/ferry/internal/host/sighting"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/storage/history"
	"tidewater.example/ferry/internal/transport/live"
	attest "tidewater.example/ferry/internal/wire/attest/comet"
	"tidewater.example/ferry/internal/wire/codec"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

const (
	// Name is the engine's name in a network file.
	Name = "comet"
	// MaxBlockBytes bounds a block's capacity.
	MaxBlockBytes = registry.MostBlockBytes
)

// ErrBehind means that a ledger's only node has lost blocks that it attested.
var ErrBehind = errors.New("its data is empty or old")

// Node is one of a ledger's processes. It is a validator while it holds a key of the present set.
type Node struct {
	Name string
	// Address is where it serves the ledger interface.
	Address          string
	ConsensusAddress string
	Key              identity.PublicKey
}

// Config describes one node. The fields down to Nodes must be the same on all of a ledger's nodes.
type Config struct {
	Network, Ledger string
	// Genesis is read only to make block 1, apart from its root, which must never change.
	// If WholeGenesis is set, Genesis needs only the root. The rest grows with the network, and is then not kept.
	Genesis      registry.Genesis
	WholeGenesis func() registry.Genesis
	GenesisTime  time.Time
	Contracts    map[string]contract.Contract
	Verifiers    *route.Verifiers
	// Interval, BlockSteps and BlockBytes hold until the admin sets a registry.Pace.
	// Slots come Phase after each multiple of Interval on the Unix clock. If Phase is nil it follows from the ledger's
	// place among its peers.
	Interval               time.Duration
	Phase                  *time.Duration
	BlockSteps, BlockBytes int
	EmptyBlocks            bool
	Nodes                  []Node
	// Later, if set, has the lists that follow Nodes while the node runs. Each has this node as it is.
	Later *live.Value[[]Node]

	// Key is this node's entry in Nodes, and serves both its ports.
	Key ed25519.PrivateKey
	// ValidatorKeys is a directory of this node's validator keys. No other node may hold one of them.
	ValidatorKeys string
	// Retire, if set, deletes those that have lost their seats.
	Retire host.Retire
	// Watermark is a file beside the keys, outside DataDir. The last signature is kept in its directory too.
	Watermark string
	// Trace, if set, is the path of the watermark's trace, on a file system in memory.
	Trace   string
	DataDir string
	// Disk holds those files, and is the machine's own unless set.
	Disk      vfs.FS
	Keyring   keyring.Config
	History   history.Config
	Sightings sighting.Config
	// Placement, if set, is told once the ledger is bound to its bucket.
	Placement host.Placement
	// HasMoved, if set, is told of each later edition of the archive that another node claims to have.
	HasMoved func(edition uint64)
	// OffLoopback, if set, says whether any node has another address than loopback.
	OffLoopback *live.Value[bool]
	// Sources are asked for later blocks at the start.
	Sources hindsight.Sources
	// Refill, if set, makes data for an empty node from the archive. It leaves the node's own alone.
	Refill func(context.Context, Refill) error
	// IsAbsent, if set, says whether the operator has named a node that block 1 is not to wait for.
	IsAbsent func(name string) bool
	// Origin is what the machine knows of the validators. Without it, the node starts from those of the Genesis.
	Origin light.Origin
	// Listener is for the ledger interface, and ConsensusListener for the other nodes. Run closes both.
	Listener, ConsensusListener net.Listener
	Logger                      *slog.Logger
	Metrics                     prometheus.Registerer
	// CoreWait, if set, says how long the process's threads have lately waited for a core. A fast ledger eases by it.
	CoreWait func() time.Duration
	// AllowFaults lets the admin make this node lose transactions, answer late and misstate the time. It is for tests.
	AllowFaults bool
	// Listening, if set, is called once the node has opened its data. The node may not answer until much later.
	Listening func()
	// Answering, if set, is told when the node starts or stops answering clients, never before Listening.
	Answering func(bool)
	// InOffice, if set, is given what reports whether the node has lately made sure that no recovery has replaced it.
	InOffice func(is func() bool)
	// Waiting, if set, is told why it does not answer, and "" when it does.
	Waiting func(reason string)
	// Stuck is as in host.Config.
	Stuck host.Stuck

	// listed is the list that the running node has taken up.
	listed *live.Value[[]Node]
	// generation is read from the disk at the start.
	generation generation.Generation
	// skew is how wrong the machine's clock is from the start, in tests.
	skew time.Duration
	// keepsRelays has a slow node send no relay away, in tests that use one stream to one node.
	keepsRelays bool
}

func (c *Config) self() Node {
	key := identity.Public(c.Key)
	return c.Nodes[slices.IndexFunc(c.Nodes, func(n Node) bool { return n.Key == key })]
}

func (c *Config) nodes() []Node {
	if c.listed == nil {
		return c.Nodes
	}
	return c.listed.Get()
}

func (c *Config) others() []Node {
	return slices.DeleteFunc(slices.Clone(c.nodes()), func(n Node) bool { return n == c.self() })
}

// waitingBytes is more than a mempool holds.
func waitingBytes(blockBytes int) int { return 8 * max(blockBytes, limit.DeliveryBytes) }

// settings covers all that execution depends on outside the blocks, so nodes that differ in it never meet.
func (c *Config) settings() hash { return c.generation.Settings(c.foundingSettings()) }

func (c *Config) foundingSettings() hash {
	settings := codec.AppendBytes(codec.AppendBytes(nil, c.Network), c.Ledger)
	settings = codec.AppendUints(settings, uint64(c.GenesisTime.UnixMilli()), uint64(c.Interval), uint64(c.BlockSteps),
		uint64(c.BlockBytes))
	return sha256.Sum256(append(settings, c.Genesis.Root.Encode()...))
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
	defer cfg.ConsensusListener.Close()
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	cfg.Disk = cmp.Or(cfg.Disk, vfs.Default)
	if cfg.Metrics == nil {
		cfg.Metrics = prometheus.NewRegistry()
	}
	if err := cfg.validate(); err != nil {
		return fmt.Errorf("ledger %s: %w", cfg.Ledger, err)
	}
	err := runNode(ctx, &cfg)
	if successor, found := errors.AsType[*successorError](err); found {
		err = cmp.Or(Enter(cfg, successor.next, successor.marked), ErrNewGeneration)
	}
	if err != nil {
		return fmt.Errorf("node %s of ledger %s: %w", cfg.self().Name, cfg.Ledger, err)
	}
	return nil
}

func (c *Config) wholeGenesis() *registry.Genesis {
	if c.WholeGenesis == nil {
		return &c.Genesis
	}
	return new(c.WholeGenesis())
}
