// Package catchup brings a node's store up to those of its ledger's other nodes, and serves them in turn.
// Nothing is executed again. A node that is a little behind takes the writes of the blocks that it lacks.
// One that is far behind or empty copies the state, and then the older history while it already votes.
//
// Up to f of a ledger's validators may lie, and so may its spares. Below, f+1 peers are the holders of so many keys of
// the set in office, as package light finds it.
//
// Invariants:
//   - A block's writes and events are taken only if they match its state statement. A block of rules version 1
//     has none, so f+1 peers must agree on them, or all that have the block.
//   - An attestation is enough for a block only while no witness reports another trust root. One by the validators in
//     office also proves the blocks that lead to it. Anything else, which includes all state and older history, needs
//     f+1 peers that give the same answer.
//   - Every attestation is verified before it is stored.
//   - After a recovery, only a chain that passes through the generation's base and first block is taken.
//   - A state is replaced only once the peers show that they have gone on from it.
//   - After a copy of the state, the history is not whole until the peers bear out the node's earlier blocks.
//   - Only the ledger's own nodes may copy it, and nothing runs while none of them is catching up.
//
// docs/internals/storage.md is the operator's view. See journal/catching-up.md.
package catchup

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/storage/store"
	"tidewater.example/ferry/internal/transport/live"
	"tidewater.example/ferry/internal/wire/kv"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/route"
)

// ErrBehind means that a ledger's only node lacks blocks that it once had.
var ErrBehind = errors.New("its data is empty or old")

// Peer is another node of the same ledger.
type Peer struct {
	Name string
	// Address is where it serves the ledger interface.
	Address string
	Key     identity.PublicKey
}

// Config describes one node.
type Config struct {
	Network, Ledger string
	Store           *store.Store
	Key             ed25519.PrivateKey
	// Peers are the nodes that are pinned now, less this one.
	Peers *live.Value[[]Peer]
	// IsRemoved, if set, is true of a peer that a stored block has taken off the list.
	IsRemoved func(identity.PublicKey) bool
	// Trust knows the validators in office. Proofs returns those of this node's validator keys.
	Trust     *light.Client
	Proofs    func() [][]byte
	Verifiers *route.Verifiers
	// GenesisRoot attests the first block.
	GenesisRoot route.TrustRoot
	// Generation is this node's. Kin, if set, is false for a peer that is not known to share it.
	Generation generation.Generation
	Kin        func(peer identity.PublicKey) bool
	// Reached, if set, is told of a block after which a peer that is copying wants the log.
	Reached func(peer identity.PublicKey, height uint64)
	// IsBehind, if set, is true while the node lacks a new block. Backfill then gives way.
	IsBehind func() bool
	// Effects returns the checksums of what each service's handlers did in a block, or nil if those are not kept.
	Effects func(height uint64) map[string]uint32
	// RegistryOf reads the registry in the state after a block.
	RegistryOf func(kv.Reader) *registry.Registry
	// Past, if set, proves and mends old blocks of which too few peers have a copy.
	Past Past
	// Kept, if set, returns the statements of a block with a rotation, which the store may have forgotten.
	Kept func(height uint64) (*ledgerv1.Block, error)
	// Vouched, if set, returns the archive's block that the peers vouch for, whatever the store has at that height.
	Vouched func(ctx context.Context, height uint64) (*ledgerv1.Block, error)
	// Dated, if set, returns the time of an archived block that the peers vouch for. It waits for no archive.
	Dated  func(ctx context.Context, height uint64) (timeMs int64, err error)
	Logger *slog.Logger

	// batchBytes is set by tests, whose ledgers are small.
	batchBytes int
}

// Node is both sides of catching up. Level and Backfill must not run together.
type Node struct {
	config Config
	store  *store.Store
	pins   pins
	prover light.Prover

	unwatch func()
}

// New does no I/O.
func New(config Config) (*Node, error) {
	if config.Store == nil || config.Verifiers == nil || config.RegistryOf == nil {
		return nil, fmt.Errorf("catching up on ledger %s needs a store, verifiers and a reader of the registry",
			config.Ledger)
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.batchBytes = cmp.Or(config.batchBytes, batchBytes)
	n := &Node{config: config, store: config.Store, pins: pins{held: map[identity.PublicKey]*pin{}}}
	n.unwatch = config.Peers.Watch(n.relist)
	return n, nil
}

func (n *Node) relist(peers []Peer) {
	for _, peer := range peers {
		n.store.Share()
		n.config.Trust.Expect(light.Node{Name: peer.Name, Key: peer.Key})
	}
}

// Close lets go of what peers have pinned. It comes after the server has returned, and before the store is closed.
func (n *Node) Close() {
	n.unwatch()
	n.pins.close()
}
