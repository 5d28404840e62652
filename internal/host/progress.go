package host

import (
	"context"
	"time"

	"tidewater.example/ferry/internal/transport/wake"
)

// usualIntervals is how long work may wait for a block on a sound ledger.
const usualIntervals = 4

// watchProgress finds out when the ledger has work and makes no block. It asks nothing of the engine, so it holds
// whatever the cause. It counts beats and not the clock's time, so a process that was paused accuses nobody.
func (h *Host) watchProgress(ctx context.Context) {
	var last uint64
	for beats := 0; wake.Sleep(ctx, wake.NextBeat()); {
		awaited, _ := h.awaitedHeight() // A state that cannot be read ends the node.
		if beats++; awaited == 0 || awaited != last {
			last, beats = awaited, 0
		}
		if awaited != 0 {
			wake.Raise(h.intake.arrived) // Nothing else tells the engine that a disk has room again.
		}
		late := max(0, time.Duration(beats)*wake.Beat-usualIntervals*h.interval())
		h.blockOverdue.Store(late > 0)
		if tell := h.config.Stuck.Overdue; tell != nil {
			tell(late)
		}
	}
}

// awaitedHeight is that of the next block if any work waits for it, and otherwise zero.
func (h *Host) awaitedHeight() (_ uint64, err error) {
	defer h.catchUnreadable(&err)
	latest := h.chain.retain()
	if latest == nil {
		return 0, nil
	}
	defer latest.Release()
	r, signed := h.reading(latest), h.config.Stuck.Signed
	if h.Backlogged() || signed != nil && signed() > r.height || r.Due() {
		return r.height + 1, nil
	}
	return 0, nil
}
