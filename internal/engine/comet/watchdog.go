package comet

import (
	"context"
	"runtime/debug"
	"sync/atomic"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

// stuckBeats is far past any turn of a driver that is only starved, and past the limit on a disk that hangs.
var stuckBeats = int(2 * time.Minute / wake.Beat)

// watchdog tells a driver that is stuck from one that waits for handlers. A stuck one would go on answering from its
// last block, and its peers would go on counting it as a signer.
type watchdog struct {
	// turned is set at each turn of the driver, which has one at each beat even while the ledger is idle.
	turned atomic.Bool
	// executing is set while the driver runs a block, and handlerStuck while a handler has stopped the node.
	executing, handlerStuck atomic.Bool
}

// awaitStuck returns true once the driver is stuck, or false when ctx ends. It counts its own waits and not the
// clock's time, so that a process that was paused is not taken for stuck.
func (w *watchdog) awaitStuck(ctx context.Context) bool {
	for still := 0; wake.Sleep(ctx, wake.NextBeat()); {
		if still++; w.turned.Swap(false) || w.executing.Load() || w.handlerStuck.Load() {
			still = 0
		}
		if still == stuckBeats {
			return true
		}
	}
	return false
}

// guard ends the process if the driver is stuck, since nothing else can end that goroutine. A crash loses no block.
func (n *node) guard() error {
	if n.watchdog.awaitStuck(n.ctx) {
		debug.SetTraceback("all")
		panic("comet: the engine's loop is stuck; start the node again, and report these stacks")
	}
	return nil
}
