// Package local runs the example chain from a network file, for trying Ferry out and for its tests.
//
// A ledger's process then holds a full node as well as its adapter, which still reaches the node only by
// RPC and gRPC. The node's one key is also its validator's and its account's, as no real chain's should be.
package local

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
	"tidewater.example/ferry/cosmos/adapter"
)

// The keys that a node's `chain` table has beside the adapter's.
const (
	// SettingP2P is where the full node listens for the others. Without it, the process is an adapter alone.
	SettingP2P = "p2p"
	// SettingUnbonding is a duration, which must be the same for all nodes.
	SettingUnbonding = "unbonding"
	// SettingKeep, if set, is how many blocks the node keeps.
	SettingKeep = "keep_blocks"

	// DefaultUnbonding is the SDK's.
	DefaultUnbonding = 21 * 24 * time.Hour
	// GasPrice is the least that the nodes take.
	GasPrice = "0.001stake"
)

// Engine is the adapter's, for a binary that can also make and run the example chain.
func Engine() chain.Engine {
	engine := adapter.Engine()
	engine.Open, engine.Plan = open, plan
	return engine
}

// plan makes a new chain in which every node is a validator, unless the draft names a running one.
func plan(draft chain.Draft) (broker.TrustRoot, error) {
	if draft.Nodes[0].Settings[adapter.SettingRPC] != "" {
		return adapter.Plan(draft)
	}
	unbonding, err := unbondingOf(draft.Nodes[0])
	if err != nil {
		return broker.TrustRoot{}, err
	}
	var keys []ed25519.PublicKey
	for i, node := range draft.Nodes {
		keys = append(keys, node.Key)
		node.Settings[adapter.SettingGasPrice] = GasPrice
		for _, listener := range []string{adapter.SettingRPC, adapter.SettingGRPC, SettingP2P} {
			node.Settings[listener] = draft.NewAddress(i)
		}
	}
	return Root(draft.Ledger, keys, unbonding), nil
}

func unbondingOf(node chain.Node) (time.Duration, error) {
	return time.ParseDuration(cmp.Or(node.Settings[SettingUnbonding], DefaultUnbonding.String()))
}

type nodeWithAdapter struct {
	*adapter.Chain
	node *Node
}

func (n nodeWithAdapter) Close() error { return errors.Join(n.Chain.Close(), n.node.Stop()) }

func open(ctx context.Context, config chain.Config) (chain.Chain, error) {
	if config.Nodes[config.Index].Settings[SettingP2P] == "" {
		return adapter.Open(ctx, config)
	}
	node, err := Start(config)
	if err != nil {
		return nil, err
	}
	opened, err := adapter.Open(ctx, ForAdapter(config))
	if err != nil {
		return nil, errors.Join(err, node.Stop())
	}
	return nodeWithAdapter{opened, node}, nil
}

// ForAdapter returns the config without the full node's settings.
func ForAdapter(config chain.Config) chain.Config {
	own := config.Nodes[config.Index]
	own.Settings = maps.Clone(own.Settings)
	for _, name := range []string{SettingP2P, SettingUnbonding, SettingKeep} {
		delete(own.Settings, name)
	}
	config.Nodes, config.Index = []chain.Node{own}, 0
	return config
}
