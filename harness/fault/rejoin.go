package fault

import (
	"context"
	"time"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/netfile"
)

// awaitVotes records how long the nodes that an episode restarted take to vote again. A simulated
// ledger's one node votes as soon as it serves.
func (in *Injector) awaitVotes(ctx context.Context, e *episode) {
	if e.Kind != scenario.Restart {
		return
	}
	_ = in.each(e.a.members(), func(p netfile.Process) error {
		if p.Role != netfile.RoleLedger {
			return nil
		}
		for p.Ledger.Engine == netfile.Comet && !in.bed.HasVoted(ctx, p.Name) {
			if sleepUntil(ctx, time.Now().Add(retryAfter)) != nil {
				in.rejoined(e, scenario.Forever)
				return nil
			}
		}
		in.rejoined(e, time.Since(e.backAt))
		return nil
	})
}

func (in *Injector) rejoined(e *episode, after time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.events[e.number].Rejoin = max(in.events[e.number].Rejoin, after)
}
