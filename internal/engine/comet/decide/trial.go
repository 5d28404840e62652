package decide

import (
	"cmp"
	"time"
)

// judgeEvery is how often a trial that has lasted is looked at.
const judgeEvery = 20 * time.Millisecond

// Trial is the run of a block ahead of any decision. The zero value is none.
//
// A validator prevotes only for a block whose handlers it has run to their end, or that a quorum has backed. So the
// handlers of a decided block return, and one that hangs leaves its height open for a block with the admin's order to
// skip it (R23).
//
// A proposer cuts its block before anybody has run it, so only a trial shows that a quick service has turned slow. If
// the handlers overrun, the node prevotes for nothing. The next round's proposer has seen the same, and limits them.
type Trial struct {
	Manifest Hash
	// Began is zero until the trial before has ended, since a node runs one block at a time.
	Began time.Time
	// Passed says that no handler is left to run, and Failed that the node must not vote for the block.
	Passed, Failed bool
	// Result is set with Passed, and stays the same pointer.
	Result *Result
}

// Doubt is the machine's question whether to prevote for a block.
type Doubt struct {
	Offer
	Height int64
	Since  time.Time
	// Lost says that the node lacks the block's transactions.
	Lost bool
}

// Doubts says that the machine awaits a Verdict.
func (n *Node) Doubts(d Doubt) { n.machine.doubt = &d }

// Overran answers a Judge.
func (n *Node) Overran() {
	n.facts.Trial.Failed, n.ballot.skipped[n.proposer(n.round())] = true, true
	if m := n.machine; m != nil {
		m.overruns, m.overranAt = n.overruns()+1, n.ballot.Height
	}
	n.wakeBy(n.facts.Now)
}

// overruns counts the ballot's trials that have overrun.
func (n *Node) overruns() int32 {
	if n.machine.overranAt != n.ballot.Height {
		return 0
	}
	return n.machine.overruns
}

// judgeTrial fails a trial whose slow handlers have taken so long, and may take much longer. None fails after each
// validator has had a turn since the first that lasted so long, so that the height ends.
func (n *Node) judgeTrial(tolerated time.Duration) {
	b, t := n.ballot, n.facts.Trial
	running := !t.Began.IsZero() && !t.Passed && !t.Failed
	if running && (b.lenientFrom == 0 || n.round() < b.lenientFrom) && n.due(t.Began.Add(tolerated)) {
		b.lenientFrom = cmp.Or(b.lenientFrom, n.round()+int32(len(b.Turns)))
		n.do(Judge{tolerated})
		n.wakeBy(n.facts.Now.Add(judgeEvery))
	}
}

// settleDoubt answers the machine, once it is known whether this node may prevote for the block.
func (n *Node) settleDoubt() {
	b, d, t := n.ballot, n.machine.doubt, n.facts.Trial
	if d == nil || d.Height != b.Height {
		return
	}
	// A machine that is replaying its log may ask about the very block that the last process hung in, long ago.
	stale := !n.Joined() && !n.cfg.timely(d.Age, d.Round)
	switch onTrial := t.Manifest == d.Manifest; {
	case b.votes.backed[d.Block]:
		if onTrial {
			n.do(Need{})
		}
		n.answer(true)
	case onTrial:
		if t.Failed {
			n.answer(false)
		} else if t.Passed {
			if may, known := n.mayBackResult(d.Round); known {
				n.answer(may)
			}
		}
	case d.Lost || stale:
		n.answer(false)
	default:
		n.do(Try{d.Manifest})
		n.wakeBy(n.facts.Now.Add(judgeEvery))
	}
}

func (n *Node) answer(accepted bool) {
	held := n.facts.Now.Sub(n.machine.doubt.Since)
	n.ballot.longestHold, n.machine.doubt = max(n.ballot.longestHold, held), nil
	n.do(n.outlook())
	n.do(Verdict{accepted, held})
}
