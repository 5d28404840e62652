// Package adapter lets `ferry ledger` serve a Cosmos SDK chain that runs Ferry's module, from beside any
// of the chain's full nodes.
//
// It is a light client of the chain. It checks each header against a trust root, and each record and value against a
// header. So the node can withhold an answer, and cannot make one up. Every block can be proven from a recent header,
// so the node may prune as it likes. See journal/cosmos-light-client.md.
package adapter

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"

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
	*source
	memory   memory
	key      ed25519.PrivateKey
	gasPrice sdk.DecCoins
	logger   *slog.Logger

	mu sync.Mutex
	// last is nil from lostAt, when the adapter started or last failed to read the node, until there is a later block.
	last   *tip
	lostAt time.Time
	// reported is the ledger's height at the latest tip, even once that is lost.
	reported uint64
	// state is the one that last proves.
	state     *state
	account   *link.Account
	lifetimes *lifetimes

	// status is the node's last, of which nothing is proven.
	status atomic.Pointer[modulev1.StatusResponse]

	// accepted has the chain's height at which the node's mempool took each transaction. Only Submit uses it.
	accepted map[*broker.Tx]int64

	// warnedAt is when a failure to save was last logged. Only Await uses it.
	warnedAt time.Time

	// moved has a value after the tip has changed.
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
	full, err := dial(config.Spec, settings)
	if err != nil {
		return nil, err
	}
	c := &Chain{
		source: full, memory: memoryIn(cmp.Or(config.StateDir, config.KeysDir), config.Spec),
		key: config.Key, gasPrice: gasPrice, logger: config.Logger, lostAt: time.Now(),
		accepted: map[*broker.Tx]int64{}, moved: make(chan struct{}, 1), lifetimes: newLifetimes(config.Interval),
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

// Build implements chain.Versioned. A false answer can only hold up an upgrade, since the validators vote on that.
func (c *Chain) Build() (build broker.Build) {
	if json.Unmarshal(c.status.Load().GetBuild(), &build) != nil {
		return broker.Build{}
	}
	return build
}

// Close comes after the last use.
func (c *Chain) Close() error {
	c.stop()
	c.keeping.Wait()
	return c.node.Close()
}
