package broker

import (
	"errors"

	"tidewater.example/ferry/internal/wire/registry"
)

func (b *Block) planPace(plan registry.PacePlan, field string) error {
	if !b.env.FollowsPace {
		return errors.New("only a CometBFT ledger takes its pace from its admin")
	}
	now := registry.Pace{BlockMS: int(b.env.Interval.Milliseconds()), BlockSteps: b.env.Steps, BlockBytes: b.env.Bytes}
	next, err := b.settings.Pacing(plan, b.env.Height, now)
	if err == nil {
		b.setRegistry(next, field)
	}
	return err
}

// adoptPace records a plan whose height has come. The engine has already given the block that pace.
func (b *Block) adoptPace() {
	if plan := b.settings.PacePlan; plan != nil && b.env.Height >= plan.Height {
		next := *b.settings.Registry
		next.Pace, next.PacePlan = plan.Pace, nil
		b.setRegistry(&next, "pace")
	}
}
