package comet

import (
	"crypto/sha256"
	"slices"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/wire/txn"
)

// drafting is the block that this node is making as a proposer.
type drafting struct {
	content
	// taken are its transactions. The mempool keeps them until a decided block has run them.
	taken      map[*txn.Tx]bool
	operations int
	// batches are those with an admin's change, and contested those of them that a node may refuse.
	batches, contested []*txn.Tx
}

func (b *ballot) newDrafting(stamp time.Time) *drafting {
	carried := riders{limits: b.host.Limits(), orders: b.host.Orders(uint64(b.height)), testimony: b.testimony()}
	carried.passedOver, carried.unheard, carried.rests = b.host.PassedOver(), b.namedUnheard(), b.host.Rests()
	carried.passed, carried.doubt = b.passedUntil(stamp), b.doubtUntil(stamp)
	m := newManifest(b.height, stamp, b.host.Proposal(), carried.encode(b.chain.rules))
	return &drafting{content: content{manifest: m}, taken: map[*txn.Tx]bool{}}
}

// cutPart returns the block with one more part, or nil if too little waits.
func (b *ballot) cutPart(part decide.CutPart) *content {
	if b.drafting != nil && len(b.drafting.parts) == maxParts {
		return nil
	}
	if waiting := b.waitingWork(); waiting < part.Work {
		if b.drafting == nil {
			b.core.FoundWork(waiting)
		}
		return nil
	}
	if b.drafting == nil {
		b.drafting = b.newDrafting(part.Stamp)
	}
	// Half of the block is left for what arrives last (R9).
	d := b.drafting
	more := b.fill(d, true, b.chain.pace.BlockSteps/2, b.chain.pace.BlockBytes/2)
	if len(more) == 0 {
		return nil
	}
	d.manifest = d.extended(more, true)
	return &content{d.manifest, slices.Clip(d.bodies)}
}

// waitingWork is how long the transactions that no part has taken would take to run. It is zero if one of them
// needs over half of the block, since parts could keep that one out for good.
func (b *ballot) waitingWork() time.Duration {
	steps := 0
	for _, tx := range b.host.Pending() {
		switch {
		case len(tx.Raw) > b.chain.pace.BlockBytes/2:
			return 0
		case b.drafting != nil && b.drafting.taken[tx]:
		case tx.Delivery != nil:
			steps += tx.Delivery.Steps()
		default:
			steps += tx.Steps()
		}
	}
	if b.last.GetStepsPerS() == 0 {
		return 0
	}
	return time.Duration(steps) * time.Second / time.Duration(b.last.GetStepsPerS())
}

// cut ends the block at its slot. The parts serve one round, and only while their stamp is fresh.
func (b *ballot) cut() *content {
	now := b.clock.now()
	if b.height == 1 {
		genesis := b.cfg.wholeGenesis().Encode()
		return &content{b.newDrafting(now).extended([]hash{sha256.Sum256(genesis)}, false), [][]byte{genesis}}
	}
	d := b.drafting
	b.drafting = nil
	if d == nil || !d.partial || !b.core.KeepsParts(now.Sub(d.stamp)) {
		d = b.newDrafting(now)
	}
	// Deliveries may leave less room than this. A batch that finds none waits for the next block.
	room := b.chain.pace.BlockSteps - int(min(b.chain.backlog, uint64(b.chain.pace.BlockSteps/2)))
	more := b.fill(d, false, room, b.chain.pace.BlockBytes)
	b.ventured = d.contested
	return &content{d.extended(more, false), d.bodies}
}

// fill takes more of the mempool, up to so many operations and bytes in all, and returns the hashes of what it adds.
// ahead says that the block is not cut yet.
func (b *ballot) fill(d *drafting, ahead bool, operations, bytes int) (ids []hash) {
	spread, size := b.forwarder.spread(b.core.Seats()), sizeOf(d.bodies)
	take := b.injector.Drop(func(tx *txn.Tx) host.Fate {
		if d.operations+tx.Steps() > operations || size+len(tx.Raw) > bytes || len(d.bodies) == maxBlockTransactions {
			return host.NoRoom
		}
		id, position := b.forwarder.bodies.identify(tx.Raw)
		if position > spread {
			return host.NoRoom
		}
		if err := b.takeChanges(d, tx); err != nil {
			b.cfg.Logger.Warn("leaving an admin's change out of this block", "reason", err)
			return host.Failed
		}
		ids, d.bodies, d.taken[tx] = append(ids, id), append(d.bodies, tx.Raw), true
		d.operations, size = d.operations+tx.Steps(), size+len(tx.Raw)
		return host.Taken
	})
	takeOnce := func(tx *txn.Tx) host.Fate {
		if d.taken[tx] {
			return host.Taken
		}
		return take(tx)
	}
	if ahead {
		b.host.FillAhead(uint64(b.height), time.Since(time.UnixMicro(b.last.GetCutUnixUs())), takeOnce)
	} else {
		b.host.FillBounded(uint64(b.height), takeOnce)
	}
	return ids
}
