package adapter

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"sync"
	"time"

	"tidewater.example/ferry/broker"
)

// A full node passes a transaction on only once. If the validators drop it, as when their mempools are full, it stays
// in that node's, where it makes every new offer a duplicate and all that follows a gap. Only its expiry ends that, so
// it lives for few blocks. One that expires on a busy chain loses its place in the queue, so the lifetime then doubles.
// See journal/bugs/busy-chain-strands-calls-in-a-full-nodes-mempool.md.
const (
	leastLifeBlocks = 6
	// leastLife is for a chain whose blocks are quicker than its gossip.
	leastLife = 5 * time.Second
	// maxDoublings outlast the time that a link.Account gives to any transaction.
	maxDoublings = 8
	// A lifetime halves after so many of them in which nothing has expired.
	calmLives = 4
)

// lifetimes chooses the last block that may hold each transaction. It is safe for concurrent use.
type lifetimes struct {
	least int64

	mu        sync.Mutex
	doublings int
	// changedAt is the chain's height when doublings last changed, and prunedAt when given was last pruned.
	changedAt, prunedAt int64
	// given has the places of recent transactions.
	given map[string]life
}

// A life is the chain's height when a transaction was made, and the last at which it is valid.
type life struct{ made, last int64 }

func newLifetimes(interval time.Duration) *lifetimes {
	return &lifetimes{least: max(leastLifeBlocks, int64(leastLife/interval)), given: map[string]life{}}
}

func (l *lifetimes) blocks() int64 { return l.least << l.doublings }

// begin returns the life of a transaction that is made at a height. A place is offered only until it is in a block, so
// an earlier transaction for it whose life is over has expired.
func (l *lifetimes) begin(place string, height int64) life {
	l.mu.Lock()
	defer l.mu.Unlock()
	// Those that expire together double the lifetime once.
	if earlier, known := l.given[place]; known && earlier.last <= height {
		if delete(l.given, place); earlier.last-earlier.made >= l.blocks() {
			l.doublings, l.changedAt = min(l.doublings+1, maxDoublings), height
		}
	}
	for l.doublings > 0 && height >= l.changedAt+calmLives*l.blocks() {
		l.changedAt += calmLives * l.blocks()
		l.doublings--
	}
	if height > l.prunedAt {
		l.prunedAt = height
		maps.DeleteFunc(l.given, func(_ string, old life) bool { return height > old.last+calmLives*l.blocks() })
	}
	return life{height, height + l.blocks()}
}

// note remembers the life of a transaction that nothing but its expiry can keep from a block.
func (l *lifetimes) note(place string, given life) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.given[place] = given
}

// placeOf is the same for a transaction and for what is offered in its stead, which for a delivery may be longer.
func placeOf(tx *broker.Tx) string {
	if tx.Delivery != nil {
		return fmt.Sprint("delivery ", tx.Delivery.Seal.Source, " ", tx.Delivery.Start.Segment)
	}
	return fmt.Sprintf("transaction %x", sha256.Sum256(tx.Raw))
}
