package decide

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/hold"
)

// Most of a fast ledger's CPU is the fixed price of its blocks. So a ledger whose machines are short of cores eases the
// pace: each node leaves a longer gap before the blocks that it proposes, and those are fuller. The budget stays as it
// is, so the validators need not agree on the gap. See journal/pace.md and journal/easing.md.
const (
	// calmWait is the longest that a thread waits for a core, on average, on a machine that has some to spare.
	calmWait = 500 * time.Microsecond
	// A gap is at most mostEasing intervals. One block lengthens it, or shortens it, by at most one part in so many.
	mostEasing, easingParts, recoveryParts = 3, 4, 8
	// It grows by one part in dampingParts of the share by which the wait is too long. So a mild rush is over before
	// the gap is long, and a real shortage gets the longest within two seconds.
	dampingParts = 3
	// fullSteps cost twice as much as a block's fixed price. A longer gap saves little once blocks have that many.
	fullSteps = 300
)

// longestGap is the interval itself if that is a slow one, whose cuts are promised to those who hold work for them, or
// if the ledger makes a block at every slot.
func (p Pacer) longestGap() time.Duration {
	if p.Saves == 0 {
		return p.Interval
	}
	return max(p.Interval, min(mostEasing*p.Interval, hold.LeastInterval))
}

// ease gives the gap that follows another, while threads wait so long for a core. It grows until they wait for no
// longer than calmWait, or the last block was full with so many steps.
func (p Pacer) ease(gap, coreWait time.Duration, steps uint64) time.Duration {
	if coreWait > calmWait {
		coreWait = calmWait + min((coreWait-calmWait)/dampingParts, calmWait/easingParts)
	}
	wanted := gap * coreWait / calmWait
	wanted = min(wanted, time.Duration(uint64(gap)*fullSteps/max(steps, 1)))
	return min(max(p.Interval, wanted, gap-gap/recoveryParts), p.longestGap())
}

// quorumWait is how long threads wait for a core on a quorum's machines at least. A ledger does without the nodes of a
// few slow machines, and would lose far more by their long gaps than they gain.
func (n *Node) quorumWait() time.Duration {
	if n.coreWait == 0 || len(n.turns) == 0 {
		return 0
	}
	seats := n.Seats()
	waits := BySeat(seats, n.coreWait, func(peer int) (time.Duration, bool) {
		return max(0, n.peers[peer].CoreWait), n.peers[peer].connected
	})
	if slices.Sort(waits); len(waits) < seats.Quorum() {
		return 0
	}
	return waits[len(waits)-seats.Quorum()]
}

// isSpent reports whether a ledger has next to no slots saved, if a block with this stamp leaves it this one.
func (p Pacer) isSpent(slot, stamp time.Time) bool { return slot.After(stamp.Add(-p.longestGap())) }

// MayEase reports whether the next Begin needs a Ballot.CoreWait. A quiet ledger's does not.
func (n *Node) MayEase() bool {
	b := n.ballot
	return b != nil && n.cfg.longestGap() > n.cfg.Interval && n.cfg.isSpent(n.nextSlot, b.LastStamp)
}

// planCut sets when the block after one with this stamp is to be cut. The slots that a long gap passes are not saved.
func (n *Node) planCut(stamp time.Time, lastSteps uint64) {
	n.plan = Plan{Cut: n.nextSlot, Gap: n.cfg.ease(n.plan.Gap, n.quorumWait(), lastSteps)}
	if n.plan.Gap > n.cfg.Interval && n.cfg.isSpent(n.nextSlot, stamp) {
		n.nextSlot = later(n.nextSlot, n.cfg.SlotAfter(stamp))
		n.plan.Cut = later(n.nextSlot, stamp.Add(n.plan.Gap))
	}
}

// Plan is when a node would cut the next block, on the ledger's clock, and the gap to each after that.
type Plan struct {
	Cut time.Time
	Gap time.Duration
}

// Plan is that of the ballot.
func (n *Node) Plan() Plan { return n.plan }

// After is the first cut after a time.
func (p Plan) After(t time.Time) time.Time {
	if p.Cut.After(t) {
		return p.Cut
	}
	return t.Add(p.Gap - t.Sub(p.Cut)%p.Gap)
}

// latestCut is when a sound proposer has cut a busy ballot's block, even one that eases more than this node does.
func (n *Node) latestCut() time.Time {
	b := n.ballot
	if gap := n.cfg.longestGap(); gap > n.cfg.Interval {
		return later(b.expected(), b.lastCut.Add(gap))
	}
	return b.expected()
}
