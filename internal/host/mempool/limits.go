package mempool

import (
	"cmp"
	"crypto/ed25519"

	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/txn"
)

// Room, in blocks' worth of steps and of bytes. A queue below its bound takes a transaction of any
// size, so one that is large is never starved by those that are small.
const (
	// queueBlocks lets a queue fill the next block while the last is still being executed.
	queueBlocks = 2
	// laneBlocks is shared by all routes, and each may have its equal part even when others took it all.
	laneBlocks = 3
)

const (
	// deliveryPlaces is the part of a block's places that peers can claim, however little each transaction holds.
	deliveryPlaces = limit.BlockTransactions / 2
	// lanePlaces is one peer's part of those. A relay that finds a lane full brings the rest in one delivery.
	lanePlaces = deliveryPlaces / 16
	// keyBytes of a rotation count as a step, since each key in it is checked.
	keyBytes = ed25519.PublicKeySize
)

// load is the block capacity that transactions will take, sooner or later.
type load struct{ steps, bytes int }

func (l load) plus(other load) load { return load{l.steps + other.steps, l.bytes + other.bytes} }

func (l load) below(bound load) bool { return l.steps < bound.steps && l.bytes < bound.bytes }

func loadOf(tx *txn.Tx) load {
	l := load{tx.Steps(), len(tx.Raw)}
	if tx.Delivery != nil {
		for _, body := range tx.Delivery.Bodies {
			// An empty segment is one byte, and costs the ledger a hash and a record that it keeps.
			if len(body) == 0 {
				l.steps++
			}
		}
		l.steps += tx.Delivery.Steps() + tx.Delivery.RotationBytes()/keyBytes
	}
	return l
}

// share is one of so many equal parts of so many blocks.
func (c Config) share(blocks, parts int) load {
	return load{max(1, c.BlockSteps*blocks/parts), max(1, c.BlockBytes*blocks/parts)}
}

// MaxBatchOps bounds a batch so that it fits the part of a block that queued work cannot claim, and
// so that one which does not fit leaves little of a block unused.
func (c Config) MaxBatchOps() int { return min(limit.BatchOps, max(1, c.BlockSteps/8)) }

// MaxBatchBytes is the half of a block that deliveries cannot claim, or what the largest payload needs.
func (c Config) MaxBatchBytes() int {
	return min(cmp.Or(c.BatchBytes, c.BlockBytes), c.BlockBytes, limit.DeliveryBytes,
		max(c.BlockBytes/2, limit.PayloadBytes+1024))
}

func (p *Pool) signerFull(s *signer) bool { return !s.below(p.config.share(queueBlocks, 1)) }

func (p *Pool) laneFull(l *lane) bool {
	if l.rehearsing || len(l.entries) >= lanePlaces || !l.below(p.config.share(queueBlocks, 1)) {
		return true
	}
	return !l.below(p.config.share(laneBlocks, len(p.lanes))) && !p.delivered.below(p.config.share(laneBlocks, 1))
}
