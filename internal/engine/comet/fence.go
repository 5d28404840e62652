package comet

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/ferry/broker"
	"tidewater.example/ferry/internal/engine/offsite"
	"tidewater.example/ferry/internal/wire/registry"
)

// Fence says how the ledger's blocks under some rules are fenced.
func (c *Config) Fence(rules uint32) offsite.Grade {
	return offsite.GradeOf(c.History.Archive, c.History.OffSite, rules)
}

// noteFence fences a lift's own block, as it does that of any other upgrade.
func (c *chain) noteFence(rules uint32) {
	if c.lifted > c.height() {
		rules = max(rules, broker.OldestRules)
	}
	c.fence = c.cfg.Fence(rules)
}

const needsBucket = "its ledger is off loopback, so it needs off-site blocks in a bucket: run `ferry admin archive " +
	"LEDGER BUCKET`, or before block 1 set `archive` and `off_site = true` in the network file"

// unguarded says why the node may take no part in the next block, or is "".
func (n *node) unguarded() string {
	// A rehearsal's copy of the bucket may be a directory.
	if n.chain.rules < registry.GuardedRules || n.chain.fence == offsite.Bound || n.cfg.generation.Rehearsal ||
		n.cfg.OffLoopback == nil || !n.cfg.OffLoopback.Get() {
		return ""
	}
	return needsBucket
}

// bind comes once a block is attested. Until then the network file may have a mistake that only an edit can mend.
func (n *node) bind() error {
	if n.offSite.bound || n.chain.fence != offsite.Bound || n.chain.attested() == 0 || n.cfg.Placement == nil {
		return nil
	}
	n.offSite.bound = true
	return n.cfg.Placement.Bind()
}

// depart notes the gates that the node has left. If it has off-site blocks, its keeper closes them.
func (n *node) depart() (*offsite.Departure, error) {
	cfg := n.cfg
	site := offsite.Site{Network: cfg.Network, Ledger: cfg.Ledger, GenesisMs: cfg.GenesisTime.UnixMilli()}
	if cfg.History.Archive != nil {
		site = cfg.Site()
	}
	openings := &offsite.Openings{Disk: cfg.Disk, Dir: cfg.stateDir()}
	if cfg.Placement != nil {
		openings.Edition = cfg.Placement.Archive().GetEdition()
		n.offSite.edition = openings.Edition
	}
	departure, err := offsite.Depart(site, cfg.generation, cfg.History.OffSite, openings)
	if !cfg.History.OffSite && departure.IsDue() {
		n.offSite.leaving = departure
	}
	return departure, err
}

// followStart acts once the node's start is over. Until then it may be a copy of a running node, with that one's notes.
func (n *node) followStart() error {
	// A node with no data may be a rehearsal's, which has yet to take its generation.
	if n.offSite.started || !n.core.HasStarted() || n.chain.height() == 0 {
		return nil
	}
	if n.offSite.started = true; n.cfg.History.OffSite {
		n.offSite.keeper.Started()
	}
	departure := n.offSite.leaving
	if departure == nil {
		return nil
	}
	if finished, err := departure.Begin(n.ctx); err != nil {
		return whenStopped(err)
	} else if !finished {
		n.workers.Go(func() {
			err := departure.Finish(n.ctx)
			n.post(n.ctx, func() error { return whenStopped(err) })
		})
	}
	n.offSite.leaving = nil
	for _, block := range n.chain.unattested {
		n.signAndSend(block)
	}
	return nil
}

// whenStopped adds the next step.
func whenStopped(err error) error {
	if !errors.Is(err, offsite.ErrStopped) {
		return err
	}
	return fmt.Errorf("%w; finish that recovery if it was cut short, and otherwise stop this node for good, or "+
		"restart it with the recovered nodes' settings", err)
}

// followFence tells the keeper in which seat the node attests the next block, if in any.
func (n *node) followFence() {
	if n.chain.fence.IsFenced() {
		seat, _ := n.seatOffSite(n.chain.epoch.Root)
		seat.Root = n.chain.epoch.Root
		n.offSite.keeper.Fence(seat)
		n.offSite.alone.Store(n.chain.fence >= offsite.InBucket)
	} else if n.cfg.History.OffSite && n.chain.rules > 0 {
		n.offSite.keeper.Prepare()
	}
}

// heedStop holds the node. It does not end it, since the node may yet take the next generation from its siblings.
func (n *node) heedStop(stop *offsite.Stop) {
	n.post(n.ctx, func() error {
		n.offSite.stopped = whenStopped(stop).Error()
		return nil
	})
}

// checkCurrent is a host.Config's Current.
func (n *node) checkCurrent(ctx context.Context) error {
	if !n.cfg.History.OffSite {
		return nil
	}
	return n.offSite.keeper.CheckCurrent(ctx)
}

// isInOffice is false for a fenced node that has not lately found its gate open. Any goroutine may call it.
func (n *node) isInOffice() bool { return !n.cfg.History.OffSite || n.offSite.keeper.IsInOffice() }

// isWitness is a sighting.Config's.
func (n *node) isWitness(ctx context.Context, lately bool) bool {
	if lately || !n.cfg.History.OffSite {
		return n.isInOffice()
	}
	return n.offSite.keeper.CheckWitness(ctx) == nil
}

// fenceObstacle is a host.Config's.
func (n *node) fenceObstacle() string {
	if !n.cfg.History.OffSite {
		return ""
	}
	return n.offSite.keeper.Obstacle()
}

// standsAlone reports whether the node need wait for no other member. A directory may go back with the node's own disk.
func (n *node) standsAlone() bool { return n.offSite.alone.Load() }
