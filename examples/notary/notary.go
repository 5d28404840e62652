// Package notary is the smallest ledger that can join a Ferry network: one process that makes a block
// every few milliseconds, keeps it in memory, and signs it with one key. It uses public packages alone.
//
// It shows what package chain asks of a ledger. It is not fit for use: it forgets its blocks when it stops,
// and its peers would then freeze it for signing another history.
package notary

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"maps"
	"sync"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/chain"
)

// Interval is the time between blocks.
const Interval = 10 * time.Millisecond

// Ledger implements chain.Chain.
type Ledger struct {
	spec   chain.Spec
	broker *broker.Broker

	mu sync.Mutex
	// keys are the notary's, by their public halves.
	keys     map[string]ed25519.PrivateKey
	waiting  []*broker.Tx
	proposal broker.Proposal
	// blocks are by height, from the genesis. grown is closed when another is added.
	blocks []block
	grown  chan struct{}
}

type block struct {
	record *chain.Block
	state  broker.MemoryStore
}

// Start makes blocks until ctx ends. The spec's genesis gets the root of the key.
func Start(ctx context.Context, spec chain.Spec, key ed25519.PrivateKey) (*Ledger, error) {
	l := &Ledger{
		spec: spec, broker: spec.NewBroker(), keys: map[string]ed25519.PrivateKey{}, grown: make(chan struct{}),
	}
	spec.Genesis.Root = l.AddKey(key)
	l.blocks = []block{{state: broker.MemoryStore{}}}
	if err := l.broker.Genesis(l.blocks[0].state, spec.Genesis); err != nil {
		return nil, err
	}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(Interval) {
			l.makeBlock()
		}
	}()
	return l, nil
}

// AddKey returns a root to which the ledger's admin can then rotate.
func (l *Ledger) AddKey(key ed25519.PrivateKey) broker.TrustRoot {
	l.mu.Lock()
	defer l.mu.Unlock()
	root := broker.TrustRoot{Kind: Kind, Data: key.Public().(ed25519.PublicKey)}
	l.keys[string(root.Data)] = key
	return root
}

func (l *Ledger) makeBlock() {
	l.mu.Lock()
	defer l.mu.Unlock()
	height, last := uint64(len(l.blocks)), l.blocks[len(l.blocks)-1]
	now := time.UnixMilli(max(time.Now().UnixMilli(), last.record.GetTimeUnixMs()))
	// Each block needs a secret of its own. With a known one, its hashes would confirm guesses at its calls.
	_, _ = rand.Read(l.proposal.Seed[:]) // documented never to fail
	state := maps.Clone(last.state)
	open := l.broker.Begin(state, broker.Env{
		Height: height, Time: now, Interval: time.Second, Steps: l.spec.BlockSteps, Bytes: l.spec.BlockBytes,
		Proposal: l.proposal,
	})
	for _, tx := range l.waiting {
		_ = open.Apply(tx) // One that fails has changed nothing. The adapter offers it again if it can still run.
	}
	record := chain.Record(height, now, open.End())
	// The key from before a block signs it, also when the block rotates to another.
	root := l.broker.View(last.state).Registry().Root
	record.Attestation = attest(l.keys[string(root.Data)], record)

	l.blocks, l.waiting, l.proposal = append(l.blocks, block{record, state}), nil, broker.Proposal{}
	close(l.grown)
	l.grown = make(chan struct{})
}

// Submit implements chain.Chain.
func (l *Ledger) Submit(_ context.Context, txs []*broker.Tx) error {
	var parsed []*broker.Tx
	for _, tx := range txs {
		// A real ledger has only the bytes.
		own, err := broker.Parse(l.spec.Network, l.spec.Ledger, bytes.Clone(tx.Raw))
		if err != nil {
			return err
		}
		parsed = append(parsed, own)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, parsed...)
	return nil
}

// Propose implements chain.Chain.
func (l *Ledger) Propose(_ context.Context, proposal broker.Proposal, replaces uint64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.broker.View(l.blocks[len(l.blocks)-1].state).OwnKey().Number == replaces {
		l.proposal = proposal
	}
	return nil
}

// Await implements chain.Chain.
func (l *Ledger) Await(ctx context.Context, seen chain.Progress) (chain.Progress, error) {
	for ctx.Err() == nil {
		l.mu.Lock()
		height, grown := uint64(len(l.blocks)-1), l.grown
		l.mu.Unlock()
		if height != seen.Final {
			return chain.Progress{Executed: height, Final: height}, nil
		}
		select {
		case <-grown:
		case <-ctx.Done():
		}
	}
	return seen, ctx.Err()
}

// Block implements chain.Chain.
func (l *Ledger) Block(_ context.Context, height uint64) (*chain.Block, error) {
	found, err := l.at(height)
	return found.record, err
}

// State implements chain.Chain.
func (l *Ledger) State(_ context.Context, height uint64) (chain.State, error) {
	return l.at(height)
}

func (l *Ledger) at(height uint64) (block, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if height >= uint64(len(l.blocks)) {
		return block{}, fmt.Errorf("block %d is not made yet", height)
	}
	return l.blocks[height], nil
}

// Get implements chain.State.
func (b block) Get(_ context.Context, key []byte) ([]byte, error) { return b.state.Get(key), nil }
