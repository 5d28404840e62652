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
	var failing failedProbes
	var proved time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-quiet.C:
		}
		height := g.feed.Height()
		probe, cancel := context.WithTimeout(ctx, probeWait)
		var err error
		if !failing.since.IsZero() || time.Since(proved) > proveEvery || !g.ledger.Reaches(probe, height) {
			proved, err = time.Now(), g.proveContact(probe, height)
		}
		cancel()
		if err == nil || g.feed.Height() > height {
			failing = failedProbes{}
			g.setContact(nil)
			// That is the last beat within the wait.
			quiet.Reset(time.Until(wake.BeatAfter(time.Now().Add(g.quietWait() - wake.Beat))))
			continue
		}
		if failing.add(time.Now()) && ctx.Err() == nil {
			g.setContact(err)
		}
		quiet.Reset(lastRetry)
	}
}

// failedProbes are those since the last that succeeded.
type failedProbes struct{ since time.Time }

// add reports whether they make an outage. The first may only mean that this process was paused. Others fail at once
// while one node starts beside another that lies, so they must last as long as a silent ledger is given.
func (f *failedProbes) add(now time.Time) bool {
	if f.since.IsZero() {
		f.since = now
	}
	return now.Sub(f.since) >= probeWait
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
