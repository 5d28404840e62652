package decide

import (
	"time"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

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
	// Validators accept that from a clock that is two clockSlack behind theirs.
	oldestParts = 800 * time.Millisecond
	// longestLead is how long before its cut a heavy block is begun. The rest of oldestParts is for a longer wait.
	longestLead = 500 * time.Millisecond
)

// likelyCut is the slot, unless the last block's attestation is awaited, and will come later if it takes as long as the
// one before. With off-site blocks that is most of a busy ledger's time. See journal/where-the-time-goes.md.
//
// A heavy block's parts go on through a wait that turns out longer, for as long as they can be kept.
func (n *Node) likelyCut() time.Time {
	b := n.ballot
	if !b.opened.IsZero() {
		return b.slot
	}
	wait := b.lastWait
	if n.isHeavy() {
		wait += min(max(0, n.facts.Now.Sub(b.begun)*5/4-wait), oldestParts-longestLead)
	}
	return later(b.slot, b.begun.Add(wait))
}

// isHeavy reports whether a block like the last needs more than half an interval for its parts. Running blocks is then
// what may limit the ledger, so its nodes should have a part to run at all times. See journal/hub-turn.md.
func (n *Node) isHeavy() bool { return partSlowdown*n.ballot.LastRun > n.cfg.Interval/2 }

// likelyProposer passes over the validators whose rounds will be skipped once the ballot is opened.
func (n *Node) likelyProposer() Address {
	b := n.ballot
	level := n.others(func(p *peer) bool { return isSigning(p) && p.Height >= b.Height-2 })
	late := n.latecomers()
	for ahead := range int32(quorum.Faulty(len(b.Turns)) + 1) {
		validator := n.proposer(n.round() + ahead)
		turn, seated := n.turnOf[validator]
		isPresent := seated && level[turn] || validator == n.self && n.signing
		if isPresent && (!seated || !late[turn]) && n.misses[validator].until < b.Height {
			return validator
		}
	}
	return n.proposer(n.round())
}

// cutAhead looks at the mempool each time that the wait for the cut has halved, or for a heavy block lost a quarter.
// It sends a part if what has arrived could not wait for the next look.
func (n *Node) cutAhead() {
	b, cut := n.ballot, n.likelyCut()
	left := cut.Sub(n.facts.Now)
	mayCut := b.Parts && !n.facts.Trial.Failed && left >= partTravel && n.likelyProposer() == n.self
	lead, gap := n.cfg.Interval/2, left/2
	if n.isHeavy() {
		lead, gap = max(lead, min(partSlowdown*b.LastRun, longestLead)), left/4
	}
	if !mayCut || !n.due(cut.Add(-lead)) || !n.due(b.nextLook) {
		return
	}
	b.nextLook = n.facts.Now.Add(gap)
	n.wakeBy(b.nextLook)
	stamp := n.plan.Cut.Add(max(0, n.facts.Now.Sub(b.slot)))
	n.do(CutPart{Stamp: stamp, Work: max(leastPartWork, (gap-partTravel)/partSlowdown)})
}

// FoundWork answers a CutPart that made no part. If next to nothing waits on a light ledger, the next look is the last.
func (n *Node) FoundWork(waiting time.Duration) {
	if b := n.ballot; waiting < leastPartWork/partSlowdown && !n.isHeavy() {
		cut := n.likelyCut()
		if b.nextLook = later(b.nextLook, cut.Add(-lastLook)); n.facts.Now.After(cut.Add(-2 * lastLook)) {
			b.nextLook = cut
		}
		n.wakeBy(n.facts.Now)
	}
}

// KeepsParts reports whether a Cut goes on from the parts that were sent, whose stamp is so old. They may have waited
// for the last block's attestation, or for earlier rounds to be skipped.
func (n *Node) KeepsParts(age time.Duration) bool {
	overdue := min(age, n.facts.Now.Sub(n.ballot.opened))
	isPrompt := overdue <= min(n.cfg.Interval/4, clockSlack) || n.proposer(0) != n.self
	return isPrompt && age <= oldestParts && !n.facts.Trial.Failed
}

// CutOf is when the ballot's block was cut, given the moment of its stamp. One with parts may have waited for the last
// block's attestation since then. A late node's own wait for that says nothing of the proposer's.
func (n *Node) CutOf(stamped time.Time, parted bool) time.Time {
	if !parted || n.facts.Late {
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
