package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/network/light"
	"tidewater.example/ferry/internal/transport/wake"
)

// proveEvery is how often a quiet ledger's nodes must sign that they are in office. In between, their word will do.
const proveEvery = light.ReviewEvery / 2

// watchContact tells a quiet ledger from one that this gateway cannot reach or follow. The gateway then refuses
// new operations and ends the requests that wait for blocks, so that their apps turn to another.
// Operations that it has accepted stay open.
func (g *gateway) watchContact(ctx context.Context, quiet *time.Timer) {
	var failing failedProbes
	var proved time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.lagging:
			g.standAside(ctx)
			continue
		case <-quiet.C:
		}
		height := g.feed.Height()
		if height != failing.height {
			failing = failedProbes{height: height}
		}
		err := g.unlessStuck(func() error {
			probe, cancel := context.WithTimeout(ctx, probeWait)
			defer cancel()
			if failing.isEmpty() && time.Since(proved) <= proveEvery && g.restsAt(probe, height) {
				return nil
			}
			proved = time.Now()
			return g.proveContact(probe, height)
		})
		if err == nil || g.feed.Height() > height {
			failing = failedProbes{}
			g.setContact(nil)
			// That is the last beat within the wait.
			quiet.Reset(time.Until(wake.BeatAfter(time.Now().Add(g.quietWait() - wake.Beat))))
			continue
		}
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, errBehind):
			if g.outage.Load() != nil && g.keepsUp(ctx) {
				g.setContact(nil) // Every probe of a busy ledger may find a block on its way.
			} else if failing.addBehind(time.Now()) {
				g.standAside(ctx)
			}
		case failing.add(time.Now()):
			g.setContact(err)
		}
		quiet.Reset(lastRetry)
	}
}

// failedProbes are those since the last that succeeded, or the last block.
type failedProbes struct {
	height uint64
	// since is when the ledger ceased to answer them, and behind when one first found it past that height.
	since, behind time.Time
}

func (f *failedProbes) isEmpty() bool { return f.since.IsZero() && f.behind.IsZero() }

// addBehind reports whether the next block has had its time.
func (f *failedProbes) addBehind(now time.Time) bool {
	if f.since = (time.Time{}); f.behind.IsZero() {
		f.behind = now
	}
	return now.Sub(f.behind) >= behindWait
}

// add reports whether they make an outage. The first may only mean that this process was paused. Others fail at once
// while one node starts beside another that lies, so they must last as long as a silent ledger is given.
func (f *failedProbes) add(now time.Time) bool {
	if f.since.IsZero() {
		f.since = now
	}
	return now.Sub(f.since) >= probeWait
}

// restsAt reports whether the nodes say that a block is their last.
func (g *gateway) restsAt(ctx context.Context, height uint64) bool {
	return !g.ledger.Reaches(ctx, height+1) && g.ledger.Reaches(ctx, height)
}

func (g *gateway) proveContact(ctx context.Context, height uint64) error {
	info, err := g.ledger.Info(ctx, &ledgerv1.InfoRequest{})
	if err == nil && info.Height < height {
		return fmt.Errorf("it is at block %d, though it has finalized block %d", info.Height, height)
	} else if err == nil && info.Height > height {
		return errBehind
	}
	return err
}

// quietWait is how long the ledger may make no block before it is asked whether it is there.
func (g *gateway) quietWait() time.Duration { return outageGrace + g.limits.Interval }

// setContact records why the ledger cannot be reached, or nil if it can.
func (g *gateway) setContact(trouble error) {
	if trouble != nil {
		g.turnAway(g.cannotReach(), "error", trouble)
		return
	}
	if g.outage.Swap(nil) == nil {
		return
	}
	g.feed.SetLost(false)
	g.submitter.SetOutage(nil)
	g.metrics.unreachable.Set(0)
	g.ready(true)
	g.explain("")
	g.log.Info("reached the ledger again", "ledger", g.name)
}

// turnAway begins an outage, or gives it another reason. Only the log gets the details.
func (g *gateway) turnAway(reason string, details ...any) {
	if former := g.outage.Swap(&reason); former != nil && *former == reason {
		return
	}
	g.feed.SetLost(true)
	g.submitter.SetOutage(g.unreachable())
	g.metrics.unreachable.Set(1)
	g.explain(reason)
	g.ready(false)
	g.log.With("ledger", g.name, "reason", reason).Warn("not following the ledger; refusing new calls", details...)
}

func (g *gateway) cannotReach() string { return "the gateway cannot reach ledger " + g.name }
