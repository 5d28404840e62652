package comet

import (
	"encoding/json"
	"fmt"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/host/keyring"
)

// perform does one of the core's effects.
func (n *node) perform(effect any) error {
	b := n.ballot
	switch e := effect.(type) {
	case decide.Search:
		n.search()
	case decide.StopSearch:
		n.stopSearch()
	case decide.Remember:
		return n.disk.hindsight.Keep(e.Source, e.Attestation)
	case decide.Admit:
		n.forwarder.setOpen(e.On)
	case decide.Serve:
		if e.On && b.unrunnable != nil {
			return b.unrunnable // The node is level, so the ledger still needs those versions.
		}
		n.serve(e)
		if e.On {
			return n.disk.watermark.BeginTrace()
		}
	case decide.Store:
		if b.beginsEpoch {
			return n.disk.flush()
		}
		n.disk.beginFlush()
	case decide.Copy:
		if err := n.disk.flush(); err != nil {
			return err
		}
		n.level()
	case decide.StopCopying:
		n.stopCopying()
	case decide.Leave:
		return fmt.Errorf("%s; the other nodes go on with an earlier release, so for a lift stop them all first",
			e.Unlifted)
	case decide.Reseat:
		n.seating.seat()
	case decide.Explain:
		n.explain(e)
	case decide.Ask:
		n.ask(e.Height)
	case decide.Proof:
		n.broadcast(attestationMessage, e.Height, e.Attestation)
	case decide.Report:
		e.Oldest, e.Proofs = n.disk.recent.oldest(e.Height), n.keys.prove(n.cfg.Key)
		e.Signed, e.ClockUs = n.disk.lastSigned.Number(), n.clock.own().UnixMicro()
		e.InDoubt, e.Lifted, e.Compares = n.disk.hindsight.IsInDoubt(), n.chain.lifted, true
		if e.Edition = n.offSite.edition; len(e.Unheard) > 0 {
			e.UnheardSinceMs = n.doubt.sinceMs
		}
		encoded, _ := json.Marshal(e) // every field has a type that marshals
		n.broadcast(reportMessage, e.Height, encoded)

	case *decide.Outlook:
		return n.runMachine(e)
	case decide.Halt:
		n.stopMachine()
	case decide.Repeat:
		n.repeatVotes()
	case decide.Pass:
		return n.disk.lastSigned.Pass(e.UpTo)
	case decide.GiveVotes:
		n.giveVotes(n.core.Votes().All()...)
	case decide.GiveProposal:
		n.machine.GiveProposal(b.proposals[e.Round].Block)
	case decide.Begin:
		n.machine.Begin(b.height)
	case decide.EndRound:
		n.machine.EndRound(b.height, e.Round)
	case decide.Propose:
		n.machine.Propose(e.Manifest)
	case decide.Verdict:
		n.metrics.held.Observe(e.Held.Seconds())
		n.machine.Answer(e.Accepted)

	case decide.CutPart:
		n.sendDraft(b.cutPart(e))
	case decide.Cut:
		whole := b.cut()
		n.sendDraft(whole)
		n.core.HasCut(whole.id)
	case decide.Gather:
		b.gather(b.proposals[e.Round].manifest, b.proposals[e.Round].source, nil)
	case decide.CheckKey:
		key, proposer := b.proposals[e.Round].choices.Key, n.chain.epoch.Proposer(b.height, e.Round)
		if n.host.BacksKey(keyring.Offer{Key: key, Proposer: string(proposer), Late: e.Late}) {
			n.core.KeyBacked(e.Round)
		}
	case decide.CheckUnheard:
		if !b.omitsUnheard(b.proposals[e.Round].manifest) {
			n.core.OmitsNone(e.Round)
		}
	case decide.Refuse:
		n.cfg.Logger.Error("not voting for a block", "height", b.height, "reason", e.Reason)
	case decide.Try:
		b.tryAfter(b.watched, n.disk.recent.content(b.height, e.Manifest))
	case decide.Judge:
		b.judgeTrial(e.Tolerated)
	case decide.Need:
		b.watched.Needed.Store(true)
	case decide.Result:
		n.tellResult(e)
	case decide.Trace:
		b.traced.Store(true)
	case decide.Blame:
		b.blameRuns(e.Runs)
	default:
		panic(fmt.Sprintf("comet: an effect of type %T", effect))
	}
	return nil
}

// sendDraft starts this node and its peers on what it has cut, unless that is nil.
func (n *node) sendDraft(c *content) {
	if c != nil {
		n.broadcast(draftMessage, c.height, c.encoded)
		n.ballot.gather(c.manifest, -1, c.bodies)
	}
}

func (s *shared) setServing(on bool) {
	s.host.SetServing(on)
	if s.cfg.Answering != nil {
		s.cfg.Answering(on)
	}
	if on {
		s.metrics.answering.Set(1)
	} else {
		s.metrics.answering.Set(0)
	}
}

func (s *shared) serve(e decide.Serve) {
	s.setServing(e.On)
	if e.On {
		s.cfg.Logger.Info("caught up, and answering", "height", s.chain.attested())
	} else {
		s.cfg.Logger.Warn("behind or cut off, and not answering", "height", s.chain.attested(),
			"validators_reached", e.Reached)
	}
}

func (s *shared) explain(e decide.Explain) {
	if e.Lasted {
		s.cfg.Logger.Warn("not answering", "reason", e.Reason)
		return
	}
	s.host.SetReason(e.Reason)
	if s.cfg.Waiting != nil {
		s.cfg.Waiting(e.Reason)
	}
}
