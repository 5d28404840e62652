package decide

import "time"

// storeAfter leaves the cores to a block's deliveries and outcomes before the block is written. It equals wake.Settle.
const storeAfter = 25 * time.Millisecond

// Config describes a node at its start.
type Config struct {
	Pacer
	Name string
	// Peers names the other nodes. Events name one by its place here.
	Peers []string
	// Marked is the last block that the node may have signed or shown, and Passed the last round that it passed.
	Marked int64
	Passed Step
	// Traced is the last that its machine remembers. It counts like Marked, which may have gone back with the data.
	Traced int64
}

// Facts are what the caller sees at one moment.
type Facts struct {
	// Now never runs backwards.
	Now time.Time
	// Height is the last decided block. Any after Attested have awaited their attestations since Unattested.
	Height, Attested int64
	Unattested       time.Time
	// TimeMs is the time of the last decided block, or zero if that is unknown.
	TimeMs int64
	// Unstored is when the last block was decided if the store still lacks it, and otherwise zero.
	Unstored time.Time
	// ClockSteady says that the machine's clock has not been set lately.
	ClockSteady bool
	// Loaded says that the host has a state, and Whole that the history has no gap.
	Loaded, Whole bool
	// LacksParent says that no machine can run for want of the last block's precommits.
	LacksParent bool
	// Mute says that the signer of its key fails. Its machine waits for that, but no peer should wait for the node.
	Mute bool
	// Late is what its Lateness says.
	Late bool
	// Unlifted, if set, is why the node may neither sign nor answer under the ledger's rules.
	Unlifted string
	// LiftsTo is as in Report.
	LiftsTo uint32
	// Unheard and HasAsked are as in Report.
	Unheard  []string
	HasAsked bool
	// Base is the last block that the node's generation has inherited. No vote leads there, so the node must copy it.
	Base int64
	// Held, if set, is why nodes of another generation keep this one from taking any part.
	Held string
	// Disputed, if set, says that too many validators contradict its result of a block. It neither signs nor answers.
	Disputed string
	// Uncopied, if set, says that the archive does not take the block that it is to sign next.
	Uncopied string
	// Work says that the ledger needs a block at its next slot. It is read only while the ballot is Idle.
	Work bool
	// Chore says that the ledger's state needs blocks to go on. Wanted is a height that this node needs it to reach.
	Chore  bool
	Wanted int64
	// Decided says that the ballot has its decision, and Asking that it awaits other ledgers' word on its calls, or
	// other validators' on its result.
	Decided, Asking bool
	Trial           Trial
}

// Node is one node's state. It is not safe for concurrent use.
type Node struct {
	cfg Config
	standing
	// self is the validator that it signs as, or "".
	self   Address
	passed Step
	misses map[Address]misses
	// strain is how long this node has lately held its prevotes, if that was long.
	strain time.Duration
	// nextSlot is on the ledger's clock.
	nextSlot time.Time
	plan     Plan
	// coreWait is the last Ballot's.
	coreWait time.Duration
	// polls counts the ballots in a row that have had Polls.
	polls int
	// ballot is nil while the node copies its peers' state, and machine unless one runs.
	ballot  *ballot
	machine *machine
	// cannotRun says that the last ballot was decided, and that this program cannot run its block.
	cannotRun bool
	// unlifted is the last ballot's Facts.Unlifted.
	unlifted string

	signing, admitting, answering bool
	startedAt, provenAt           time.Time
	// unanswered says why the search goes on, and remembered that the proof is on the disk.
	unanswered string
	remembered bool
	proof      Proof
	asked      request
	// askedAhead is the last height that was asked for before its ballot.
	askedAhead int64
	told       told

	// The rest is of the last call of Next.
	facts    Facts
	effects  []any
	deadline time.Time
}

// New returns a node that awaits calls of Begin and Seat.
func New(cfg Config) *Node {
	n := &Node{
		cfg: cfg, standing: newStanding(len(cfg.Peers), max(cfg.Marked, cfg.Traced), 0), passed: cfg.Passed,
		misses: map[Address]misses{},
	}
	// The waits hold from the first Seat, at which a lone validator has heard from everyone.
	n.searching, n.early = true, true
	n.allowLag()
	return n
}

// Next returns what is to be done now. The list is valid until the next call.
func (n *Node) Next(facts Facts) []any {
	if n.ballot == nil && n.cannotRun {
		facts.Unlifted = n.unlifted // It holds until the block has been copied, which may be never.
	}
	n.facts, n.effects, n.deadline = facts, n.effects[:0], facts.Now.Add(reportEvery)
	n.last = Dated{facts.Height, facts.TimeMs}
	n.allowLag()
	n.lookAround()
	n.leaveEarlierRelease()
	switch held := facts.Held != ""; {
	case n.ballot != nil && held:
		n.setAnswering(false)
		n.halt()
	case n.ballot != nil:
		n.follow()
	case held || n.canFollow() && !n.cannotRun && facts.Height >= facts.Base:
		n.do(StopCopying{})
	}
	n.rememberProof()
	n.explain()
	n.report()
	return n.effects
}

// Deadline is when Next is due if no event comes. It is to be read once the effects have been performed.
func (n *Node) Deadline() time.Time { return n.deadline }

// Answering reports whether the node serves clients.
func (n *Node) Answering() bool { return n.answering }

// HasStarted reports whether the node has heard enough witnesses, and nothing shows that its data is old.
func (n *Node) HasStarted() bool {
	return n.ballot != nil && n.facts.Held == "" && !n.isSearching() && n.proven == 0
}

func (n *Node) do(effect any) { n.effects = append(n.effects, effect) }

func (n *Node) wakeBy(at time.Time) {
	if at.Before(n.deadline) {
		n.deadline = at
	}
}

// due reports whether a moment has come. If it has not, the node wakes then.
func (n *Node) due(at time.Time) bool {
	if n.facts.Now.Before(at) {
		n.wakeBy(at)
		return false
	}
	return true
}

func (n *Node) follow() {
	b, f := n.ballot, &n.facts
	if b.opened.IsZero() && f.Attested == f.Height {
		b.opened = f.Now
	}
	n.reviewProof()
	mustCopy := n.tooFarBehind() || n.cannotRun || n.isStranded() || f.Height < f.Base
	n.setAnswering(!mustCopy && f.Loaded && f.Unlifted == "" && f.Disputed == "" && n.mayAnswer() && !n.isOvertaken())
	if f.Disputed != "" {
		n.halt()
	}

	// The last block has its moment to be published, unless the store is about to be copied over or must name new
	// validators.
	cannotWait := mustCopy || b.BeginsEpoch
	if !f.Unstored.IsZero() && (cannotWait || n.due(f.Unstored.Add(min(storeAfter, n.cfg.Interval/4)))) {
		n.do(Store{})
	}
	if mustCopy {
		n.halt()
		n.ballot, n.nextSlot = nil, time.Time{}
		n.do(Copy{})
		return
	}
	n.compareResults()
	switch {
	case f.Decided || f.Unlifted != "":
	case !b.opened.IsZero():
		n.steer()
	case n.signing && !b.BeginsEpoch:
		n.cutAhead()
	}
	n.repair()
	n.askAhead()
}

func (n *Node) setAnswering(level bool) {
	if level != n.admitting {
		n.admitting = level
		n.do(Admit{level})
	}
	if answering := level && n.facts.Whole; answering != n.answering {
		n.answering = answering
		n.do(Serve{answering, n.reached})
	}
}
