package gateway

import (
	"context"
	"fmt"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
)

// watchContact tells a quiet ledger from one that this gateway cannot reach. Cut off, the gateway refuses
// new operations and ends the requests that wait for blocks, so that their apps turn to another.
// Operations that it has accepted stay open.
func (g *gateway) watchContact(ctx context.Context, quiet *time.Timer) {
	failures := 0
	for {
		select {
		case <-ctx.Done():
			return
		case <-quiet.C:
		}
		height := g.feed.height()
		probe, cancel := context.WithTimeout(ctx, probeWait)
		info, err := g.ledger.Info(probe, &ledgerv1.InfoRequest{})
		cancel()
		if err == nil && info.Height < height {
			err = fmt.Errorf("it is at block %d, though it has finalized block %d", info.Height, height)
		}
		if err == nil || g.feed.height() > height {
			failures = 0
			g.setContact(nil)
			quiet.Reset(g.quietWait())
			continue
		}
		// One failure may only mean that this process was paused.
		failures++
		if failures > 1 && ctx.Err() == nil {
			g.setContact(err)
		}
		quiet.Reset(lastRetry)
	}
}

// quietWait is how long the ledger may make no block before it is asked whether it is there.
func (g *gateway) quietWait() time.Duration { return outageGrace + g.limits.Interval }

// setContact records why the ledger cannot be reached, or nil if it can.
func (g *gateway) setContact(trouble error) {
	if !g.feed.setLost(trouble != nil) {
		return
	}
	g.ready(trouble == nil)
	if trouble == nil {
		g.submitter.SetOutage(nil)
		g.metrics.unreachable.Set(0)
		g.log.Info("reached the ledger again", "ledger", g.name)
		return
	}
	g.submitter.SetOutage(g.unreachable())
	g.metrics.unreachable.Set(1)
	g.log.Warn("cannot reach the ledger; refusing new calls", "ledger", g.name, "error", trouble)
}
