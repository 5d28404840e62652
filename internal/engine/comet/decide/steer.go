package decide

import (
	"fmt"
	"time"

	"tidewater.example/ferry/internal/wire/attest/quorum"
)

// keyPoll is how soon a proposal whose new key this node does not back is looked at again.
const keyPoll = 5 * time.Millisecond

// machine is what a node knows of the one that runs.
type machine struct {
	height int64
	round  int32
	// joined is the last height whose votes it was given, and begun the last whose wait in round 0 was ended.
	joined, begun int64
	// wants is the height for which it awaits a block, or zero, and cut is the manifest that is gathered for that.
	wants int64
	cut   Hash
	doubt *Doubt
	// overruns counts the trials that have overrun at the height overranAt.
	overruns  int32
	overranAt int64
}

// Entered says that the machine has come to a round.
func (n *Node) Entered(height int64, round int32) { n.machine.height, n.machine.round = height, round }

// Joined reports whether a machine has had the ballot's votes so far, and is to be given each further one.
func (n *Node) Joined() bool { return n.machine != nil && n.machine.joined == n.ballot.Height }

// Stopped says that no machine runs.
func (n *Node) Stopped() {
	if n.machine != nil {
		n.machine, n.ballot.repeated = nil, false
	}
}

func (n *Node) halt() {
	n.signing = false
	if n.machine != nil {
		n.Stopped()
		n.do(Halt{})
	}
}

// round is the one that the machine has reached in the ballot, or 0.
func (n *Node) round() int32 {
	if n.machine == nil || n.machine.height != n.ballot.Height {
		return 0
	}
	return n.machine.round
}

// steer does this node's part in deciding the open ballot. A node that may not sign runs no machine, and
// takes each decision from a peer.
func (n *Node) steer() {
	b := n.ballot
	if b.busy.IsZero() && n.needsBlock() {
		b.busy = n.facts.Now
	}
	n.lookForKey()
	// Repeating its last votes contradicts nothing, so even a node that may not sign does that.
	if n.self != "" && !b.repeated {
		b.repeated = true
		n.do(Repeat{})
	}
	if n.self == "" || n.facts.LacksParent || !n.takesPart() {
		n.halt()
		return
	}
	n.signing = !n.facts.Mute
	if n.machine == nil {
		// A block that is attested needs no votes. A machine's syncs would only keep this node behind, so it first
		// waits for a peer to give it the decision. See journal/needed-slow-node.md.
		if n.isOffered() && !n.due(b.opened.Add(n.cfg.Patience())) {
			return
		}
		n.machine = new(machine)
	}
	m, view := n.machine, n.outlook()
	n.do(view)
	// A block that follows an overrun usually has limits, so what is slow in it is more likely this machine.
	tries := time.Duration(1 + min(n.round(), n.overruns()))
	n.judgeTrial(view.Patience * 3 / 4 * tries * tries)
	n.settleDoubt()
	n.propose()
	if m.height != b.Height {
		return
	}
	if !n.Joined() {
		m.joined = b.Height
		n.do(GiveVotes{})
	}
	n.cutAhead()
	n.giveProposal()
	n.skipRounds()
	if m.begun != b.Height && !b.busy.IsZero() && n.due(n.beginning(view)) {
		m.begun = b.Height
		n.do(Begin{})
	}
}

// giveProposal shows the machine its round's proposal, once this node has it whole and has no objection.
// No objection stands against a block that a quorum has backed: some may be locked on it, and could vote for no other.
// An early proposal is kept waiting, with a quarter of the interval allowed for clocks that differ.
func (n *Node) giveProposal() {
	b, p := n.ballot, n.ballot.offers[n.machine.round]
	if p == nil || p.givenTo == n.machine {
		return
	}
	backed := b.votes.backed[p.Block]
	if !backed && !n.cfg.timely(p.Age, p.Round) {
		n.refuse(p, untimely(p.Age.Round(time.Millisecond)))
		return
	}
	objection, here := b.gathered[p.Manifest]
	if !here && !p.gathering {
		p.gathering = true
		n.do(Gather{p.Round})
	}
	switch {
	case p.NewKey && !backed:
		n.do(CheckKey{Round: p.Round, Late: int(p.Round) > quorum.Faulty(len(b.Turns))})
		n.wakeBy(n.facts.Now.Add(keyPoll))
	case p.Omits && !backed:
		n.do(CheckUnheard{p.Round})
		n.wakeBy(n.facts.Now.Add(keyPoll))
	case !here || !n.due(b.granted.Add(-n.cfg.Interval/4)):
	case objection == nil || backed:
		p.givenTo = n.machine
		n.do(GiveProposal{p.Round})
	default:
		n.refuse(p, objection)
	}
}

// untimely blames no clock for an old stamp, since a proposer whose own is behind goes by the others'.
func untimely(age time.Duration) error {
	if age > 0 {
		return fmt.Errorf("it came %v after it was cut, so this node or its proposer is slow or was paused", age)
	}
	return fmt.Errorf("its time is %v ahead of this node's clock: compare the validators' clocks", -age)
}

func (n *Node) refuse(p *offer, reason error) {
	if !p.refused {
		p.refused = true
		n.do(Refuse{reason})
	}
}

// beginning is when to end the machine's wait in round 0.
func (n *Node) beginning(view *Outlook) time.Time {
	b := n.ballot
	switch proposer := n.proposer(0); {
	case proposer == n.self:
		return b.slot
	case view.Absent[proposer], n.facts.Trial.Failed:
		return time.Time{}
	case b.drafted || len(b.offers) > 0:
		return b.expected().Add(3*view.Patience + n.strain) // its transactions are on their way
	}
	return n.latestCut().Add(view.Patience + n.strain)
}
