package handlers

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/skip"
)

// A suspect is a call whose handler has hung in an undecided block, has ended the process or is blamed. Its pair rests:
// this node proposes no run there, and votes against a block that reaches the call. So the other pairs go on, and
// no verdict changes. No rest ends on a timer, which would bring the halt back. See journal/resting.md.

const (
	suspectsFile = "suspects"
	// restAfter is how long a run may hold up an undecided block.
	restAfter = 10 * time.Second
	// reprieve takes its place for a suspect that the operator's restart has released, which may be only slow.
	reprieve = 2 * time.Minute
)

// recallSuspects keeps them for as long as each process crashes or is killed, and adds the call in which the last one
// crashed. Another program, or the operator's orderly restart, releases them.
func (h *Watcher) recallSuspects() {
	read := func(name string) (suspects []broker.Suspect) {
		encoded, _ := os.ReadFile(filepath.Join(h.process.Dir, name)) // usually there is none
		// One that is forgotten hangs again, and is named again.
		_ = json.Unmarshal(encoded, &suspects)
		return suspects
	}
	h.suspects = read(suspectsFile)
	switch noted := read(longRunFile); {
	case h.process.Crash == "":
		h.reprieved = slices.Clone(h.suspects)
		h.acquit(func(broker.Suspect) bool { return true })
	case strings.Contains(h.process.Crash, helperFrame): // The run that was noted, if any, may be another call's.
		h.waryUntil = waryFor
	case !strings.Contains(h.process.Crash, BlockFrame):
	case len(noted) != 1:
		h.waryUntil = waryFor
	case !names(h.suspects, noted[0].Call):
		h.suspect(noted[0])
	}
	h.eraseNote()
	for _, suspect := range h.suspects {
		h.logQuarantine(suspect)
	}
}

func (h *Watcher) suspect(suspect broker.Suspect) {
	h.suspects = append(h.suspects[max(0, len(h.suspects)+1-limit.BlockOrders):], suspect)
	h.writeSuspects()
}

func (h *Watcher) logQuarantine(suspect broker.Suspect) {
	why := "a handler has hung or ended this node's process"
	if suspect.Differs {
		why = "a handler is not deterministic, or differs between the validators' programs"
	}
	h.logger.Error(why+", so the node quarantines its pair", "handler", suspect.String())
}

// Blame makes a suspect of a run that did something else on another validator. It does no harm to run it
// again, so the node still tries a block that reaches it.
func (h *Watcher) Blame(run broker.Suspect) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if run.Differs = true; !names(h.suspects, run.Call) {
		h.suspect(run)
		h.logQuarantine(run)
	}
}

type retry struct {
	attempt *Attempt
	call    skip.Call
}

// acquitRetried follows a decided block, and forgets the blamed suspects that it has run.
func (h *Watcher) acquitRetried() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, r := range h.retried {
		h.acquit(func(suspect broker.Suspect) bool { return suspect.Call == r.call && r.attempt.Needed.Load() })
	}
	h.retried = nil
}

// write need not sync, since suspects are to outlast only the process.
func (h *Watcher) write(name string, suspects ...broker.Suspect) error {
	encoded, err := json.Marshal(suspects)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(h.process.Dir, name), encoded, 0o600)
}

func (h *Watcher) writeSuspects() {
	if h.process.Dir == "" {
		return
	}
	if err := h.write(suspectsFile, h.suspects...); err != nil {
		h.logger.Warn("cannot record which pairs are quarantined", "error", err)
	}
}

func names(suspects []broker.Suspect, call skip.Call) bool {
	return slices.ContainsFunc(suspects, func(suspect broker.Suspect) bool { return suspect.Call == call })
}

// acquit needs the lock.
func (h *Watcher) acquit(harmless func(broker.Suspect) bool) {
	before := len(h.suspects)
	h.suspects = slices.DeleteFunc(h.suspects, func(suspect broker.Suspect) bool {
		if !harmless(suspect) {
			return false
		}
		h.logger.Info("the node no longer quarantines a pair on this call's account", "handler", suspect.String())
		return true
	})
	if len(h.suspects) < before {
		h.writeSuspects()
	}
}

// Acquit forgets the suspects that the ledger has got past. Each has the height of the block in which it hung.
func (h *Watcher) Acquit(past func(broker.Suspect) bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.acquit(past)
}

// acquitOrdered lets the block at a height reach the suspects that it will skip.
func (h *Watcher) acquitOrdered(height uint64) {
	h.Acquit(func(suspect broker.Suspect) bool { return h.orders.against(suspect.Call, height) })
}

// Released reports whether the next block would skip a call, and nothing here holds it up.
func (h *Watcher) Released(call skip.Call) bool {
	_, published := h.latest()
	h.acquitOrdered(published + 1)
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.orders.against(call, published+1) && h.looks < warnAfterLooks && !h.holdsUp(call)
}

// hasHung reports whether the run in hand should become a suspect. It needs the lock.
func (h *Watcher) hasHung() bool {
	patience := restAfter
	if names(h.reprieved, h.run.Call()) {
		patience = reprieve
	}
	return h.optional() && h.noted && !h.parked && h.seen() >= patience
}

// Suspect returns the oldest, if there is one, with the unsigned order that would end its rest.
func (h *Watcher) Suspect() (broker.Suspect, bool) {
	_, published := h.latest()
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.suspects) == 0 {
		return broker.Suspect{}, false
	}
	// An order reaches only so far. Its height follows the ledger's in long strides, so that the nodes name the same.
	const stride = skip.Reach / 4
	oldest := h.suspects[0]
	oldest.Height = max(oldest.Height, published-published%stride)
	return oldest, true
}
