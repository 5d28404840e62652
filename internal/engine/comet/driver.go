package comet

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/kv"
)

// drive is the node's one loop. After each event it does whatever has become due.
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
		n.watchdog.turned.Store(true)
		if err := n.advance(); err != nil {
			return err
		}
		timer.Reset(min(time.Until(n.courier.Sooner(n.core.Deadline())), wake.NextBeat()))

		var outputs <-chan any
		if n.machine != nil {
			outputs = n.machine.Outputs
		}
		var arrived <-chan struct{}
		if n.awaitsWork() {
			arrived = n.host.Arrived()
		}
		select {
		case event := <-n.events:
			err = event()
		case output := <-outputs:
			err = n.hearMachine(output)
		case <-arrived:
		case <-n.signerChanged:
		case <-timer.C:
		case <-n.disk.store.Failed():
			return n.disk.store.Err()
		case <-n.ctx.Done():
			return n.disk.flush()
		}
		if err == nil {
			err = n.takeWaiting(outputs)
		}
	}
	return err
}

// awaitsWork reports whether a transaction would change anything. None does until the last block is attested.
func (n *node) awaitsWork() bool { return n.core.Idle() && n.ballot != nil && n.ballot.opened }

// takeWaiting takes what else has come by now, so that one turn serves it all.
func (n *node) takeWaiting(outputs <-chan any) (err error) {
	for waiting := len(outputs); waiting > 0 && err == nil; waiting-- {
		err = n.hearMachine(<-outputs)
	}
	for waiting := len(n.events); waiting > 0 && err == nil; waiting-- {
		err = (<-n.events)()
	}
	return err
}

// post has the driver run a function, unless the context ends first.
func (s *shared) post(ctx context.Context, event func() error) {
	unlessEnded := func() error {
		select {
		case <-ctx.Done():
			return nil
		default:
			return event()
		}
	}
	select {
	case s.events <- unlessEnded:
	case <-ctx.Done():
	}
}

// advance takes the chain as far as it can go, and then does what the core decides.
func (n *node) advance() error {
	for moved := n.ballot != nil; moved; {
		err := n.lift()
		if err == nil {
			err = n.takeEarly()
		}
		if err == nil {
			err = n.regainAttestations()
		}
		if err == nil {
			err = n.passParcels()
		}
		if err == nil {
			err = n.chain.publish()
			n.lateness.reach(n.chain.attested())
		}
		if err == nil && len(n.chain.unattested) == 0 && !n.ballot.opened {
			err = n.open()
		}
		if err == nil {
			moved, err = n.commit()
		}
		if err != nil {
			return err
		}
	}
	if err := n.heedStrangers(); err != nil {
		return err
	}
	n.endRefill()
	n.noteSilent()
	n.noteStart()
	effects := n.core.Next(n.facts())
	if err := n.followStart(); err != nil {
		return err
	}
	if err := n.followDoubt(); err != nil {
		return err
	}
	n.plan.show(n.chain.pacer, n.core.Plan(), n.core.PacedUntil())
	n.host.SetBehind(n.core.IsBehind())
	n.host.SetStarting(!n.hasBegun && !n.core.Answering())
	for _, effect := range effects {
		if err := n.perform(effect); err != nil {
			return err
		}
	}
	n.awaitProposers()
	n.seating.show()
	n.showSeats()
	return nil
}

func (n *node) facts() decide.Facts {
	facts := decide.Facts{
		Now: time.Now(), Height: n.chain.height(), Attested: n.chain.attested(), Unstored: n.disk.store.owedSince,
		Loaded: n.chain.started, Whole: n.whole, TimeMs: attestedTime(n.chain.last),
		LiftsTo: n.liftsTo(), Unlifted: n.unlifted(), ClockSteady: n.clock.isSteady(), Mute: n.isMute(),
		Late: n.lateness.isLate(),
	}
	facts.Unheard, facts.HasAsked = n.toldDoubt()
	facts.Base, facts.Held = int64(n.cfg.generation.Height), cmp.Or(n.greetings.held, n.offSite.stopped, n.unguarded())
	if len(n.chain.unattested) > 0 {
		facts.Unattested, facts.Disputed = n.chain.unattested[0].since, n.dispute()
		facts.Uncopied = n.offSite.holdsUp(n.chain.unattested[0])
	}
	if b := n.ballot; b != nil {
		facts.Decided, facts.LacksParent, facts.Trial = b.decision != nil, b.lacksParent(), b.watchTrial()
		facts.Asking = b.polling || b.ran != nil
		if n.core.Idle() {
			facts.Work = n.awaitsWork() && (n.cfg.EmptyBlocks || n.host.Backlogged())
			n.noteWanted()
		}
		facts.Chore, facts.Wanted = n.chain.chore, max(n.wanted, n.offSite.wanted)
	}
	return facts
}

// open lets the ballot go ahead, now that the last block is attested.
func (n *node) open() error {
	n.ballot.opened = true
	n.followPace()
	n.metrics.gap.Set(n.core.Plan().Gap.Seconds())
	n.metrics.height.Set(float64(n.chain.height()))
	if n.chain.last != nil && !n.chain.firstFormat() && !n.tidied {
		n.tidied = true
		n.workers.Go(func() {
			if err := removeFirstFormat(n.cfg); err != nil {
				n.cfg.Logger.Warn("cannot delete the files that are no longer used", "error", err)
			}
		})
	}
	n.seating.seat()
	if err := n.fatal(); err != nil {
		return err
	}
	n.followFence()
	return n.bind()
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
	var stamp time.Time
	if height > 0 {
		stamp = time.UnixMilli(n.chain.last.GetTimeUnixMs())
	}
	n.newBallot(stamp)
	if len(n.peers) == 0 && n.ballot.lacksParent() {
		return fmt.Errorf("%w: %s lacks the votes for block %d, and there is no other node to get them from", ErrBehind,
			n.cfg.DataDir, height)
	}
	if err := n.recallProof(); err != nil {
		return err
	}
	n.forwarder.advance(height, nil, n.core.Seats())
	for _, waiting := range n.chain.unattested {
		if err := n.chain.mark(waiting); err != nil {
			return err
		}
		n.sign(waiting)
	}
	if err := n.keepResumed(); err != nil {
		return err
	}
	n.seating.seat()
	err := n.recallVotes()
	n.backfill()
	return err
}
