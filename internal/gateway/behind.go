package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/transport/wake"
)

// behindWait is how long a gateway may go without a block that its ledger has, once that is overdue. With outageGrace
// it outlasts a slow sync, and leaves workers most of a stall limit to move in.
const behindWait = 7 * time.Second

// errBehind fails a probe of a ledger that has a block which the gateway has not passed on.
var errBehind = errors.New("the gateway is behind its ledger")

// A stint lasts until the gateway next stands aside.
type stint struct {
	context.Context
	end context.CancelCauseFunc
}

func newStint() *stint {
	ctx, end := context.WithCancelCause(context.Background())
	return &stint{ctx, end}
}

// letGo is turnAway for a fault of the gateway's own. It also ends the waits of the operations that it has accepted,
// since another gateway can tell how they went.
func (g *gateway) letGo(reason string) {
	g.turnAway(reason)
	g.stint.Swap(newStint()).end(errors.New(reason))
}

// standAside turns apps away until the gateway has caught up. One more block is not enough, or a gateway that crawls
// would take them back at each.
func (g *gateway) standAside(ctx context.Context) {
	for g.letGo(g.whyBehind()); ctx.Err() == nil; wake.Sleep(ctx, lastRetry) {
		if g.keepsUp(ctx) {
			g.setContact(nil)
			return
		}
	}
}

// keepsUp reports whether the gateway soon has the ledger's last block. It allows less time than levelNow does.
func (g *gateway) keepsUp(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, probeWait)
	defer cancel()
	info, err := g.ledger.Info(ctx, &ledgerv1.InfoRequest{})
	for err == nil && g.feed.Height() < info.Height {
		wake.Sleep(ctx, levelEvery) // The feed has no waits while apps are turned away.
		err = ctx.Err()
	}
	return err == nil
}

func (g *gateway) whyBehind() string {
	if g.noting.Load() {
		return fmt.Sprintf("the gateway is behind ledger %s, and waits for its own disk", g.name)
	}
	return "the gateway cannot keep up with ledger " + g.name
}

// unlessStuck runs a probe, and turns apps away if that far outlasts its time limit, as when it waits for a file.
func (g *gateway) unlessStuck(probe func() error) error {
	done := make(chan error, 1)
	go func() { done <- probe() }()
	// A pause of this process counts as one step.
	for range behindWait / lagEvery {
		select {
		case err := <-done:
			return err
		case <-time.After(lagEvery):
		}
	}
	g.letGo(fmt.Sprintf("the gateway is stuck in a check of ledger %s, so its own disk may hang", g.name))
	return <-done
}
