package admin

import (
	"context"
	"errors"
	"fmt"
	"reflect"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/registry"
)

// A change that is made lapses those that wait with its subject. One that the ledger has already is not sent, and so
// lapses nothing.

// alreadySo is how a command ends if what it asks for holds in the current registry. It fails if a change waits after
// which that would no longer hold.
func (a *Admin) alreadySo(ctx context.Context, current *registry.Registry, holds func(*registry.Registry) bool) error {
	return a.unopposed(ctx, "would", func(waiting act) bool {
		next, refusal := foresee(current, waiting.change)
		return refusal == nil && !holds(next)
	})
}

// alreadyPublished is alreadySo for the ledger's own record. A draft takes the place of all of that, so any other
// admin's opposes it. One of this admin's own takes effect only if the command that drafted it is run again, which may
// be this very one, on its way to a later step.
func (a *Admin) alreadyPublished(ctx context.Context, current *registry.Registry) error {
	own := current.Holder(registry.Key(identity.Public(a.Key()))).Name
	return a.unopposed(ctx, "may", func(waiting act) bool {
		return waiting.change.IsDraft(a.Ledger.Name) && waiting.Signatures[0].Name != own
	})
}

func (a *Admin) unopposed(ctx context.Context, verb string, opposes func(waiting act) bool) error {
	acts, err := a.acts(ctx)
	for _, waiting := range acts {
		if waiting.Standing == registry.Waiting && opposes(waiting) {
			return hint.Next(
				fmt.Errorf("that is so on ledger %s now, but change %d waits for approval, and %s undo it",
					a.Ledger.Name, waiting.Number, verb),
				"nothing was sent: have its signers run `ferry admin approve %s %d --withdraw`", a.Ledger.Name,
				waiting.Number)
		}
	}
	return err
}

// foresee returns the registry as a change would leave it.
func foresee(current *registry.Registry, change registry.Change) (*registry.Registry, error) {
	switch {
	case change.Module != nil:
		next, err := current.Deploying(*change.Module, 0)
		return current.WithDeployment(next), err
	case change.Upgrade != nil:
		return current.Planning(*change.Upgrade, 0)
	case change.SetPace != nil:
		next := *current
		next.PacePlan = change.SetPace
		return &next, nil
	}
	return current.With(change)
}

// shows is true of a registry whose lists a change could not alter.
func shows(change registry.Change) func(*registry.Registry) bool {
	return func(r *registry.Registry) bool {
		next, err := r.With(change)
		return err != nil || reflect.DeepEqual(next, r)
	}
}

// applyInPart is Apply for an edit that copies an entry, changes a part of it, and does nothing else. So a waiting
// change to another part does not oppose it.
func (a *Admin) applyInPart(
	ctx context.Context, edit func(*registry.Registry) (registry.Change, error),
) (uint64, error) {
	holds := func(r *registry.Registry) bool {
		change, err := edit(r)
		next, refusal := r.With(change)
		return errors.Join(err, refusal) == nil && reflect.DeepEqual(next, r)
	}
	return a.Apply(ctx, func(r *registry.Registry) (registry.Change, error) {
		if holds(r) {
			return registry.Change{}, a.alreadySo(ctx, r, holds)
		}
		return edit(r)
	})
}
