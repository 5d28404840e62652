package admin

import (
	"context"
	"errors"

	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

// PaceIn is the pace that a registry of the ledger has in force.
func (a *Admin) PaceIn(r *registry.Registry) registry.Pace {
	l := a.Ledger
	return r.Pace.Or(registry.Pace{BlockMS: l.BlockMS, BlockSteps: l.BlockSteps, BlockBytes: l.BlockBytes()})
}

// SetPace makes a plan in the place of any earlier one. The height is zero if that would change nothing.
func (a *Admin) SetPace(ctx context.Context, plan registry.PacePlan) (uint64, error) {
	if !a.Ledger.Traits().Consensus {
		return 0, hint.Next(errors.New("only a CometBFT ledger takes its pace from its admin"),
			"edit a simulated ledger's settings in the network file, or a chain's own parameters")
	}
	current, err := a.Latest(ctx)
	if err != nil {
		return 0, err
	}
	now := a.PaceIn(current)
	// The broker fills in the rest when it makes the change, which may be a day later.
	whole := registry.PacePlan{Height: plan.Height, Pace: plan.Or(now)}
	holds := func(r *registry.Registry) bool {
		return r.PacePlan == nil && whole.Pace == now ||
			r.PacePlan != nil && whole == registry.PacePlan{Height: r.PacePlan.Height, Pace: r.PacePlan.Or(now)}
	}
	if holds(current) {
		return 0, a.alreadySo(ctx, current, holds)
	}
	return a.Admin(ctx, registry.Change{SetPace: &plan})
}
