package decide

import "time"

// mostStrain bounds what a faulty proposer gains from a ledger that is short of CPU.
const mostStrain = 5 * time.Second

// noteStrain comes with a decision. A node that has just been slow to run a block expects no better of the others.
// It waits that much longer for the next proposer, and takes nobody's silence for a hang. A round that is given up too
// soon has its block cut, sent and run for nothing, when that can least be afforded. See journal/short-of-cpu.md.
func (n *Node) noteStrain() {
	if n.strain = min(max(n.ballot.longestHold, n.strain*3/4), mostStrain); n.strain < n.cfg.Patience()/2 {
		n.strain = 0
	}
}
