package decide

import "time"

// The next proposer does not leave all of a block's work for its slot. It fixes the block's time and seed early, and
// sends the start of its manifest in parts, which every node runs at once. The manifest says where its parts end, so a
// node that saw none of this runs the block alike. Nothing is voted on or shown any earlier. See journal/block-life.md.
const (
	// A part costs every node a wake-up with cold caches, and less work than this is mostly done by the time that
	// the proposal has followed its manifest.
	leastPartWork = 5 * time.Millisecond
	// A part is sent as late as lets it end by the slot: the time to reach the others, and to run it on a
	// machine that is partSlowdown times as slow as for the last block.
	partTravel   = 4 * time.Millisecond
	partSlowdown = 4
	// lastLook is when the least part would be sent.
	lastLook = partTravel + partSlowdown*leastPartWork
	// oldestParts is the most by which a wait for the last block's attestation may age the stamp of a block's parts.
	// Validators accept over twice that.
	oldestParts = maxStampLead / 2
)

// likelyCut is the slot, unless the last block's attestation is awaited, and will come later if it takes as long as the
// one before. With off-site blocks that is most of a busy ledger's time. See journal/where-the-time-goes.md.
func (b *ballot) likelyCut() time.Time {
	if b.opened.IsZero() {
		return later(b.slot, b.begun.Add(b.lastWait))
	}
	return b.slot
}

// cutAhead looks at the mempool each time that the wait for the cut has halved, and sends a part if what has
// arrived could not wait for the next look.
func (n *Node) cutAhead() {
	b, left := n.ballot, n.ballot.likelyCut().Sub(n.facts.Now)
	mayCut := b.Parts && n.proposer(n.round()) == n.self && !n.facts.Trial.Failed && !n.facts.Late && left >= partTravel
	lead := max(n.cfg.Interval, min(b.lastWait, oldestParts)) / 2
	if !mayCut || !n.due(b.likelyCut().Add(-lead)) || !n.due(b.nextLook) {
		return
	}
	b.nextLook = n.facts.Now.Add(left / 2)
	n.wakeBy(b.nextLook)
	stamp := n.plan.Cut.Add(max(0, n.facts.Now.Sub(b.slot)))
	n.do(CutPart{Stamp: stamp, Work: max(leastPartWork, (left/2-partTravel)/partSlowdown)})
}

// FoundWork answers a CutPart that made no part. If next to nothing waits, the next look is the last.
func (n *Node) FoundWork(waiting time.Duration) {
	if b := n.ballot; waiting < leastPartWork/partSlowdown {
		cut := b.likelyCut()
		if b.nextLook = later(b.nextLook, cut.Add(-lastLook)); n.facts.Now.After(cut.Add(-2 * lastLook)) {
			b.nextLook = cut
		}
		n.wakeBy(n.facts.Now)
	}
}

// KeepsParts reports whether a Cut goes on from the parts that were sent, whose stamp is so old.
func (n *Node) KeepsParts(age time.Duration) bool {
	overdue := min(age, n.facts.Now.Sub(n.ballot.opened))
	return overdue <= min(n.cfg.Interval/4, clockSlack) && age <= oldestParts && !n.facts.Trial.Failed
}

// CutOf is when the ballot's block was cut, given the moment of its stamp. One with parts may have waited for the last
// block's attestation since then.
func (n *Node) CutOf(stamped time.Time, parted bool) time.Time {
	if !parted {
		return stamped
	}
	return stamped.Add(min(max(0, n.ballot.opened.Sub(stamped)), oldestParts))
}

// Wants says that the machine awaits a block to propose.
func (n *Node) Wants(height int64) { n.machine.wants = height }

// HasCut answers a Cut.
func (n *Node) HasCut(manifest Hash) {
	n.machine.cut = manifest
	n.wakeBy(n.facts.Now)
}

// propose cuts a block at its slot if the machine wants one. The manifest goes to the peers at once, so
// that they collect, sync and execute it while this node does.
func (n *Node) propose() {
	b, m := n.ballot, n.machine
	if m.wants != b.Height || !n.due(b.slot) {
		return
	}
	if m.cut == (Hash{}) {
		// The others may have failed the last round's trial just before this node would have.
		n.judgeTrial(n.cfg.Patience() / 4)
		n.do(Cut{})
	} else if _, here := b.gathered[m.cut]; here {
		n.do(Propose{m.cut})
		m.wants, m.cut = 0, Hash{}
	}
}
