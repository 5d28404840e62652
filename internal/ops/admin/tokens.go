package admin

import (
	"context"
	"fmt"

	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/transport/wake"
	"tidewater.example/ferry/internal/wire/limit"
	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// RemoveToken is Remove for a token. No call that is sent under it after this has returned is saved.
func (a *Admin) RemoveToken(ctx context.Context, name string, known bool) (uint64, error) {
	before, err := a.Current(ctx)
	if err != nil {
		return 0, err
	}
	height, err := a.Remove(ctx, registry.Change{RemoveToken: name}, known)
	if err != nil {
		return 0, err
	}
	return height, a.outwaitGateways(ctx, before)
}

// SetToken is Apply for a token. What it takes away from one that is registered is gone as after RemoveToken.
func (a *Admin) SetToken(ctx context.Context, edit func(*registry.Registry) (registry.Token, error)) (uint64, error) {
	var before *registry.Registry
	height, err := a.Apply(ctx, func(r *registry.Registry) (registry.Change, error) {
		token, err := edit(r)
		if r.Token(token.Name) != nil {
			before = r
		}
		return registry.Change{SetToken: &token}, err
	})
	if err != nil || before == nil {
		return height, err
	}
	return height, a.outwaitGateways(ctx, before)
}

// outwaitGateways returns once no gateway goes by the tokens of a registry that has just been replaced. That takes no
// time where the broker checks them too.
func (a *Admin) outwaitGateways(ctx context.Context, replaced *registry.Registry) error {
	// A gateway trusts its tokens for one such span, and a late block from before the change can renew that once.
	wait := 2 * (limit.GatewayLag + a.Ledger.Interval())
	if replaced.InForce().Rules >= txn.TokenRules || wake.Sleep(ctx, wait) {
		return nil
	}
	return hint.Next(fmt.Errorf("the change is final, but a gateway may take %v to heed it: %w", wait, ctx.Err()),
		"run this again, with a longer --wait")
}
