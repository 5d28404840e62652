package gateway

import (
	"context"
	"fmt"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/transport/wake"
)

// proveEvery is how often a quiet ledger's nodes must sign that they are in office. In between, their word will do.
const proveEvery = light.ReviewEvery / 2

// watchContact tells a quiet ledger from one that this gateway cannot reach. Cut off, the gateway refuses
// new operations and ends the requests that wait for blocks, so that their apps turn to another.
// Operations that it has accepted stay open.
func (g *gateway) watchContact(ctx context.Context, quiet *time.Timer) {
	failures, proved := 0, time.Time{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-quiet.C:
		}
		height := g.feed.Height()
		probe, cancel := context.WithTimeout(ctx, probeWait)
		var err error
		if failures > 0 || time.Since(proved) > proveEvery || !g.ledger.Reaches(probe, height) {
			proved, err = time.Now(), g.proveContact(probe, height)
		}
		cancel()
		if err == nil || g.feed.Height() > height {
			failures = 0
			g.setContact(nil)
			// That is the last beat within the wait.
			quiet.Reset(time.Until(wake.BeatAfter(time.Now().Add(g.quietWait() - wake.Beat))))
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

func (g *gateway) proveContact(ctx context.Context, height uint64) error {
	info, err := g.ledger.Info(ctx, &ledgerv1.InfoRequest{})
	if err == nil && info.Height < height {
		return fmt.Errorf("it is at block %d, though it has finalized block %d", info.Height, height)
	}
	return err
}

// quietWait is how long the ledger may make no block before it is asked whether it is there.
func (g *gateway) quietWait() time.Duration { return outageGrace + g.limits.Interval }

// setContact records why the ledger cannot be reached, or nil if it can.
func (g *gateway) setContact(trouble error) {
	if !g.feed.SetLost(trouble != nil) {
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
