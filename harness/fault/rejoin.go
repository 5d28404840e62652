package fault

import (
	"context"
	"maps"
	"time"

	"tidewater.example/ferry/harness/scenario"
	"tidewater.example/ferry/internal/network/netfile"
)

// awaitVotes records how long the nodes that an episode restarted take to vote again. A simulated
// ledger's one node votes as soon as it serves.
func (in *Injector) awaitVotes(ctx context.Context, e *episode) {
	if e.Kind != scenario.Restart {
		return
	}
	_ = in.each(e.a.members(), func(p netfile.Process) error {
		if p.Role == netfile.RoleLedger {
			in.rejoined(e, p.Name, in.untilVote(ctx, p, e.backAt))
		}
		return nil
	})
}

func (in *Injector) untilVote(ctx context.Context, node netfile.Process, since time.Time) time.Duration {
	for node.Ledger.Engine == netfile.Comet && !in.bed.HasVoted(ctx, node.Name) {
		if sleepUntil(ctx, time.Now().Add(retryAfter)) != nil {
			return scenario.Forever
		}
	}
	return time.Since(since)
}

func (in *Injector) rejoined(e *episode, node string, after time.Duration) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.events[e.number].AddRejoins(map[string]time.Duration{node: after})
}

// AddRejoins adds to Rejoins.
func (e *Event) AddRejoins(rejoins map[string]time.Duration) {
	if e.Rejoins == nil {
		e.Rejoins = map[string]time.Duration{}
	}
	maps.Copy(e.Rejoins, rejoins)
}
