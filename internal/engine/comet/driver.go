package comet

import (
	"context"
	"fmt"
	"time"

	"tidewater.example/ferry/internal/wire/kv"
)

// drive is the node's one loop. After each event it does whatever has become due, judging from the node's
// state alone. So events may come in any order, and no step depends on having seen an earlier one.
func (n *node) drive() (err error) {
	defer kv.Catch(&err)
	defer func() {
		if n.ballot != nil {
			n.stopMachine()
			n.ballot.close(hash{})
		}
	}()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for err == nil {
		n.wakeAt = time.Now().Add(reportEvery)
		if err := n.advance(); err != nil {
			return err
		}
		timer.Reset(time.Until(n.wakeAt))

		var outputs <-chan any
		if n.machine != nil {
			outputs = n.machine.Outputs
		}
		var arrived <-chan struct{}
		if n.ballot != nil && n.ballot.busy.IsZero() {
			arrived = n.host.Arrived()
		}
		select {
		case event := <-n.events:
			err = event()
		case output := <-outputs:
			err = n.hearMachine(output)
		case <-arrived:
		case <-timer.C:
		case <-n.disk.store.Failed():
			return n.disk.store.Err()
		case <-n.ctx.Done():
			return n.disk.flush()
		}
	}
	return err
}

// post has the driver run a function, unless the context ends first.
func (n *node) post(ctx context.Context, event func() error) {
	unlessEnded := func() error {
		select {
		case <-ctx.Done():
			return nil
		default:
			return event()
		}
	}
	select {
	case n.events <- unlessEnded:
	case <-ctx.Done():
	}
}

// due reports whether a moment has come. If it has not, the driver wakes then.
func (n *node) due(at time.Time) bool {
	if !time.Now().Before(at) {
		return true
	}
	if at.Before(n.wakeAt) {
		n.wakeAt = at
	}
	return false
}

func (n *node) advance() error {
	defer n.report()
	defer n.explain()
	if n.ballot == nil {
		if n.standing.canFollow() {
			n.stopCopying()
		}
		return nil
	}
	for moved := true; moved; {
		if n.earlyIsDue {
			if err := n.takeEarly(); err != nil {
				return err
			}
		}
		err := n.chain.publish()
		if err == nil && len(n.chain.unattested) == 0 && n.ballot.opened.IsZero() {
			err = n.open()
		}
		if err == nil {
			moved, err = n.commit()
		}
		if err != nil {
			return err
		}
	}
	n.setAnswering()
	if err := n.storeIfDue(); err != nil {
		return err
	}
	if n.standing.tooFarBehind() {
		n.level()
		return nil
	}
	if b := n.ballot; !b.opened.IsZero() && b.decision == nil {
		if err := n.steer(); err != nil {
			return err
		}
	}
	n.repair()
	return nil
}

// storeIfDue writes the last block once it has had its moment to be published. It does not wait if the store is
// about to be copied over, or must name new validators.
func (n *node) storeIfDue() error {
	store := n.disk.store
	if store.owed == nil {
		return nil
	}
	urgent := n.standing.tooFarBehind() || n.chain.beginsEpoch()
	if !urgent && !n.due(store.owedSince.Add(min(storeAfter, n.cfg.Interval/4))) {
		return nil
	}
	return n.disk.flush()
}

// open lets the ballot go ahead, now that the last block is attested.
func (n *node) open() error {
	n.ballot.opened = time.Now()
	n.metrics.height.Set(float64(n.chain.height()))
	if n.chain.firstFormat() {
		n.standing.awaited = len(n.peers)
	} else if n.standing.awaited = 0; n.chain.last != nil && !n.tidied {
		n.tidied = true
		n.workers.Go(func() {
			if err := removeFirstFormat(n.cfg); err != nil {
				n.cfg.Logger.Warn("cannot delete the files that are no longer used", "error", err)
			}
		})
	}
	n.seat()
	return n.ballot.unrunnable
}

// resume goes on from whatever the store holds: at the start, and after copying from peers.
func (n *node) resume() error {
	if err := n.chain.load(); err != nil {
		return err
	}
	height := n.chain.height()
	if d := n.disk.recent.decision(height); d != nil && !n.chain.beginsEpoch() &&
		n.chain.epoch.CheckDecision(d.Block) != nil {
		return fmt.Errorf("%s holds another ledger, or this one with other first validators, "+
			"block_ms, block_steps or block_mib: restore those in the network file", n.cfg.DataDir)
	}
	if len(n.peers) == 0 && n.lacksParent() {
		return fmt.Errorf("%w: %s lacks the votes for block %d, and there is no other node to get them from", ErrBehind,
			n.cfg.DataDir, height)
	}
	if n.chain.firstFormat() {
		n.standing.awaited = len(n.peers)
	}
	if n.pacer.next = (time.Time{}); height > 0 {
		n.pacer.decided(time.UnixMilli(n.chain.last.GetTimeUnixMs()), n.clock.now())
	}
	n.forwarder.bodies.advance(height, nil)
	for _, waiting := range n.chain.unattested {
		if err := n.chain.mark(waiting); err != nil {
			return err
		}
		waiting.sign(n.keys)
	}
	n.newBallot()
	n.seat()
	votes, err := n.disk.log.Votes(height + 1)
	for _, vote := range votes {
		n.takeVote(vote)
	}
	n.backfill()
	return err
}

// setAnswering opens or closes the ledger interface, as the node's standing allows.
func (n *node) setAnswering() {
	n.reviewProof()
	level := n.chain.started && n.standing.mayAnswer() && !n.isOvertaken()
	n.forwarder.setOpen(level)
	n.showValidators()
	if n.answering == (level && n.whole) {
		return
	}
	n.answering = !n.answering
	n.host.SetServing(n.answering)
	if n.cfg.Answering != nil {
		n.cfg.Answering(n.answering)
	}
	if n.answering {
		n.metrics.answering.Set(1)
		n.cfg.Logger.Info("caught up, and answering", "height", n.chain.attested())
	} else {
		n.metrics.answering.Set(0)
		n.cfg.Logger.Warn("behind or cut off, and not answering", "height", n.chain.attested(),
			"validators_reached", n.standing.reached)
	}
}
