// Package adapter lets `ferry ledger` serve a Cosmos SDK chain that runs Ferry's module, from beside any
// of the chain's full nodes.
//
// It keeps nothing on disk. Records and state come from the module's store, and every block can be proven
// from a recent header, so the node may prune as it likes.
package adapter

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	lru "github.com/hashicorp/golang-lru/v2"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/api/modulev1"
	"tidewater.example/ferry/cosmos/link"
)

const (
	// Name is the engine's name in the network file.
	Name = "cosmos"
	// MaxTransactionBytes fits, in base64 and with the SDK's wrapping, the 1,000,000 bytes that a node's RPC takes by
	// default.
	MaxTransactionBytes = 720 << 10

	recentAnchors = 64
)

// The keys of a node's `chain` table.
const (
	SettingRPC      = "rpc"
	SettingGRPC     = "grpc"
	SettingGasPrice = "gas_price"
)

// Engine returns the engine, for node.Options.
func Engine() chain.Engine {
	open := func(ctx context.Context, config chain.Config) (chain.Chain, error) { return Open(ctx, config) }
	return chain.Engine{Name: Name, Open: open, Plan: Plan, MaxBatchBytes: MaxTransactionBytes}
}

// Chain implements chain.Chain.
type Chain struct {
	node            *link.Node
	network, ledger string
	interval        time.Duration
	key             ed25519.PrivateKey
	gasPrice        sdk.DecCoins
	logger          *slog.Logger
	anchors         *lru.Cache[int64, link.Anchor]

	mu sync.Mutex
	// status is the module's at the node's last block, and provable the last block that has a next header.
	status   *modulev1.StatusResponse
	provable int64
	// lostAt is when the adapter started, or last failed to read the node. Until a later block, provable is zero.
	lostAt time.Time
	// chainHeights has, for recent blocks of the ledger, the last of the chain's heights that has their state.
	chainHeights map[uint64]int64
	account      *link.Account
	lifetimes    *lifetimes

	// accepted has the chain's height at which the node's mempool took each transaction. Only Submit uses it.
	accepted map[*broker.Tx]int64

	// moved has a value after status has changed.
	moved   chan struct{}
	stop    context.CancelFunc
	keeping sync.WaitGroup
}

// Open connects to the node that the settings name. Its fees come from the account of the node's key.
func Open(ctx context.Context, config chain.Config) (*Chain, error) {
	settings := config.Nodes[config.Index].Settings
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if name != SettingRPC && name != SettingGRPC && name != SettingGasPrice {
			return nil, fmt.Errorf("chain.%s is not a setting: want %s, %s or %s", name, SettingRPC, SettingGRPC,
				SettingGasPrice)
		}
	}
	gasPrice, err := sdk.ParseDecCoins(settings[SettingGasPrice])
	if err != nil {
		return nil, fmt.Errorf("chain.%s, such as 0.001stake: %w", SettingGasPrice, err)
	}
	if err := checkTerms(config.Spec); err != nil {
		return nil, err
	}
	node, err := link.Dial(settings[SettingRPC], settings[SettingGRPC])
	if err != nil {
		return nil, err
	}
	anchors, _ := lru.New[int64, link.Anchor](recentAnchors) // It fails only for a size below 1.
	c := &Chain{
		node: node, network: config.Network, ledger: config.Ledger, interval: config.Interval,
		key: config.Key, gasPrice: gasPrice, logger: config.Logger, anchors: anchors, lostAt: time.Now(),
		chainHeights: map[uint64]int64{}, accepted: map[*broker.Tx]int64{}, moved: make(chan struct{}, 1),
		lifetimes: newLifetimes(config.Interval),
	}
	ctx, c.stop = context.WithCancel(ctx)
	c.keeping.Go(func() { c.keepAnchors(ctx) })
	return c, nil
}

// checkTerms refuses terms under which a peer could send a delivery that no node would take.
func checkTerms(spec chain.Spec) error {
	for _, peer := range spec.Genesis.Peers {
		if size := peer.Accept.DeliveryBytes; size > MaxTransactionBytes {
			return fmt.Errorf("the terms of %s allow deliveries of %d bytes, and a chain's node takes %d: set "+
				"terms.delivery_bytes",
				spec.Ledger, size, MaxTransactionBytes)
		}
	}
	return nil
}

// Close comes after the last use.
func (c *Chain) Close() error {
	c.stop()
	c.keeping.Wait()
	return c.node.Close()
}

// latest returns nil before the first Await.
func (c *Chain) latest() (status *modulev1.StatusResponse, provable int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.status, c.provable
}
