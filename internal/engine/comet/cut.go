package comet

import (
	"crypto/sha256"
	"slices"
	"time"

	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/wire/txn"
)

// The next proposer does not leave all of a block's work for its slot. It fixes the block's time and seed early, and
// sends the start of its manifest in parts, which every node runs at once. The manifest says where its parts end, so a
// node that saw none of this runs the block alike. Nothing is voted on or shown any earlier. See journal/block-life.md.
const (
	// partsRules is the first version of the rules under which a block has parts.
	partsRules = 3
	// A part costs every node a wake-up with cold caches, and less work than this is mostly done by the time that
	// the proposal has followed its manifest.
	leastPartWork = 5 * time.Millisecond
	// A part is sent as late as lets it end by the slot: the time to reach the others, and to run it on a
	// machine that is partSlowdown times as slow as for the last block.
	partTravel   = 4 * time.Millisecond
	partSlowdown = 4
)

// drafting is the block that this node is making as a proposer.
type drafting struct {
	content
	// taken are its transactions. The mempool keeps them until a decided block has run them.
	taken      map[*txn.Tx]bool
	operations int
}

func (n *node) newDrafting(stamp time.Time) *drafting {
	m := newManifest(n.ballot.height, stamp, n.host.Proposal(), n.host.Limits())
	return &drafting{content: content{manifest: m}, taken: map[*txn.Tx]bool{}}
}

// cutAhead looks at the mempool each time that the wait for the slot has halved, and sends a part if what has
// arrived could not wait for the next look.
func (n *node) cutAhead() {
	b := n.ballot
	left := time.Until(b.slot)
	if left < partTravel || !n.mayCutAhead() || !n.due(b.slot.Add(-n.cfg.Interval/2)) || !n.due(b.nextLook) {
		return
	}
	b.nextLook = time.Now().Add(left / 2)
	n.due(b.nextLook)
	if work := n.waitingWork(); work < leastPartWork || left/2 > partTravel+partSlowdown*work {
		return
	}
	if b.drafting == nil {
		b.drafting = n.newDrafting(n.pacer.next)
	}
	// Half of the block is left for what arrives last (R9).
	d := b.drafting
	if more := n.fill(d, n.cfg.BlockSteps/2, n.cfg.BlockBytes/2); len(more) > 0 {
		d.manifest = d.extended(more, true)
		n.broadcast(draftMessage, b.height, d.encoded)
		n.gather(d.manifest, -1, slices.Clip(d.bodies))
	}
}

// mayCutAhead is false after a crowded block, whose successor must be shared out all at once (R9).
func (n *node) mayCutAhead() bool {
	b := n.ballot
	proposing := n.chain.epoch.Proposer(b.height, n.round()) == n.signer.Address
	crowded := int(b.last.GetSteps()) > aheadSteps(n.cfg.BlockSteps)
	mayAdd := b.drafting == nil || len(b.drafting.parts) < maxParts
	return proposing && b.rules >= partsRules && !crowded && mayAdd && !b.trialFailed()
}

// waitingWork is how long the transactions that no part has taken would take to run. It is zero if one of them
// needs over half of the block, since parts could keep that one out for good.
func (n *node) waitingWork() time.Duration {
	b, steps := n.ballot, 0
	for _, tx := range n.host.Pending() {
		switch {
		case len(tx.Raw) > n.cfg.BlockBytes/2:
			return 0
		case b.drafting != nil && b.drafting.taken[tx]:
		case tx.Delivery != nil:
			steps += tx.Delivery.Messages()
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
func (n *node) cut() (*manifest, [][]byte) {
	b, now := n.ballot, n.clock.now()
	if b.height == 1 {
		genesis := n.cfg.Genesis.Encode()
		return n.newDrafting(now).extended([]hash{sha256.Sum256(genesis)}, false), [][]byte{genesis}
	}
	d := b.drafting
	b.drafting = nil
	if d == nil || !d.partial || now.Sub(d.stamp) > min(n.cfg.Interval/4, clockSlack) || b.trialFailed() {
		d = n.newDrafting(now)
	}
	// Deliveries may leave less room than this. A batch that finds none waits for the next block.
	room := n.cfg.BlockSteps - int(min(n.chain.backlog, uint64(n.cfg.BlockSteps/2)))
	more := n.fill(d, room, n.cfg.BlockBytes)
	return d.extended(more, false), d.bodies
}

// fill takes more of the mempool, up to so many operations and bytes in all, and returns the hashes of what it adds.
func (n *node) fill(d *drafting, operations, bytes int) (ids []hash) {
	spread, size := n.forwarder.spread(len(n.cfg.Nodes)), sizeOf(d.bodies)
	take := n.injector.Drop(func(tx *txn.Tx) host.Fate {
		if d.operations+tx.Steps() > operations || size+len(tx.Raw) > bytes || len(d.bodies) == maxBlockTransactions {
			return host.NoRoom
		}
		id, position := n.forwarder.bodies.identify(tx.Raw)
		if position > spread {
			return host.NoRoom
		}
		if err := n.checkRotations(tx); err != nil {
			n.cfg.Logger.Warn("leaving a rotation out of this block", "reason", err)
			return host.Failed
		}
		ids, d.bodies, d.taken[tx] = append(ids, id), append(d.bodies, tx.Raw), true
		d.operations, size = d.operations+tx.Steps(), size+len(tx.Raw)
		return host.Taken
	})
	n.host.Fill(func(tx *txn.Tx) host.Fate {
		if d.taken[tx] {
			return host.Taken
		}
		return take(tx)
	})
	return ids
}
