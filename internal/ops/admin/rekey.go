package admin

import (
	"context"

	"connectrpc.com/connect/v2"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/wire/registry"
)

// Rekey replaces this admin's key with a new one, which then takes the place of the old one's file.
//
// The new key is on disk before the ledger hears of it, and the old one until the change is
// final. So wherever this is cut short, one of the two works, and running it again finishes the job.
func (a *Admin) Rekey(ctx context.Context) (next identity.PublicKey, height uint64, err error) {
	path := a.layout.AdminKey(a.Ledger.Name)
	nextPath, err := signer.Admin.Propose(path)
	if err != nil {
		return next, 0, err
	}
	key, err := signer.Load(nextPath)
	if err != nil {
		return next, 0, err
	}
	next = identity.Public(key)
	successor, err := dial(a.network, a.layout, a.Ledger, key)
	if err != nil {
		return next, 0, err
	}
	defer successor.Close()

	proposed := false
	height, err = a.Apply(ctx, func(r *registry.Registry) (registry.Change, error) {
		proposed = true
		own := r.Holder(registry.Key(identity.Public(a.Key())))
		if own.Key = registry.Key(next); own.Name == registry.FirstAdmin {
			return registry.Change{SetAdmin: &own.Key}, nil
		}
		return registry.Change{SetKey: &own}, nil
	})
	// An old key that is refused may have been replaced by an approver, or by an earlier run.
	if connect.CodeOf(err) == connect.CodePermissionDenied {
		if current, nextErr := successor.Current(ctx); nextErr == nil && current.IsAdmin(registry.Key(next)) {
			var made act
			if err = nil; proposed {
				made, err = successor.lastMade(ctx, registry.KeySubject(current.Holder(registry.Key(next)).Name))
			}
			height = made.Height
		}
	}
	if err != nil {
		return next, 0, err
	}
	return next, height, identity.Confirm(path)
}
