package host

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"time"

	"tidewater.example/ferry/internal/broker"
	"tidewater.example/ferry/internal/registry"
)

const (
	// A service is slow if its runs take slowRun on average. Quicker work is the budget's business.
	slowRun = 50 * time.Microsecond
	// rememberedRuns is the weight that earlier blocks have in that average.
	rememberedRuns = 64
	// trialRuns is the limit of a service that this node has never timed.
	trialRuns = 64

	// A run that lasts is looked at this often. Looks are counted, so a pause of the process is not a hang.
	lookEvery = 100 * time.Millisecond
	// warnAfterLooks is short enough to name a run before it has overflowed its stack.
	warnAfterLooks  = 2
	stuckAfterLooks = 30
	// logPanicsEvery keeps a handler that is retried in every block from filling the log.
	logPanicsEvery = 10 * time.Second
)

// handlers times the runs of contracts' handlers. It limits slow services to half of each interval between
// them, and names a run that does not return.
type handlers struct {
	share  time.Duration
	logger *slog.Logger
	tell   func(stuck string)

	mu       sync.Mutex
	services map[string]*timing
	// run began at started, and is going on unless that is zero. looks counts the looks that have found it.
	run     broker.Run
	started time.Time
	looks   int
	// height is the latest block, and slowTime what slow services have taken of it.
	height   uint64
	slowTime time.Duration

	watchdog    *time.Timer
	panicLogged time.Time
}

// timing is a service's recent queued work, up to the block at height.
type timing struct {
	height, runs uint64
	took         time.Duration
}

func (t *timing) slow() bool { return t.took >= slowRun*time.Duration(t.runs) }

// Started implements broker.Watcher.
func (h *handlers) Started(run broker.Run) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.run, h.started, h.looks = run, time.Now(), 0
	if h.watchdog == nil {
		h.watchdog = time.AfterFunc(lookEvery, h.look)
	}
}

// Panicked implements broker.Watcher.
func (h *handlers) Panicked(cause any) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.panicLogged) >= logPanicsEvery {
		h.panicLogged = time.Now()
		h.logger.Warn("a handler panicked", "handler", h.run.String(), "cause", fmt.Sprintf("%.256v", cause), "stack", string(debug.Stack()))
	}
}

// Ended implements broker.Watcher.
func (h *handlers) Ended() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.looks >= stuckAfterLooks {
		h.logger.Warn("the handler has returned", "handler", h.run.String(), "took", time.Since(h.started))
		h.tell("")
	}
	if h.run.Queued() && !h.started.IsZero() {
		// One long run may have been a pause of the whole process.
		h.charge(min(time.Since(h.started), h.share))
	}
	h.started, h.looks = time.Time{}, 0
}

func (h *handlers) charge(took time.Duration) {
	t := h.services[h.run.Service]
	if t == nil {
		t = new(timing)
		h.services[h.run.Service] = t
	}
	if t.height != h.run.Height && t.runs > rememberedRuns {
		t.took, t.runs = t.took*rememberedRuns/time.Duration(t.runs), rememberedRuns
	}
	t.height, t.runs, t.took = h.run.Height, t.runs+1, t.took+took
	if h.height != h.run.Height {
		h.height, h.slowTime = h.run.Height, 0
	}
	if t.slow() {
		h.slowTime += took
	}
}

// look is the watchdog, which sleeps while no handler runs.
func (h *handlers) look() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.started.IsZero() {
		h.watchdog = nil
		return
	}
	switch h.looks++; h.looks {
	case warnAfterLooks:
		h.logger.Warn("a handler is taking long, and the ledger waits for it", "handler", h.run.String())
	case stuckAfterLooks:
		h.logger.Error("a handler has not returned, and this node makes no block until it does", "handler", h.run.String())
		h.tell(h.run.String())
	}
	h.watchdog.Reset(lookEvery)
}

// stuck names the run that has not returned, if there is one.
func (h *handlers) stuck() string {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.looks < stuckAfterLooks {
		return ""
	}
	return h.run.String()
}

// Allow gives the Env.Allow of the block at this height, for an engine whose one node makes each block once.
func (h *Host) Allow(height uint64) func(service string) broker.Allowance {
	return func(service string) broker.Allowance { return h.handlers.allow(height, service) }
}

func (h *handlers) allow(height uint64, service string) broker.Allowance {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch t := h.services[service]; {
	case t == nil || !t.slow() || h.share == 0:
		return broker.Unlimited
	case h.height == height && h.slowTime >= h.share:
		return broker.Spent
	}
	return broker.Limited
}

// Limits gives the Env.Limits for a proposer to write into the next block, from the blocks that this node has run.
func (h *Host) Limits() []byte {
	latest := h.chain.latest.Load()
	if latest == nil {
		return nil
	}
	return h.handlers.limits(latest.roles.registry.Services, latest.block.GetHeight())
}

func (h *handlers) limits(services []registry.Service, height uint64) []byte {
	h.mu.Lock()
	defer h.mu.Unlock()
	busy := 0
	for _, t := range h.services {
		if t.slow() && t.height+1 >= height {
			busy++
		}
	}
	runs := make([]uint64, len(services))
	for i, service := range services {
		switch t := h.services[service.Name]; {
		case service.Contract == registry.Echo || service.Contract == registry.Worker || h.share == 0:
		case t == nil:
			runs[i] = trialRuns
		case t.slow():
			runs[i] = max(1, t.runs*uint64(h.share)/uint64(t.took)/uint64(max(1, busy)))
		}
	}
	return broker.EncodeLimits(runs)
}
