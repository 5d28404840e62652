package decide

import "time"

// storeAfter leaves the cores to a block's deliveries and outcomes before the block is written.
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
	// Loaded says that the host has a state, and Whole that the history has no gap.
	Loaded, Whole bool
	// LacksParent says that no machine can run for want of the last block's precommits.
	LacksParent bool
	// Work says that the ledger needs a block. It is read only while the ballot is Idle.
	Work bool
	// Decided says that the ballot has its decision.
	Decided bool
	Trial   Trial
}

// Node is one node's state. It is not safe for concurrent use.
type Node struct {
	cfg Config
	standing
	// self is the validator that it signs as, or "".
	self   Address
	passed Step
	misses map[Address]misses
	// nextSlot is on the ledger's clock.
	nextSlot time.Time
	// ballot is nil while the node copies its peers' state, and machine unless one runs.
	ballot  *ballot
	machine *machine
	// cannotRun says that the last ballot was decided, and that this program cannot run its block.
	cannotRun bool

	signing, admitting, answering bool
	startedAt, provenAt           time.Time
	// unanswered says why the search goes on, and remembered that the proof is on the disk.
	unanswered string
	remembered bool
	proof      Proof
	asked      request
	told       told

	// The rest is of the last call of Next.
	facts    Facts
	effects  []any
	deadline time.Time
}

// New returns a node that awaits calls of Begin and Seat.
func New(cfg Config) *Node {
	// A second's worth of blocks, or two, is an ordinary delay on a busy machine.
	maxLag := max(2, int64(time.Second/cfg.Interval))
	n := &Node{
		cfg: cfg, standing: newStanding(len(cfg.Peers), max(cfg.Marked, cfg.Traced), maxLag), passed: cfg.Passed,
		misses: map[Address]misses{},
	}
	// The waits hold from the first Seat, at which a lone validator has heard from everyone.
	n.searching, n.early = true, true
	return n
}

// Next returns what is to be done now. The list is valid until the next call.
func (n *Node) Next(facts Facts) []any {
	n.facts, n.effects, n.deadline = facts, n.effects[:0], facts.Now.Add(reportEvery)
	n.last = Dated{facts.Height, facts.TimeMs}
	n.lookAround()
	if n.ballot != nil {
		n.follow()
	} else if n.canFollow() && !n.cannotRun {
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
	mustCopy := n.tooFarBehind() || n.cannotRun || n.isStranded()
	n.setAnswering(!mustCopy && f.Loaded && n.mayAnswer() && !n.isOvertaken())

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
	if !b.opened.IsZero() && !f.Decided {
		n.steer()
	}
	n.repair()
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
