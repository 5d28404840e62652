package admin

import (
	"context"
	"time"

	"tidewater.example/ferry/internal/wire/registry"
)

// SetToken is Once for a token, whose life may count from the time of the run. It returns the token as it stands.
func (a *Admin) SetToken(
	ctx context.Context, command Command, edit func(*registry.Registry) (registry.Token, error),
) (token registry.Token, _ Done, _ error) {
	command.stands = func(made registry.Change, nowMs int64) (bool, error) {
		return !made.SetToken.Expired(max(nowMs, time.Now().UnixMilli())), nil
	}
	done, err := a.Once(ctx, command, func(current *registry.Registry) (registry.Change, error) {
		return a.derive(ctx, current, func(r *registry.Registry) (_ registry.Change, err error) {
			token, err = edit(r)
			return registry.Change{SetToken: &token}, err
		})
	})
	if done.SetToken != nil {
		token = *done.SetToken
	}
	return token, done, err
}
