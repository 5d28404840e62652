package webhook

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"tidewater.example/ferry/internal/connect"
	"tidewater.example/ferry/internal/transport/wake"
)

// A replay is what a start with --from-block delivers again. The HTTP service may have lost it, and would then promise
// stock that is spent. So it gets no offer until it has had all of that, whatever restarts come between.
type replay struct {
	// until is the ledger's last block at that start, or 0 if there has been none.
	until uint64
	// heard is a block before which all outcomes have come to the spool.
	heard atomic.Uint64
	watch sync.Once
	over  chan struct{}
}

// awaitReplay returns true once no replay is left, and false if ctx ends first. The caller has an offer, and a shared
// worker gets none before it has taken the verdicts from before its start.
func (k *connector) awaitReplay(ctx context.Context) bool {
	if k.replay.until == 0 {
		return true
	}
	k.replay.watch.Do(func() { k.tasks.Go(k.watchReplay) })
	select {
	case <-k.replay.over:
		return true
	case <-ctx.Done():
		return false
	}
}

func (k *connector) watchReplay() {
	s := &connect.Setback{Pair: k.Service, Kind: "voting", Last: fmt.Sprintf(
		"no call is offered until all up to block %d has been delivered again, as --from-block asked", k.replay.until)}
	k.troubles.note(s)
	defer k.troubles.clear(s)
	for ok := true; ok; ok = wake.Sleep(k.ctx, behindPause) {
		if k.replay.heard.Load() <= k.replay.until {
			continue
		}
		if owed, err := k.spool.owesUpTo(k.replay.until); err != nil {
			k.end(err)
		} else if !owed {
			close(k.replay.over)
			return
		}
	}
}
