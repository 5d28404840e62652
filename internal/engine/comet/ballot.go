package comet

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/engine/comet/decide"
)

// ballot is all that a node knows about the height after its last stored block.
type ballot struct {
	height int64
	last   *ledgerv1.Block
	// unrunnable says what this program lacks for the height, if anything.
	unrunnable error
	// rules were in force after the last block.
	rules uint32

	// These are on the monotonic clock. The ballot is opened once the last block is attested, and is busy
	// from the first sign that a block is needed.
	slot, opened, busy time.Time

	votes      *decide.Tally
	proposals  map[int32]*offer
	gatherings map[hash]*gathering
	// drafted says that a proposer has sent its manifest ahead. own is this node's, for the round in hand.
	drafted bool
	own     *manifest
	// lastPart is the last partial manifest that a proposer has sent.
	lastPart *manifest
	// drafting is this node's block while it sends parts. It looks for another at nextLook.
	drafting *drafting
	nextLook time.Time
	// joined says that the machine has had the votes so far, and begun that its wait in round 0 was ended.
	joined, begun bool
	// repeated says that the last votes of a machine that has stopped were cast again.
	repeated bool
	// skipped has the proposers that were not waited for.
	skipped map[address]bool
	// leaving is when it was first seen that the validators are leaving that round.
	leaving      time.Time
	leavingRound int32

	decision *candidate
	// decidedBy is the peer that sent the decision, or -1. heardDecided is when a peer first said that there is one.
	decidedBy    int
	heardDecided time.Time

	// longestHold is the longest that a prevote has waited for a trial.
	longestHold time.Duration

	// trying is held to give the trial a content.
	trying sync.Mutex
	trial  atomic.Pointer[trial]
	ctx    context.Context
	cancel context.CancelFunc
	jobs   sync.WaitGroup
}

// offer is a proposal as this node received it.
type offer struct {
	*candidate
	source                 int
	timely, refused, given bool
}

func (n *node) newBallot() {
	b := &ballot{
		height: n.chain.height() + 1, last: n.chain.last, unrunnable: n.chain.mayRunNext(), slot: time.Now(),
		votes: decide.NewTally(len(n.chain.epoch.Turns)), proposals: map[int32]*offer{},
		gatherings: map[hash]*gathering{}, skipped: map[address]bool{}, rules: n.rules(),
	}
	if !n.pacer.next.IsZero() {
		b.slot = n.clock.local(n.pacer.next)
	}
	b.ctx, b.cancel = context.WithCancel(n.ctx)
	// A crash may have come between storing a decision and storing its block.
	b.decision, b.decidedBy = n.disk.recent.decision(b.height), -1
	n.ballot, n.earlyIsDue, n.disk.store.rules = b, true, b.rules
	n.standing.skipping = b.rules >= skippingRules
	n.disk.lastSigned.Lazy.Store(n.standing.skipping)
}

// close ends the ballot's jobs. It returns the block that was executed ahead if that has this manifest.
func (b *ballot) close(decided hash) *executed {
	b.cancel()
	b.trial.Load().conclude(decided)
	b.jobs.Wait()
	t := b.trial.Swap(nil)
	if t == nil || t.block == nil {
		return nil
	}
	if t.manifest().id != decided {
		t.block.draft.Abandon()
		return nil
	}
	return t.block
}

// takeVote takes a vote from a peer, or from this node's own disk.
func (n *node) takeVote(vote decide.Vote) {
	b := n.ballot
	if vote.Height != b.height || b.decision != nil || !b.votes.Wants(vote) || n.chain.epoch.CheckVote(vote) != nil {
		return
	}
	if n.keys.keys[vote.Validator] != nil {
		n.disk.lastSigned.Recall(vote.Step)
	}
	b.votes.Add(vote)
	cast := b.votes.InPlaceOf(vote)
	if len(cast) > 1 {
		n.reportConflict(cast[0], vote)
	}
	for i := range cast {
		if b.joined {
			n.machine.GiveVote(cast[i], len(cast) > 1)
		}
	}
}

