package sim

import (
	"context"
	"math/rand/v2"
	"time"

	simv1 "tidewater.example/ferry/api/ferry/sim/v1"
	"tidewater.example/ferry/internal/engine/fault"
)

// control adds the faults that only a simulated ledger has.
type control struct {
	fault.Control
	chain *chain
}

func newControl(c *chain) *control {
	skew := func(by time.Duration) { c.disturb(func() { c.skew = by }) }
	return &control{fault.Control{Host: c.host, Logger: c.Logger, Set: c.setFaults, Skew: skew}, c}
}

func (c *control) Halt(ctx context.Context, request *simv1.HaltRequest) (*simv1.HaltResponse, error) {
	if err := c.Permit(ctx, 0); err != nil {
		return nil, err
	}
	c.chain.disturb(func() { c.chain.halted = request.GetHalted() })
	c.chain.Logger.Info("fault: halt", "halted", request.GetHalted())
	return &simv1.HaltResponse{}, nil
}

func (c *control) Reorg(ctx context.Context, request *simv1.ReorgRequest) (*simv1.ReorgResponse, error) {
	if err := c.Permit(ctx, request.GetDrop()); err != nil {
		return nil, err
	}
	blocks, dropped := c.chain.reorg(int(request.GetDepth()), request.GetDrop(),
		rand.New(rand.NewPCG(request.GetSeed(), 0)))
	c.chain.Logger.Info("fault: reorg", "blocks", blocks, "dropped", dropped)
	return &simv1.ReorgResponse{Blocks: uint32(blocks), DroppedTransactions: uint32(dropped)}, nil
}
