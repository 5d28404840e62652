package comet

import (
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/route"
)

// A quorum has agreed on the result of a decided block, but this node may have missed that, or may have had to run the
// block again. So it keeps its result only once it knows that to be the ledger's. See journal/comparing-results.md.
const (
	// mostReruns is how often it runs the block for a result that others have. They agreed on one, so that is likely.
	mostReruns = 64
	// resultsWithin is how long it waits to hear of a quorum's result. Signatures then have the last word.
	resultsWithin = 30 * time.Second
	// mostOutvoted is how many blocks in a row it copies for having run them differently from a quorum. A contract
	// that is not deterministic would sometimes agree, so the node most likely has another program, and then exits.
	mostOutvoted = 8
)

// ranBlock is the decided block, once this node has run it.
type ranBlock struct {
	*executed
	content *content
	cut     time.Time
	since   time.Time
	reruns  int
	// decidedBeforeStart says that the disk had the decision already.
	decidedBeforeStart bool
}

// runDecided returns nil unless all that the decided block needs is here.
func (n *node) runDecided() (_ *ranBlock, err error) {
	b, d := n.ballot, n.ballot.decision
	if b.unrunnable != nil {
		if !n.awaitsLift() || n.core.NextIsCopied() {
			n.core.CannotRun()
		}
		return nil, nil
	}
	c := b.gather(d.manifest, b.decidedBy, nil)
	if c == nil || !b.maySign(c) {
		return nil, nil
	}
	ran := &ranBlock{content: c, cut: n.core.CutOf(n.clock.local(d.stamp), len(d.parts) > 0)}
	if n.core.Answering() {
		n.metrics.decided.Observe(time.Since(ran.cut).Seconds())
	}
	if err := n.disk.flush(); err != nil {
		return nil, err
	}
	ran.decidedBeforeStart = n.disk.recent.decision(b.height) != nil
	if err := n.disk.recent.decide(d); err != nil {
		return nil, err
	}
	if ran.executed = b.close(d.id); ran.executed == nil {
		if ran.executed, err = n.chain.executor.execute(n.disk.store.Begin(), b.last, c); err != nil {
			return nil, err
		}
	}
	ran.since = time.Now()
	return ran, nil
}

// mayKeep reports whether the node is to sign and store its own result of the decided block. If not, the block is
// copied, or run again, or waits.
func (n *node) mayKeep(ran *ranBlock) (keep bool, err error) {
	b, own := n.ballot, resultOf(ran.content.id, ran.account)
	if own == nil {
		return true, nil
	}
	support, patient := n.supportFor(ran, *own), time.Since(ran.since) < resultsWithin
	if support == decide.Outnumbered && ran.reruns < mostReruns && patient {
		return false, n.runAgain(ran)
	}
	n.tellResult(*own)
	switch {
	case support == decide.Shared:
		n.outvoted = 0
	case support != decide.Outvoted && patient:
		return false, nil
	case support != decide.Outvoted:
		n.cfg.Logger.Warn("no quorum has told of one result for this block, so the node signs its own",
			"height", b.height)
	case n.outvoted < mostOutvoted:
		n.outvoted++
		n.forwarder.bottlenecks.noteOutvoted(time.Now(), b.height)
		n.cfg.Logger.Warn("a quorum's contracts did something else in this block than this node's: one is not "+
			"deterministic, or this node has another program", "height", b.height)
		n.core.CannotRun()
		return false, nil
	}
	return true, nil
}

// supportFor adds to the validators' word what attestations and signatures show.
func (n *node) supportFor(ran *ranBlock, own decide.Result) decide.Support {
	b, told, marked := n.ballot, n.core.JudgeResult(own), n.disk.watermark.Mark()
	signed := marked.Height == uint64(b.height)
	// The run has shown the block's time, which need not be its stamp (R24).
	attested := b.seemsAttested(ran.content) || b.attested != nil && b.attested.TimeMs == ran.record.GetTimeUnixMs()
	if told == decide.Shared && !signed && !attested {
		return told
	}
	commitment := event.CommitmentOf(ran.record)
	switch alike, otherwise := n.heldSignatures(commitment); {
	case attested && b.attested.Commitment == commitment:
		return decide.Shared
	case attested || told == decide.Outvoted:
		return decide.Outvoted
	case signed && marked.Digest != commitment && ran.reruns < mostReruns:
		return decide.Outnumbered
	case alike:
		return decide.Shared
	case otherwise && told == decide.Unsettled:
		return decide.Outnumbered
	}
	return told
}

// runAgain has the driver take what has come meanwhile, and then judge the new result.
func (n *node) runAgain(ran *ranBlock) (err error) {
	b := n.ballot
	ran.draft.Abandon()
	if ran.executed, err = n.chain.executor.execute(n.disk.store.Begin(), b.last, ran.content); err != nil {
		b.ran = nil
		return err
	}
	ran.reruns++
	n.workers.Go(func() { n.post(n.ctx, func() error { return nil }) })
	return nil
}

// heldSignatures reports whether peers have sent signatures of the ballot's block with this commitment, and with
// another. They may have restarted since they knew a quorum's result.
func (n *node) heldSignatures(commitment route.Hash) (alike, otherwise bool) {
	for _, p := range n.peers {
		for _, m := range p.early {
			if m.kind != signatureMessage || m.height != n.ballot.height {
				continue
			}
			if _, header, _, err := readSignature(uint64(m.height), m.body); err == nil {
				same := header.Commitment == commitment
				alike, otherwise = alike || same, otherwise || !same
			}
		}
	}
	return alike, otherwise
}
