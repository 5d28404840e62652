package decide

import (
	"time"

	"tidewater.example/ferry/internal/wire/route"
)

// Ballot describes the height after the last decided block.
type Ballot struct {
	Height int64
	Root   route.TrustRoot
	Turns  Turns
	// LastStamp is the time of the last block, or zero if there is none.
	LastStamp time.Time
	// BeginsEpoch says that these validators have decided no block yet.
	BeginsEpoch bool
	// Parts says that the block may be sent in parts.
	Parts bool
	// Ahead is for how many later heights a node that is behind may ask at once.
	Ahead int64
	// Polls says that the last block took no step, and that the only chore is to look again at calls that wait.
	Polls bool
	// CoreWait is how long the node's threads have lately waited for a core, if it MayEase.
	CoreWait time.Duration
	// LastSteps is how many the last block took, and LastRun how long this node took to run it.
	LastSteps uint64
	LastRun   time.Duration
}

// ballot is all that a node knows about that height.
type ballot struct {
	Ballot
	// The ballot is opened once the last block is attested, and is busy from the first sign that a block is needed.
	begun, opened, busy time.Time
	// The budget allows a block from granted on. slot is when this node would cut it, which is later if it eases.
	granted, slot time.Time
	// lastCut is LastStamp on the clock of Facts.Now.
	lastCut time.Time
	// lastTook is how long after it was expected that block was decided.
	lastTook time.Duration
	// lastWait is how long the ballot before this one waited to be opened.
	lastWait time.Duration
	// reseated is when a node with no seat last looked for a key.
	reseated time.Time

	votes  *Tally
	offers map[int32]*offer
	// gathered has the manifests whose transactions are all here, each with why it must get no vote, if so.
	gathered map[Hash]error
	// drafted says that a proposer has sent its whole manifest ahead.
	drafted bool
	// nextLook is when this node, as a proposer, looks for another part.
	nextLook time.Time
	// lenientFrom is the first round in which no trial is judged. It is zero until one has been.
	lenientFrom int32
	// repeated says that the last votes of a machine that has stopped were cast again.
	repeated bool
	// skipped has the proposers that were not waited for.
	skipped map[Address]bool
	// leaving is when it was first seen that the validators are leaving that round.
	leaving      time.Time
	leavingRound int32
	// heardDecided is when a peer first said that there is a decision.
	heardDecided time.Time
	// longestHold is the longest that a prevote has waited for a trial.
	longestHold time.Duration
	comparison
}

// Offer is a round's proposal.
type Offer struct {
	Round    int32
	Manifest Hash
	Block    BlockID
	// Age is how far its stamp was behind the ledger's clock when it arrived.
	Age time.Duration
	// NewKey says that it names an encryption key which the node is not yet known to back.
	NewKey bool
	// Omits says that it does not name a ledger which the node had yet to hear.
	Omits bool
}

type offer struct {
	Offer
	gathering, refused bool
	// givenTo is the machine that has had it.
	givenTo *machine
}

// Begin starts a ballot, at a moment at which the ledger's clock reads ledgerNow.
func (n *Node) Begin(now, ledgerNow time.Time, next Ballot) {
	b := &ballot{
		Ballot: next, begun: now, granted: now, slot: now, votes: NewTally(len(next.Turns)),
		offers: map[int32]*offer{}, gathered: map[Hash]error{}, skipped: map[Address]bool{},
	}
	if last := n.ballot; last != nil {
		b.lastTook, b.lastWait = last.overdue(now), max(0, last.opened.Sub(last.begun))
		n.noteRun(next.LastRun)
	} else {
		n.noteRun(0) // It was run by another node, or before the start.
	}
	if !next.LastStamp.IsZero() {
		n.nextSlot = n.cfg.plan(n.cfg.charge(n.nextSlot, next.LastStamp, b.lastTook), next.LastStamp, ledgerNow)
		sinceCut := max(0, ledgerNow.Sub(next.LastStamp))
		n.coreWait = next.CoreWait
		n.planCut(ledgerNow.Add(-sinceCut), next.LastSteps)
		b.granted, b.slot = now.Add(n.nextSlot.Sub(ledgerNow)), now.Add(n.plan.Cut.Sub(ledgerNow))
		b.lastCut = now.Add(-sinceCut)
	}
	if n.polls++; !next.Polls {
		n.polls = 0
	}
	n.ballot, n.cannotRun = b, false
}

