package comet

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/wire/kv"
)

// judgeEvery is how often a trial that has lasted is looked at.
const judgeEvery = 20 * time.Millisecond

var errAbandoned = errors.New("another block was decided")

// trial is the run of a height's first content, ahead of any decision. A proposer cuts its block before anybody
// has run it, so only this shows that a quick service has turned slow. The node holds its prevote until the handlers
// have run. If they overrun it casts none, and the next round's proposer, who has seen the same, limits them.
//
// A height has one trial, and the hold has a bound, so a trial never costs more than one round.
type trial struct {
	manifest *manifest
	began    time.Time
	// passed is set once no handler is left to run.
	passed atomic.Bool
	// block may be read once the ballot's jobs have ended. It is nil after an error, which comes again if the block is
	// decided.
	block *executed
	// abandoned stops the run after the handler in hand.
	abandoned atomic.Bool

	// These belong to the driver. heldSince is when the prevote was otherwise ready.
	failed    bool
	heldSince time.Time
}

// try starts the height's trial, unless it has had one. Any goroutine may call it.
func (n *node) try(b *ballot, c *content) {
	t := &trial{manifest: c.manifest, began: time.Now()}
	if b.unrunnable != nil || !b.trial.CompareAndSwap(nil, t) {
		return
	}
	b.jobs.Go(func() {
		e := n.chain.executor
		e.afterRun = func(bool) {
			if t.abandoned.Load() {
				panic(kv.Failure{Err: errAbandoned})
			}
		}
		e.afterHandlers = sync.OnceFunc(func() {
			t.passed.Store(true)
			b.jobs.Go(func() { n.post(b.ctx, func() error { return nil }) })
		})
		t.block, _ = e.execute(n.disk.store.Begin(), b.last, c)
		e.afterHandlers()
	})
}

// judgeTrial fails a trial whose slow handlers have taken so long, and may take much longer.
func (n *node) judgeTrial(tolerated time.Duration) {
	b := n.ballot
	t := b.trial.Load()
	if t == nil || t.failed || t.passed.Load() || !n.due(t.began.Add(tolerated)) {
		return
	}
	services := n.host.Overrun(uint64(b.height), t.manifest.limits, tolerated)
	if t.failed = len(services) > 0; !t.failed {
		n.due(time.Now().Add(judgeEvery))
		return
	}
	n.cfg.Logger.Warn("handlers have turned slow, so this block should be cut again with limits", "height", b.height,
		"services", services)
	b.skipped[n.chain.epoch.proposer(b.height, n.round())] = true
}

// withholds reports whether the trial keeps this node from voting for a proposal, for now or for good.
func (n *node) withholds(p *offer) bool {
	b := n.ballot
	t := b.trial.Load()
	if t == nil || t.manifest.id != p.id {
		return false
	}
	if t.heldSince.IsZero() {
		t.heldSince = time.Now()
	}
	if !b.votes.backed(p.blockID) && (t.failed || !t.passed.Load() && !n.due(t.began.Add(n.pacer.patience()*5/4))) {
		return true
	}
	n.metrics.held.Observe(time.Since(t.heldSince).Seconds())
	return false
}

func (b *ballot) trialFailed() bool {
	t := b.trial.Load()
	return t != nil && t.failed
}
