package comet

import (
	"context"

	"tidewater.example/ferry/internal/engine/offsite"
)

func (c *chain) noteFence(rules uint32) { c.fenced = c.cfg.History.OffSite && rules >= offsite.FenceRules }

// followFence tells the keeper in which seat the node attests the next block, if in any.
func (n *node) followFence() {
	if n.chain.fenced {
		seat, _ := n.seatOffSite(n.chain.epoch.Root)
		n.offSite.keeper.Fence(seat)
	}
}

// heedStop holds the node. It does not end it, since the node may yet take the next generation from its siblings.
func (n *node) heedStop(stop *offsite.Stop) {
	n.post(n.ctx, func() error {
		n.offSite.stopped = stop.Error() + "; finish that recovery if it was cut short, and otherwise stop this node " +
			"for good, or restart it beside the recovered nodes"
		return nil
	})
}

// checkCurrent is a host.Config's Current.
func (n *node) checkCurrent(ctx context.Context) error {
	if n.offSite.keeper == nil {
		return nil
	}
	return n.offSite.keeper.CheckCurrent(ctx)
}
