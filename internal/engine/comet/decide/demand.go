package decide

import (
	"slices"
	"time"
)

// A ledger makes a block for one of three reasons, and each has its own haste. See journal/blocks-on-demand.md.
//
//   - A transaction gets the next slot, which is at once if the ledger has saved one.
//   - A chore needs only time or heights to pass, so it rides on other blocks, and gets its own after an interval.
//   - A ledger with neither makes a block after LongestRest.

// LongestRest bounds the age of a ledger's last block, which shows that its validators are in office.
const LongestRest = 10 * time.Minute

const reseatEvery = 2 * time.Second

// quickPolls is how many blocks in a row may find nothing to do at the full pace. Workers are replaced within those.
const quickPolls = 8

// needsBlock reports whether the ballot should be decided at its slot.
func (n *Node) needsBlock() bool {
	b := n.ballot
	othersHaveBegun := b.drafted || len(b.votes.votes)+len(b.offers) > 0 || n.anyonePassed()
	switch {
	case n.facts.Work || othersHaveBegun || b.LastStamp.IsZero():
		return true
	case !n.hasChore():
		return n.due(b.lastCut.Add(LongestRest))
	}
	return n.cfg.Saves == 0 || n.due(b.lastCut.Add(n.choreGap()))
}

// choreGap spares a fast ledger its full pace while a call stays held, and so lets it save slots for other calls.
func (n *Node) choreGap() time.Duration {
	if n.polls > quickPolls && !n.needsHeights() {
		return n.cfg.longestGap()
	}
	return n.cfg.Interval
}

func (n *Node) hasChore() bool { return n.facts.Chore || n.needsHeights() }

func (n *Node) needsHeights() bool {
	b := n.ballot
	asks := func(p *peer) bool { return p.connected && p.Wanted >= b.Height }
	return b.BeginsEpoch || n.wanted() >= b.Height || slices.ContainsFunc(n.peers, asks)
}

// wanted is a height that this node needs the ledger to reach, or zero. One that has just started signs nothing until
// its doubtful heights are over.
func (n *Node) wanted() int64 {
	if wanted := max(n.facts.Wanted, n.doubtful); wanted > n.height {
		return wanted
	}
	return 0
}

// lookForKey has a node with no seat look for the key of one that is empty. It does so with each block anyway.
func (n *Node) lookForKey() {
	b := n.ballot
	mayBeMissed := n.self == "" && n.signers < len(b.Turns)
	if mayBeMissed && n.due(later(b.opened, b.reseated).Add(reseatEvery)) {
		b.reseated = n.facts.Now
		n.do(Reseat{})
	}
}

// SetPacer changes the pace from the next Begin on.
func (n *Node) SetPacer(p Pacer) { n.cfg.Pacer = p }

// PacedUntil is when a transaction will no longer have to wait for a slot, if no more blocks are needed meanwhile.
//
// A ledger whose blocks are slow counts as paced, although it is past its slot. Otherwise its gateways and nodes would
// stop gathering transactions just when CPU is short.
func (n *Node) PacedUntil() time.Time {
	switch b := n.ballot; {
	case b == nil:
		return time.Time{}
	case b.busy.IsZero() && b.lastTook < n.cfg.Interval/2:
		return b.slot
	case b.busy.IsZero():
		return later(b.slot, b.begun.Add(b.lastTook))
	case max(b.lastTook, b.overdue(n.facts.Now)) >= n.cfg.Interval/2:
		return later(b.slot, n.facts.Now).Add(n.cfg.Interval)
	default:
		return b.slot.Add(n.cfg.Interval)
	}
}

// allowLag sets how many blocks the node may fall behind. A second's worth, or two, is an ordinary delay on a busy
// machine, and the slots that were saved when the ballot became busy may all be spent in a moment.
func (n *Node) allowLag() {
	n.maxLag = max(2, int64(time.Second/n.cfg.Interval))
	if b := n.ballot; b != nil {
		until := b.busy
		if until.IsZero() {
			until = n.facts.Now
		}
		n.maxLag += min(max(0, int64(until.Sub(b.slot)/n.cfg.Interval)), int64(n.cfg.Saves))
	}
}
