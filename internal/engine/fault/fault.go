// Package fault makes a node lose transactions and answer from old blocks, for tests and scenarios.
//
// It stands between an engine and its host. A node that takes no faults has no Injector, and so runs
// none of this code.
package fault

import (
	"math/rand/v2"
	"slices"
	"sync"

	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/wire/txn"
)

// maxStaleBlocks bounds the states that stale reads keep.
const maxStaleBlocks = 256

// Faults are what a node does wrong on request. The zero value is none.
type Faults struct {
	// StaleShare of reads come from StaleBlocks earlier, or from when the fault began if that is later.
	StaleShare  float64
	StaleBlocks int
	// DropShare of the transactions that are offered to a block vanish.
	DropShare float64
}

// An Injector applies the faults in force. It is a host's Config.Reads, and wraps the argument of its Fill.
// The zero value has no faults, and is safe for concurrent use.
type Injector struct {
	mu     sync.Mutex
	faults Faults
	// kept are the last published blocks, oldest first.
	kept []*host.Publication
}

// Set replaces the faults in force.
func (i *Injector) Set(faults Faults) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.faults = faults
}

// Drop wraps the argument of one Fill. A nil Injector drops nothing.
func (i *Injector) Drop(take func(*txn.Tx) host.Fate) func(*txn.Tx) host.Fate {
	if i == nil {
		return take
	}
	i.mu.Lock()
	share := i.faults.DropShare
	i.mu.Unlock()
	return func(tx *txn.Tx) host.Fate {
		if rand.Float64() < share {
			return host.Failed
		}
		return take(tx)
	}
}

// Published implements host.Reads.
func (i *Injector) Published(p *host.Publication) {
	i.mu.Lock()
	defer i.mu.Unlock()
	keep := 1
	if i.faults.StaleShare > 0 {
		keep += min(max(i.faults.StaleBlocks, 0), maxStaleBlocks)
	}
	i.kept = append(i.kept, p.Retain())
	i.keepLast(keep)
}

// Unloaded implements host.Reads.
func (i *Injector) Unloaded() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.keepLast(0)
}

func (i *Injector) keepLast(count int) {
	cut := max(0, len(i.kept)-count)
	for _, old := range i.kept[:cut] {
		old.Release()
	}
	i.kept = slices.Delete(i.kept, 0, cut)
}

// Choose implements host.Reads.
func (i *Injector) Choose() *host.Publication {
	i.mu.Lock()
	defer i.mu.Unlock()
	if len(i.kept) == 0 || rand.Float64() >= i.faults.StaleShare {
		return nil
	}
	return i.kept[0].Retain()
}
