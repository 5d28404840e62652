package host

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/skip"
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

// handlers times the runs of contracts' handlers. It limits slow services, whose queued work has a share of
// half of each interval, and names a run that does not return.
type handlers struct {
	share   time.Duration
	logger  *slog.Logger
	process Stuck
	orders  orders

	mu      sync.Mutex
	timings map[broker.Work]*timing
	// looks counts the looks that have found run running.
	run     broker.Run
	running bool
	watch   stopwatch
	looks   int
	// timed is the timing of the last work that was timed, which is usually that of the next.
	timed *timing
	// height is the latest block, and slowQueued and slowSends what slow services have taken of it.
	height                uint64
	slowQueued, slowSends time.Duration
	// overdrawn says that a Send has run in it after their share was spent.
	overdrawn bool
	turns     sendTurns

	// attempt is nil unless the block in hand is undecided.
	attempt *Attempt
	// fatal is the call that ended the last process, and parked says that the run in hand is that one.
	fatal  *skip.Call
	parked bool
	// noted says that a file names the run in hand, as it does every run until waryUntil.
	noted     bool
	waryUntil time.Duration

	watchdog    *time.Timer
	panicLogged time.Time
}

// watchHandlers takes up from where the last process left off, before any block is made.
func (h *Host) watchHandlers() error {
	config := &h.config
	if config.Stuck.Tell == nil {
		config.Stuck.Tell = func(string) {}
	}
	h.handlers = handlers{
		share: config.Interval / 2, logger: config.Logger, process: config.Stuck, timings: map[broker.Work]*timing{},
		watch: stopwatch{origin: time.Now()},
		orders: orders{
			path: filepath.Join(config.Stuck.Dir, ordersFile), target: h.limits.Target, chain: &h.chain,
			logger: config.Logger,
		},
	}
	h.queries = newQueries(h.config)
	config.Broker.Watch(&h.handlers)
	if config.Stuck.Dir == "" {
		return nil
	}
	h.handlers.recallCrash()
	return h.handlers.orders.load(config.Stuck.Signed)
}

// Started implements broker.Watcher.
func (h *handlers) Started(run broker.Run) {
	if parked := h.start(&run); parked {
		select {}
	}
}

func (h *handlers) start(run *broker.Run) (parked bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.parked = h.vet(run)
	h.run, h.running, h.looks = *run, true, 0
	h.watch.start()
	if h.parked {
		h.looks = stuckAfterLooks - 1
	}
	if h.watch.started < h.waryUntil {
		h.note()
	}
	if h.watchdog == nil {
		h.watchdog = time.AfterFunc(lookEvery, h.look)
	}
	return h.parked
}

// Panicked implements broker.Watcher.
func (h *handlers) Panicked(cause any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.panicLogged) >= logPanicsEvery {
		h.panicLogged = time.Now()
		h.logger.Warn("a handler panicked", "handler", h.run.String(), "cause", fmt.Sprintf("%.256v", cause),
			"stack", string(debug.Stack()))
	}
}

// Ended implements broker.Watcher.
func (h *handlers) Ended() {
	h.mu.Lock()
	defer h.mu.Unlock()
	lasted, computed, interrupted := h.watch.stop()
	if interrupted {
		h.timingOfRun().waits.interrupt()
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
	}
	took := h.timingOfRun().waits.own(min(lasted, h.share), min(computed, h.share))
	if h.seenLong() {
		took = max(took, h.seen())
	}
	h.charge(min(took, h.share))
	h.running, h.looks = false, 0
}

// seen is how long the watchdog has seen the run in hand compute or wait.
func (h *handlers) seen() time.Duration { return time.Duration(h.looks)*lookEvery - h.watch.kept }

// seenLong reports whether the run in hand has gone on while neither the process nor its thread was paused.
func (h *handlers) seenLong() bool { return h.seen() >= warnAfterLooks*lookEvery }

// look is the watchdog, which sleeps while no handler runs.
func (h *handlers) look() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.running {
		h.watchdog = nil
		return
	}
	h.looks++
	h.watch.look()
	switch h.looks {
	case warnAfterLooks:
		h.note()
		h.logger.Warn("a handler is taking long, and the ledger waits for it", "handler", h.run.String())
	case stuckAfterLooks:
		h.logger.Error("a handler has not returned, and this node makes no block until it does",
			"handler", h.run.String())
		h.process.Tell(h.run.String())
	}
	if h.looks >= stuckAfterLooks && h.process.Restart != nil && h.worthLeaving() {
		h.process.Restart(h.run.String())
		return
	}
	h.watchdog.Reset(lookEvery)
}

// stuck returns the run that has not returned, if there is one.
func (h *handlers) stuck() (broker.Run, bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.run, h.looks >= stuckAfterLooks
}
