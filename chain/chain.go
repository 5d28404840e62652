// Package chain is what a ledger must offer to join a Ferry network.
//
// Such a ledger runs package broker in its own blocks. Beside one of its nodes runs an adapter, which
// serves relays, gateways and admins from a [Chain]. The adapter keeps the mempool, reports each route's
// cursors from the chain's state, and builds the proof of a seal from the chain's blocks. Other ledgers
// check that proof with a [Verifier].
//
// Register an [Engine] and its verifier through package node, and test both with package chaintest.
// docs/internals/engines.md goes through the steps. See journal/chain-seam.md.
package chain

import (
	"context"
	"errors"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/broker"
)

// Chain is a connection to one node of a ledger. It must be safe for concurrent use.
//
// Heights are those that the ledger gives the broker in broker.Env. They count from 1 with no gaps, and
// need not be the ledger's own.
//
// Any method may fail. After an error from Await, Block or a State, the adapter may stop answering, which
// sends clients to another node. It then starts again from the newest final block.
type Chain interface {
	// Submit offers transactions for the next blocks, to run in this order. It promises nothing: the adapter
	// offers a transaction again if it is still waiting three blocks later. The broker turns a repeat down.
	Submit(ctx context.Context, txs []*broker.Tx) error
	// Propose asks for a block with this broker.Env.Proposal. It is called only while the ledger needs a new
	// encryption key, and never during Submit. The proposal's seed must stay among the ledger's own nodes.
	//
	// The ledger must drop the proposal unless the Number of its broker.View.OwnKey is still replaces. Two
	// adapters may propose at once, and the loser deletes its secret as soon as it sees the winner's key.
	Propose(ctx context.Context, proposal broker.Proposal, replaces uint64) error
	// Await waits until the node's progress is other than seen, and returns it. It must fail while the node
	// is catching up or is cut off from the others, since the node's state may then be old.
	Await(ctx context.Context, seen Progress) (Progress, error)
	// Block returns the record of any final height, with its attestation. Two reads of one height may
	// differ in the attestation's bytes, but in nothing else.
	Block(ctx context.Context, height uint64) (*Block, error)
	// State returns the broker's state after an executed block. The adapter asks only for recent ones.
	State(ctx context.Context, height uint64) (State, error)
}

// ErrRewound is for Await, once the ledger has given up a block that Await had reported. It ends the adapter, since all
// that it remembers is of the former history.
var ErrRewound = errors.New("the chain has gone on from an earlier block, so the adapter must be started again")

// A Payer is a Chain whose transactions cost fees.
type Payer interface {
	// Funds says how many of the largest transactions the adapter can pay for, and in words what its account holds.
	Funds(ctx context.Context) (transactions float64, account string, err error)
}

// A Versioned is a Chain whose node is another program than the adapter, and so may have other versions.
type Versioned interface {
	// Build returns the broker.Broker.Build of the node that Await last reached, or none if that did not say.
	Build() broker.Build
}

// Progress says how far a node has come.
type Progress struct {
	// Executed is the last block that has run and can never be undone.
	Executed uint64
	// Final is the last block that also has an attestation. It is at most Executed.
	Final uint64
}

// State is the broker's state after one block. It must be safe for concurrent use.
type State interface {
	// Get returns nil if the key is absent. The adapter keeps the value, so it must never change.
	Get(ctx context.Context, key []byte) ([]byte, error)
}

// A BulkState is a State that reads many keys in one request. Without that, a worker's backlog takes a request a call.
type BulkState interface {
	// GetMany returns what Get would for the first of the keys, which are at least one.
	// It may stop at any, as when their values are large.
	GetMany(ctx context.Context, keys [][]byte) ([][]byte, error)
}

// Block is the record of one block: its events, its statements and its attestation.
type Block = ledgerv1.Block

// Record returns the record of an executed block, for the ledger to keep and to add the attestation to.
func Record(height uint64, blockTime time.Time, out broker.Output) *Block {
	return out.Record(height, blockTime, blockTime)
}
