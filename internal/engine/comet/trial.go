package comet

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/engine/comet/bft"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/kv"
)

// judgeEvery is how often a trial that has lasted is looked at.
const judgeEvery = 20 * time.Millisecond

var errAbandoned = errors.New("another block took its place")

// trial is the run of a content ahead of any decision. A validator prevotes only for a block whose handlers it has run
// to their end, or that a quorum has backed. So the handlers of a decided block return, and one that hangs leaves its
// height open for a block with the admin's order to skip it (R23).
//
// A proposer cuts its block before anybody has run it, so only a trial shows that a quick service has turned slow. If
// the handlers overrun, the node prevotes for nothing. The next round's proposer has seen the same, and limits them.
type trial struct {
	host.Attempt
	// latest is the last content that it was given. While that is partial, the next may follow through more.
	latest atomic.Pointer[content]
	more   chan *content
	// began is set once the trial before has ended, since a node runs one block at a time.
	began atomic.Pointer[time.Time]
	// passed is set once no handler is left to run, and failed if the node must not vote for the block.
	passed, failed atomic.Bool
	// abandoned stops the run after the handler in hand, and quit ends its wait for another part.
	abandoned atomic.Bool
	quit      wake.Signal
	// block may be read once ended is closed. It is nil after an error, which comes again if the block is decided.
	block *executed
	ended chan struct{}
	// before is the trial that this one replaced, until that has ended.
	before atomic.Pointer[trial]
}

// doubt is the machine's question whether to prevote for a block.
type doubt struct {
	bft.Doubt
	since time.Time
}

func (t *trial) manifest() *manifest { return t.latest.Load().manifest }

func (t *trial) abandon() {
	t.abandoned.Store(true)
	wake.Raise(t.quit)
}

// try starts the height's first trial or goes on with it, until it has had a whole content. Any goroutine may call it.
func (n *node) try(b *ballot, c *content) {
	b.trying.Lock()
	defer b.trying.Unlock()
	switch t := b.trial.Load(); {
	case t != nil && c.extends(t.manifest()):
		t.latest.Store(c)
		t.more <- c
	case t == nil || t.manifest().partial && !c.partial:
		n.tryAfter(b, t, c)
	}
}

// tryAfter starts a trial in place of another, if that is still the ballot's.
func (n *node) tryAfter(b *ballot, before *trial, c *content) {
	t := &trial{
		Attempt: host.Attempt{Refusable: true}, more: make(chan *content, maxParts), quit: wake.NewSignal(),
		ended: make(chan struct{}),
	}
	t.latest.Store(c)
	t.before.Store(before)
	if b.unrunnable != nil || !b.trial.CompareAndSwap(before, t) {
		return
	}
	wakeDriver := func() { b.jobs.Go(func() { n.post(b.ctx, func() error { return nil }) }) }
	b.jobs.Go(func() {
		defer close(t.ended)
		if before != nil {
			before.abandon()
			<-before.ended
			t.before.Store(nil)
			if before.block != nil {
				before.block.draft.Abandon()
			}
			wakeDriver()
		}
		if t.abandoned.Load() {
			return
		}
		t.began.Store(new(time.Now()))
		n.host.Attempting(&t.Attempt)
		defer n.host.Attempting(nil)
		e := n.chain.executor
		e.afterRun = func(bool) {
			if t.abandoned.Load() {
				panic(kv.Failure{Err: errAbandoned})
			}
		}
		e.afterHandlers = sync.OnceFunc(func() {
			t.passed.Store(true)
			wakeDriver()
		})
		var err error
		t.block, err = t.run(b.ctx, &execution{executor: e, draft: n.disk.store.Begin(), last: b.last}, c)
		if errors.Is(err, host.ErrOrdered) || errors.Is(err, errAbandoned) {
			t.failed.Store(true)
		}
		e.afterHandlers()
	})
}

// run executes a content, and each that extends it, until one is whole.
func (t *trial) run(ctx context.Context, x *execution, c *content) (*executed, error) {
	for {
		if block, err := x.advance(c); err != nil || !c.partial {
			return block, err
		}
		select {
		case c = <-t.more:
			continue
		case <-t.quit:
		case <-ctx.Done():
		}
		// A ballot ends as soon as it is decided, which may be with its last content still waiting here.
		if c = t.latest.Load(); c.partial || t.abandoned.Load() {
			x.draft.Abandon()
			return nil, errAbandoned
		}
	}
}

// conclude tells a ballot's trials which manifest was decided, if any. A handler that is stuck in another costs the
// node its process.
func (t *trial) conclude(decided hash) {
	for ; t != nil; t = t.before.Load() {
		if t.manifest().id == decided {
			t.Needed.Store(true)
		} else {
			t.abandon()
			t.Dropped.Store(true)
		}
	}
}

// judgeTrial fails a trial whose slow handlers have taken so long, and may take much longer. After each validator has
// had a turn none fails, so that the height ends.
func (n *node) judgeTrial(tolerated time.Duration) {
	b := n.ballot
	t := b.trial.Load()
	if t == nil || t.failed.Load() || t.passed.Load() || int(n.round()) >= len(n.chain.epoch.Turns) {
		return
	}
	began := t.began.Load()
	if began == nil || !n.due(began.Add(tolerated)) {
		return
	}
	services := n.host.Overrun(uint64(b.height), t.manifest().limits, tolerated, time.Since(*began))
	if len(services) == 0 {
		n.due(time.Now().Add(judgeEvery))
		return
	}
	t.failed.Store(true)
	n.cfg.Logger.Warn("handlers have turned slow, so this block should be cut again with limits", "height", b.height,
		"services", services)
	b.skipped[n.chain.epoch.Proposer(b.height, n.round())] = true
}

// settleDoubt answers the machine, once it is known whether this node may prevote for the block.
func (n *node) settleDoubt() {
	b, d := n.ballot, n.doubt
	if d == nil || d.Height != b.height {
		return
	}
	accepted, known := n.verdict(d)
	if !known {
		return
	}
	held := time.Since(d.since)
	n.metrics.held.Observe(held.Seconds())
	b.longestHold, n.doubt = max(b.longestHold, held), nil
	n.machine.SetOutlook(n.outlook())
	n.machine.Answer(accepted)
}

func (n *node) verdict(d *doubt) (accepted, known bool) {
	b := n.ballot
	t := b.trial.Load()
	onTrial := t != nil && t.manifest().id == d.Manifest
	if b.votes.Backed(d.Block) {
		if onTrial {
			t.Needed.Store(true)
		}
		return true, true
	}
	if onTrial {
		passed := t.passed.Load() // read first, since a trial that is stopped fails and then passes
		failed := t.failed.Load()
		return passed && !failed, passed || failed
	}
	c := n.disk.recent.content(d.Height, d.Manifest)
	// A machine that is replaying its log may ask about the very block that the last process hung in, long ago.
	if c == nil || !b.joined && !n.pacer.timely(c.stamp, n.clock.now(), d.Round) {
		return false, true
	}
	n.tryAfter(b, t, c)
	n.due(time.Now().Add(judgeEvery))
	return false, false
}

// trialFailed reports whether the block on trial will get no vote.
func (b *ballot) trialFailed() bool {
	t := b.trial.Load()
	return t != nil && t.failed.Load()
}