// CannotRun says that the ballot is decided, and that its block must be copied, since this program cannot run it,
// or not with the result that a quorum has.
func (n *Node) CannotRun() { n.cannotRun = true }

// Seat gives the last attested block, the node's validator keys, and the one with which it signs the ballot, if any.
// If that block is from rules 1, every peer must report before the node goes on.
func (n *Node) Seat(attested int64, own []Address, self Address, firstFormat bool) {
	n.self, n.awaited = self, 0
	if firstFormat {
		n.awaited = n.listedPeers()
	}
	n.advance(attested, n.ballot.Turns, own)
	n.wakeBy(n.facts.Now)
}

// Idle reports whether there is a ballot, and no sign yet that it needs a block.
func (n *Node) Idle() bool { return n.ballot != nil && n.ballot.busy.IsZero() }

// Votes are those of the ballot.
func (n *Node) Votes() *Tally { return n.ballot.votes }

// WantsVote reports whether a peer's vote is new and has room, before its signature is checked.
func (n *Node) WantsVote(vote Vote) bool {
	b := n.ballot
	return !b.votes.Has(vote) && b.votes.hasRoom(vote, max(n.round(), b.roundOf(n.passed)))
}

// Cast takes one of this node's own votes.
func (n *Node) Cast(vote Vote) {
	if vote.Height == n.ballot.Height {
		n.ballot.votes.Add(vote)
		n.wakeBy(n.facts.Now)
	}
}

// WantsOffer reports whether a round has no proposal yet, and is not far off.
func (n *Node) WantsOffer(round int32) bool {
	return n.ballot.offers[round] == nil && int(round) <= int(n.round())+2*len(n.ballot.Turns)
}

// TakeOffer takes a proposal that its round's proposer has signed.
func (n *Node) TakeOffer(offered Offer) { n.ballot.offers[offered.Round] = &offer{Offer: offered} }

// Proposed takes the machine's own proposal.
func (n *Node) Proposed(own Offer) {
	n.ballot.offers[own.Round] = &offer{Offer: own, givenTo: n.machine}
}

// KeyBacked answers a CheckKey.
func (n *Node) KeyBacked(round int32) {
	n.ballot.offers[round].NewKey = false
	n.wakeBy(n.facts.Now)
}

// OmitsNone answers a CheckUnheard.
func (n *Node) OmitsNone(round int32) {
	n.ballot.offers[round].Omits = false
	n.wakeBy(n.facts.Now)
}

// TakeDraft reports whether to start on a manifest that a peer has sent unsigned. Only the round's proposer may send
// a whole one, and none after that. Parts may also come from the one who will propose in its place.
func (n *Node) TakeDraft(from int, whole bool) bool {
	b, turn := n.ballot, n.peers[from].turn
	if b.drafted || turn == noTurn {
		return false
	}
	if sender := n.turns[turn]; sender != n.proposer(n.round()) && (whole || sender != n.likelyProposer()) {
		return false
	}
	b.drafted = whole
	return true
}

// Gathered says that a manifest's transactions are all here, and on their way to the disk. The objection is why
// this node must not vote for them, if so.
func (n *Node) Gathered(manifest Hash, objection error) { n.ballot.gathered[manifest] = objection }

func (n *Node) proposer(round int32) Address { return n.ballot.Turns.Proposer(n.ballot.Height, round) }

// expected is when a busy ballot's block should be cut.
func (b *ballot) expected() time.Time { return later(b.slot, b.busy) }

// overdue counts the wait for the last block's attestation too, if work was waiting at its end. A ledger whose archive
// is slow would otherwise seem to rest.
func (b *ballot) overdue(now time.Time) time.Duration {
	switch {
	case b.busy.IsZero():
		return 0
	case b.busy.Equal(b.opened):
		return max(0, now.Sub(later(b.slot, b.begun)))
	}
	return max(0, now.Sub(b.expected()))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
