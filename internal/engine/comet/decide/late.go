package decide

import (
	"slices"
	"time"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// A quorum needs no slow node, so only those who wait for that one node are delayed: the relays that use it, and its
// siblings when it is to propose. It can tell best that it is slow, and so it says so. See journal/staying-level.md.
const (
	// A node is late once it has lacked a quorum's last block for lateAfter, less one part in repaidParts of the time
	// in which it has had it. So it is late after one long delay, or if it is behind for over a fifth of the time.
	lateAfter   = 250 * time.Millisecond
	repaidParts = 4
	// mostOwed bounds for how long a node that has recovered stays late.
	mostOwed = time.Second

	// A node that is leastCopied blocks behind copies their writes, if that spares it running them for copyCosts.
	// That is about what a slow node takes to leave off and to begin again, with an empty mempool.
	leastCopied = 3
	copyCosts   = 1500 * time.Millisecond
)

// Lateness is a node's account of the time for which it has been behind. The zero value is of one that has not.
type Lateness struct {
	at           time.Time
	owed         time.Duration
	behind, late bool
}

// Note says whether the node lacks a quorum's last block from now on. It reports whether the node is late.
func (l *Lateness) Note(now time.Time, behind bool) bool {
	if passed := now.Sub(l.at); l.behind {
		l.owed = min(l.owed+passed, mostOwed)
	} else {
		l.owed = max(l.owed-passed/repaidParts, 0)
	}
	l.at, l.behind, l.late = now, behind, l.owed >= lateAfter || l.late && l.owed > 0
	return l.late
}

// Left is for how much longer the node may be behind before it is late.
func (l *Lateness) Left() time.Duration { return lateAfter - l.owed }

// QuorumHeight is the last block that a quorum has without this node, by the peers' word, or zero.
func (s Seats) QuorumHeight(of func(peer int) int64) int64 {
	heights := BySeat(Seats{Peers: s.Peers}, 0, func(peer int) (int64, bool) { return of(peer), true })
	if slices.Sort(heights); len(heights) < s.Quorum() {
		return 0
	}
	return heights[len(heights)-s.Quorum()]
}

// latecomers marks, by their turns, the validators that are not worth waiting for as proposers. It marks none if more
// say that they are late than a quorum can do without. Their rounds could then be skipped only with their own votes.
func (n *Node) latecomers() []bool {
	late := n.others(func(p *peer) bool { return p.connected && p.Late })
	if own, seated := n.turnOf[n.self]; seated {
		late[own] = n.facts.Late
	}
	if marked(late) > n.spareSeats() {
		clear(late)
	}
	return late
}

// spareSeats is how many of the validators that sign a quorum can do without.
func (n *Node) spareSeats() int { return n.selves() + n.signers - quorum.Threshold(len(n.turns)) }

// noteRun takes the time that the last block took to run. One pause of the process is not to pass for a slow node.
func (s *standing) noteRun(took time.Duration) { s.runsIn, s.lastRun = min(took, s.lastRun), took }

// isOutpaced reports whether the node gets level sooner by copying blocks than by running them.
func (s *standing) isOutpaced() bool {
	if s.runsIn <= 0 {
		return false
	}
	worthCopying := max(leastCopied, int64(copyCosts/s.runsIn))
	isFarAhead := func(p *peer) bool { return p.connected && p.Height >= s.height+worthCopying }
	return quorum.OverTwoThirds(s.count(isFarAhead), len(s.turns))
}
