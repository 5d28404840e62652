package comet

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/comet/decide"
	"tidewater.example/ferry/internal/host"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/kv"
)

var errAbandoned = errors.New("another block took its place")

// trial is the run of a content ahead of any decision. decide.Trial says what rests on it.
type trial struct {
	host.Attempt
	// latest is the last content that it was given. While that is partial, the next may follow through more.
	latest atomic.Pointer[content]
	more   chan *content
	// began is set once the trial before has ended, since a node runs one block at a time.
	began atomic.Pointer[time.Time]
	// passed is set once no handler is left to run, and failed if the node must not vote for the block.
	passed, failed atomic.Bool
	// account and result may be read once it has passed. result is nil if it ran no contract, or not to its end.
	account broker.Account
	result  *decide.Result
	// wasted is the time.Duration that has gone on transactions which a sound proposer's mempool turns away.
	wasted atomic.Int64
	// abandoned stops the run after the handler in hand, and quit ends its wait for another part.
	abandoned atomic.Bool
	quit      wake.Signal
	// block may be read once ended is closed. It is nil after an error, which comes again if the block is decided.
	block *executed
	ended chan struct{}
	// before is the trial that this one replaced, until that has ended.
	before atomic.Pointer[trial]
}

func (t *trial) manifest() *manifest { return t.latest.Load().manifest }

func (t *trial) abandon() {
	t.abandoned.Store(true)
	wake.Raise(t.quit)
}

func (t *trial) stopIfAbandoned() {
	if t.abandoned.Load() {
		panic(kv.Failure{Err: errAbandoned})
	}
}

// try starts the height's first trial or goes on with it, until it has had a whole content. Any goroutine may call it.
func (b *ballot) try(c *content) {
	b.trying.Lock()
	defer b.trying.Unlock()
	switch t := b.trial.Load(); {
	case t != nil && c.extends(t.manifest()):
		t.latest.Store(c)
		t.more <- c
	case t == nil || t.manifest().partial && !c.partial:
		b.tryAfter(t, c)
	}
}

// tryAfter starts a trial in place of another, if that is still the ballot's.
func (b *ballot) tryAfter(before *trial, c *content) {
	t := &trial{
		Attempt: host.Attempt{Refusable: true}, more: make(chan *content, maxParts), quit: wake.NewSignal(),
		ended: make(chan struct{}),
	}
	t.latest.Store(c)
	t.before.Store(before)
	if b.unrunnable != nil || !b.trial.CompareAndSwap(before, t) {
		return
	}
	wakeDriver := func() { b.jobs.Go(func() { b.post(b.ctx, func() error { return nil }) }) }
	b.jobs.Go(func() {
		wake.Deepen()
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
		wakeDriver() // It must set its alarm for an overrun, and nothing else need come until the trial has ended.
		b.host.Attempting(&t.Attempt)
		defer b.host.Attempting(nil)
		e := b.chain.executor
		e.afterRun = func(bool) { t.stopIfAbandoned() }
		e.afterWaste = func(took time.Duration) {
			t.wasted.Add(int64(took))
			t.stopIfAbandoned()
		}
		e.afterHandlers = sync.OnceFunc(func() {
			t.result = resultOf(t.manifest().id, &t.account)
			t.passed.Store(true)
			wakeDriver()
			runtime.Gosched() // Even on one thread, the prevote travels while the block is sealed.
		})
		var err error
		t.account.Traced = b.traced.Load()
		x := &execution{executor: e, draft: b.disk.store.Begin(), last: b.last, account: &t.account}
		t.block, err = t.run(b.ctx, x, c)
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
		c = t.latest.Load()
		if c.partial || t.abandoned.Load() {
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

// watchTrial returns how the trial stands, and keeps that trial for the effects that follow.
func (b *ballot) watchTrial() (seen decide.Trial) {
	b.watched = b.trial.Load()
	if b.watched == nil {
		return seen
	}
	seen.Passed = b.watched.passed.Load() // read first, since a trial that is stopped fails and then passes
	seen.Failed, seen.Manifest = b.watched.failed.Load(), b.watched.manifest().id
	if seen.Passed {
		seen.Result = b.watched.result
	}
	if began := b.watched.began.Load(); began != nil {
		seen.Began = *began
	}
	return seen
}

func (b *ballot) judgeTrial(tolerated time.Duration) {
	t := b.watched
	if t.failed.Load() || t.passed.Load() {
		return
	}
	// Unlike an overrun, this is the proposer's fault, so the lost round counts against it.
	if wasted := time.Duration(t.wasted.Load()); wasted >= tolerated {
		t.failed.Store(true)
		t.abandon()
		b.cfg.Logger.Warn("not voting for a block that its proposer has filled with unsound transactions",
			"height", b.height, "wasted", wasted)
		return
	}
	limits := t.manifest().riders.decode(b.chain.services).limits
	services := b.host.Overrun(uint64(b.height), limits, tolerated, time.Since(*t.began.Load()))
	if len(services) > 0 {
		t.failed.Store(true)
		b.cfg.Logger.Warn("handlers have turned slow, so this block should be cut again with limits",
			"height", b.height, "services", services)
		b.core.Overran()
	}
}
