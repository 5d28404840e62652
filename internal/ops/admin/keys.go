package admin

import (
	"cmp"
	"context"
	"fmt"

	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

// SetKey registers a named key. One with no role keeps that of its name, or else is a reader's.
func (a *Admin) SetKey(ctx context.Context, key registry.NamedKey) (uint64, error) {
	return a.Apply(ctx, func(r *registry.Registry) (registry.Change, error) {
		for _, old := range r.AllKeys() {
			if old.Name == key.Name {
				key.Role = cmp.Or(key.Role, old.Role)
			}
		}
		if key.Name == registry.FirstAdmin && key.Key != r.Admin && len(r.Admins()) == 1 {
			return registry.Change{}, hint.Next(
				fmt.Errorf("a mistake in that key would leave ledger %s with no admin for good", a.Ledger.Name),
				"nothing was sent: add it under another name with --role admin, or run `ferry admin rekey`")
		}
		key.Role = cmp.Or(key.Role, registry.RoleReader)
		return registry.Change{SetKey: &key}, nil
	})
}
