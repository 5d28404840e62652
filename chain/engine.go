package chain

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/contract"
)

// An Engine is one kind of ledger that `ferry ledger` can serve.
type Engine struct {
	// Name is a ledger's `engine` in the network file.
	Name string
	// Open connects to a node, which need not be up yet. The Chain is used until ctx ends.
	// If it is an io.Closer, the process closes it before exiting.
	Open func(ctx context.Context, config Config) (Chain, error)
	// MaxBatchBytes, if set, is the largest batch that the chain can order. Gateways then make none larger.
	// It must leave room for the largest payload in the ledger's terms. The terms also bound its deliveries.
	MaxBatchBytes int
	// Plan, if set, lets `ferry init` and scenarios write a ledger of this kind. It completes each node's
	// Settings, which start as those of --chain, and returns the trust root with which the ledger will start.
	Plan func(Draft) (broker.TrustRoot, error)
}

// Draft is a ledger on its way into a new network file.
type Draft struct {
	Network, Ledger string
	Nodes           []Node
	// NewAddress returns a host:port that nothing else has, on the host of the node at a position.
	NewAddress func(node int) string
}

// Config describes the node that an Engine is to open.
type Config struct {
	Spec
	// Nodes are all that the ledger has now, in the network file's order. The one to open is at Index, and has Key.
	Nodes []Node
	Index int
	Key   ed25519.PrivateKey
	// KeysDir is the node's directory of secrets, and DataDir its directory for everything else.
	KeysDir, DataDir string
	// StateDir is for the little that must outlive the node's data. Unlike KeysDir, it can always be written.
	StateDir string
	Logger   *slog.Logger
	Metrics  prometheus.Registerer
}

// Node is a ledger's node in the network file.
type Node struct {
	Name string
	Key  ed25519.PublicKey
	// Settings is the node's `chain` table, which only its engine reads.
	Settings map[string]string
}

// Spec is what must be the same on every node of a ledger.
type Spec struct {
	Network, Ledger string
	Genesis         broker.Genesis
	Contracts       map[string]contract.Contract
	Verifiers       *broker.Verifiers
	// Interval is the usual time between blocks.
	Interval time.Duration
	// EmptyBlocks asks for a block in each interval, even with nothing to put in it.
	EmptyBlocks bool
	// BlockSteps and BlockBytes are a block's capacity.
	BlockSteps, BlockBytes int
}

// NewBroker returns the ledger's broker.
func (s *Spec) NewBroker() *broker.Broker {
	return broker.New(broker.Config{
		Network: s.Network, Ledger: s.Ledger, Contracts: s.Contracts, Verifier: s.Verifiers,
	})
}
