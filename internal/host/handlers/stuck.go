package handlers

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/kv"
)

// Stuck is what a node's process offers against a handler that hangs or ends it. Each field may be left out.
type Stuck struct {
	// Tell gets the name of a run that has not returned, and "" if it does after all.
	Tell func(run string)
	// Overdue is told at each beat for how long a block has been overdue, whatever the cause, or zero.
	Overdue func(time.Duration)
	// Restart ends the process and starts it again, since nothing else stops a run. The next one gets
	// BlockFrame as its Crash.
	Restart func(run string)
	// Dir keeps the admin's orders, and the name of a long run. A node that has none takes no orders.
	Dir string
	// Crash is empty if the last process was asked to stop, or was another program. Otherwise it has the stack of the
	// goroutine that ended it, if one did.
	Crash string
	// Signed is the engine's to set, if it signs blocks before they are published. It gives the last one's height.
	Signed func() uint64
	// Volatile is the engine's to set, if a restart loses the blocks that it has yet to publish.
	Volatile bool
}

const (
	// longRunFile names a run from the watchdog's warning until it returns, so a quick one costs nothing.
	longRunFile = "long-run"
	// BlockFrame is on the stack of each handler that runs in a block.
	BlockFrame = "broker.(*handlerContext).watched"
	// waryFor is how long every run is named before it starts, after one that ended the process within the warning.
	waryFor = time.Minute
)

// ErrOrdered ends a refusable attempt which has reached a suspect, or a call that the admin has ordered skipped.
var ErrOrdered = errors.New("the block runs a call that it should skip or leave waiting")

// Attempt is the execution of a block that is not decided, so that a handler which hangs in it can be left behind.
type Attempt struct {
	// Refusable says that another node chose the block's orders, and may have left one out.
	Refusable bool
	// Needed is set once a quorum has backed the block, and Dropped once the node must get on without it.
	Needed, Dropped atomic.Bool
}

// Attempting says whose the runs to come are. They are a decided block's if attempt is nil.
func (h *Watcher) Attempting(attempt *Attempt) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.attempt = attempt
	// The watchdog would wake the process, only to find that nothing runs.
	if attempt == nil && !h.running && h.watchdog != nil && h.watchdog.Stop() {
		h.watchdog = nil
	}
}

// optional reports whether the block in hand may yet be replaced.
func (h *Watcher) optional() bool { return h.attempt != nil && !h.attempt.Needed.Load() }

// note names the run in hand in a file. That need not be synced, since it is to outlast only the process.
func (h *Watcher) note() {
	if h.noted || h.process.Dir == "" {
		return
	}
	err := h.write(longRunFile, h.run.Suspect())
	if h.noted = err == nil; !h.noted {
		h.logger.Warn("cannot record which handler is running", "error", err)
	}
}

func (h *Watcher) eraseNote() {
	h.noted = false
	_ = os.Remove(filepath.Join(h.process.Dir, longRunFile)) // the next note replaces one that stays
}

// vet stops a run that must not begin. It reports whether the run is a suspect's in a block that cannot be refused.
// That one is to hang in place of ending the process again, so the node stays up to name it and to take the order.
func (h *Watcher) vet(run *broker.Run) (park bool) {
	if !h.optional() {
		return false
	}
	at := slices.IndexFunc(h.suspects, func(suspect broker.Suspect) bool { return suspect.Call == run.Call() })
	suspected := at >= 0 && !h.suspects[at].Differs
	if at >= 0 && !suspected {
		h.retried = append(h.retried, retry{h.attempt, run.Call()})
	}
	if h.attempt.Refusable && (suspected || h.orders.against(run.Call(), run.Height)) {
		panic(kv.Failure{Err: ErrOrdered})
	}
	return suspected
}

// worthLeaving reports whether the node gains by ending its process, to be rid of the run that is stuck.
func (h *Watcher) worthLeaving() bool {
	// Those blocks may have given the call its name, and their finality does not wait for the run.
	if h.process.Volatile {
		if _, published := h.latest(); published+1 < h.run.Height {
			return false
		}
	}
	// The node cannot run the decided block before this one has ended.
	dropped := h.attempt != nil && h.attempt.Dropped.Load()
	ordered := h.optional() && h.orders.against(h.run.Call(), h.run.Height)
	return dropped || ordered || h.hasHung()
}