// takeProposal keeps the first valid proposal of each round that is not far off.
func (n *node) takeProposal(m message) {
	b, e := n.ballot, n.chain.epoch
	p, err := decodeCandidate(bft.ReadProposal, m.height, m.body)
	if err != nil || b.proposals[p.Round] != nil || int(p.Round) > int(n.round())+2*len(e.Turns) ||
		e.CheckProposal(p.Block) != nil {
		return
	}
	round := p.Round
	if n.keys.keys[e.Proposer(b.height, round)] != nil {
		n.disk.lastSigned.Recall(decide.Step{Height: b.height, Round: round, Kind: decide.Proposal})
	}
	arrived := n.clock.now().Add(-time.Since(m.arrived))
	b.proposals[round] = &offer{candidate: p, source: m.peer, timely: n.pacer.timely(p.stamp, arrived, round)}
}

// takeDraft starts on a manifest, or the first parts of one, that the round's proposer has sent before signing it.
func (n *node) takeDraft(m message) {
	b := n.ballot
	sender := n.standing.peers[n.peers[m.peer].name]
	proposing := n.standing.others(func(p *heard) bool { return p == sender })[n.chain.epoch.Proposer(b.height,
		n.round())]
	draft, err := decodeManifest(m.height, m.body)
	switch {
	case err != nil || !proposing || b.drafted:
		return
	case !draft.partial:
		b.drafted = true
	case b.rules >= partsRules && (b.lastPart == nil || draft.extends(b.lastPart)):
		b.lastPart = draft
	default:
		return
	}
	n.gather(draft, m.peer, nil)
}

// takeDecision takes a decision for this height, or for the last if the node lacks its precommits.
func (n *node) takeDecision(m message) error {
	b := n.ballot
	forParent := m.height == b.height-1 && n.lacksParent()
	if !forParent && (m.height != b.height || b.decision != nil) {
		return nil
	}
	d, invalid := decodeCandidate(bft.ReadDecision, m.height, m.body)
	if valid := invalid == nil && n.chain.epoch.CheckDecision(d.Block) == nil; !valid {
		return nil
	}
	if forParent {
		return n.disk.recent.decide(d)
	}
	b.decision, b.decidedBy = d, m.peer
	return nil
}

// lacksParent reports whether the node cannot take part for want of the last block's precommits.
func (n *node) lacksParent() bool {
	return n.disk.recent.decision(n.chain.height()) == nil && !n.chain.beginsEpoch()
}

// commit signs the decided block, if all that it needs is here, and moves to the next height.
func (n *node) commit() (done bool, err error) {
	b, d := n.ballot, n.ballot.decision
	if b.opened.IsZero() || d == nil {
		return false, nil
	}
	g := n.gather(d.manifest, b.decidedBy, nil)
	if g.content == nil {
		return false, nil
	}
	cut := n.clock.local(d.stamp)
	if n.answering {
		n.metrics.decided.Observe(time.Since(cut).Seconds())
	}
	if err := n.disk.flush(); err != nil {
		return false, err
	}
	if err := n.disk.recent.decide(d); err != nil {
		return false, err
	}
	block := b.close(d.id)
	if block == nil {
		if block, err = n.chain.executor.execute(n.disk.store.Begin(), b.last, g.content); err != nil {
			return false, err
		}
	}
	block.record.CutUnixUs = cut.UnixMicro()
	n.judgeProposers(d.Round)
	stored, err := n.chain.commit(block)
	if err != nil {
		block.draft.Abandon()
		return false, err
	}
	if stored.sign(n.keys); stored.own != nil {
		n.broadcast(signatureMessage, b.height, stored.own)
	}
	block.draft.Seal()

	if n.chain.started {
		n.host.Executed(n.disk.store.Tip())
	}
	n.forwarder.bodies.advance(b.height, d.txs)
	if b.decidedBy >= 0 || n.chain.beginsEpoch() || !b.joined {
		n.stopMachine()
	}
	n.pacer.decided(d.stamp, n.clock.now())
	n.newBallot()
	return true, nil
}
