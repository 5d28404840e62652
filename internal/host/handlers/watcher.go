// Package handlers watches contracts' handlers as they run in blocks. It times them, limits the slow ones, rests the
// pair of one that hangs or ends the process, and keeps the admins' orders to skip such a call.
package handlers

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

const (
	// A run that lasts is looked at this often. Looks are counted, so a pause of the process is not a hang.
	lookEvery = 100 * time.Millisecond
	// warnAfterLooks is short enough to name a run before it has overflowed its stack.
	warnAfterLooks  = 2
	stuckAfterLooks = 30
	// logPanicsEvery keeps a handler that is retried in every block from filling the log.
	logPanicsEvery = 10 * time.Second
)

// Watcher times the runs of contracts' handlers. It limits slow services, whose queued work has a share of
// half of each interval, and names a run that does not return.
type Watcher struct {
	share   time.Duration
	logger  *slog.Logger
	process Stuck
	orders  orders
	latest  func() (*registry.Registry, uint64)

	mu      sync.Mutex
	timings map[broker.Work]*timing
	// looks counts the looks that have found run running.
	run     broker.Run
	running bool
	watch   stopwatch
	looks   int
	// warned says that the run has been logged as long.
	warned bool
	// timed is the timing of the last work that was timed, which is usually that of the next.
	timed *timing
	// height is the latest block, and slowQueued and slowSends what slow services have taken of it.
	height                uint64
	slowQueued, slowSends time.Duration
	// overdrawn says that a Send has run in it after their share was spent.
	overdrawn bool
	turns     sendTurns
	// sendsOverran is the last block that was cut again for a slow Send.
	sendsOverran uint64

	// attempt is nil unless the block in hand is undecided.
	attempt *Attempt
	// suspects have the heights at which they hung, and reprieved are those that this process's start released.
	suspects, reprieved []broker.Suspect
	// retried has the blamed suspects that undecided blocks have run since the last decided one.
	retried []retry
	// parked says that the run in hand is a suspect's, and was never begun.
	parked bool
	// noted says that a file names the run in hand, as it does every run until waryUntil.
	noted     bool
	waryUntil time.Duration

	// lastRun is the last block that the node has run or signed, or zero.
	lastRun atomic.Uint64

	// helping counts the goroutines that run Decode handlers ahead of their turn.
	helping atomic.Int32

	watchdog    *time.Timer
	panicLogged time.Time
}

// Config is what a Watcher needs of its node.
type Config struct {
	// Interval is the time between blocks, or zero if no service is to be limited.
	Interval time.Duration
	Process  Stuck
	Target   txn.Target
	// Latest returns the registry and height of the last published block, or nil before the first.
	Latest func() (*registry.Registry, uint64)
	Logger *slog.Logger
}

// New takes up from where the last process left off, before any block is made.
func New(config Config) (*Watcher, error) {
	if config.Process.Tell == nil {
		config.Process.Tell = func(string) {}
	}
	h := &Watcher{
		share: config.Interval / 2, logger: config.Logger, process: config.Process, latest: config.Latest,
		timings: map[broker.Work]*timing{}, watch: stopwatch{origin: time.Now(), isStarved: isStarved},
		orders: orders{
			path: filepath.Join(config.Process.Dir, ordersFile), target: config.Target, latest: config.Latest,
			logger: config.Logger,
		},
	}
	if config.Process.Dir == "" {
		return h, nil
	}
	if config.Process.Signed != nil {
		h.lastRun.Store(config.Process.Signed())
	}
	h.recallSuspects()
	return h, h.orders.load(config.Process.Signed)
}

// SetInterval fits the shares to another time between blocks.
func (h *Watcher) SetInterval(interval time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.share = interval / 2
}

// Started implements broker.Watcher.
func (h *Watcher) Started(run broker.Run) {
	if parked := h.start(&run); parked {
		select {}
	}
}

func (h *Watcher) start(run *broker.Run) (parked bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.parked = h.vet(run)
	h.run, h.running, h.looks, h.warned = *run, true, 0, false
	h.watch.start()
	if h.parked {
		h.looks = stuckAfterLooks - 1
	}
	if h.watch.started < h.waryUntil && !run.Metered {
		h.note()
	}
	if h.watchdog == nil {
		h.watchdog = time.AfterFunc(lookEvery, h.look)
	}
	return h.parked
}

// Panicked implements broker.Watcher.
func (h *Watcher) Panicked(cause any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.panicLogged) >= logPanicsEvery {
		h.panicLogged = time.Now()
		h.logger.Warn("a handler panicked", "handler", h.run.String(), "cause", fmt.Sprintf("%.256v", cause),
			"stack", string(debug.Stack()))
	}
}

// Reading implements broker.Watcher.
func (h *Watcher) Reading() { h.watch.reads.Add(1) }

// Ended implements broker.Watcher.
func (h *Watcher) Ended() {
	h.mu.Lock()
	defer h.mu.Unlock()
	lasted, computed, interrupted := h.watch.stop()
	if h.run.Metered {
		lasted = computed // It has nothing of its own to wait for.
	}
	t := h.timingOfRun()
	if interrupted {
		t.waits.interrupt()
	}
	if h.looks >= stuckAfterLooks {
		h.logger.Warn("the handler has returned", "handler", h.run.String(), "took", lasted)
		h.process.Tell("")
	}
	if h.noted {
		h.eraseNote()
	}
	if !h.optional() {
		h.orders.returned(&h.run)
		h.acquit(func(suspect broker.Suspect) bool { return suspect.Call == h.run.Call() })
	}
	took := t.waits.own(min(lasted, h.share), min(computed, h.share))
	if h.seenLong() {
		took = max(took, h.seen())
	}
	h.charge(min(took, h.share))
	h.running, h.looks = false, 0
}

// seen is how long the watchdog has seen the run in hand compute or wait.
func (h *Watcher) seen() time.Duration { return time.Duration(h.looks)*lookEvery - h.watch.kept }

// seenLong reports whether the run in hand has gone on while neither the process nor its thread was paused.
func (h *Watcher) seenLong() bool { return h.seen() >= warnAfterLooks*lookEvery }

// look is the watchdog, which sleeps while no handler runs.
func (h *Watcher) look() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.running {
		h.watchdog = nil
		return
	}
	// A disk that hangs is no reason to name a handler as stuck, or to leave it. Nor is anything that slows a module.
	if h.looks >= warnAfterLooks && h.watch.stalled() || h.run.Metered && !h.parked {
		h.watchdog.Reset(lookEvery)
		return
	}
	h.looks++
	h.watch.look()
	if h.seenLong() && !h.warned {
		h.warned = true
		h.logger.Warn("a handler is taking long, and the ledger waits for it", "handler", h.run.String())
	}
	switch h.looks {
	case warnAfterLooks:
		h.note()
	case stuckAfterLooks:
		h.logger.Error("a handler has not returned, and this node makes no block until it does",
			"handler", h.run.String())
		h.process.Tell(h.run.String())
	}
	if h.looks >= stuckAfterLooks && h.process.Restart != nil && h.worthLeaving() {
		if !h.parked && !h.seenLong() {
			h.eraseNote() // The machine has held it up, so it is no suspect.
		}
		h.process.Restart(h.run.String())
		return
	}
	h.watchdog.Reset(lookEvery)
}

// StuckRun returns the run that has not returned, if there is one.
func (h *Watcher) StuckRun() (broker.Run, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.run, h.looks >= stuckAfterLooks
}
