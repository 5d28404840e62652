package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/event"
	"tidewater.example/ferry/internal/wire/registry"
)

// Successors returns the ledger's validators with new keys in place of some, or of all if replace is
// zero. Each new key is stored beside the one that it replaces, which must be on this machine.
func (a *Admin) Successors(current *registry.Registry, replace int) (_ []identity.PublicKey, err error) {
	validators := ValidatorsOf(current)
	if replace < 0 || replace > len(validators) {
		return nil, fmt.Errorf("cannot replace %d of the %d validators of ledger %s", replace, len(validators),
			a.Ledger.Name)
	}
	for i := range cmp.Or(replace, len(validators)) {
		if validators[i], err = a.layout.Successor(a.Ledger, validators[i]); err != nil {
			return nil, err
		}
	}
	return validators, nil
}

// Rotate hands the ledger to new validators (R14), unless the present ones are not those of the registry given.
// Their nodes must have the private keys already. The height is zero if the same rotation, as from a run that was cut
// short, came first.
func (a *Admin) Rotate(ctx context.Context, from *registry.Registry, validators []identity.PublicKey) (uint64, error) {
	if a.Ledger.Traits().Consensus {
		if err := a.checkValidators(ctx, from, validators); err != nil {
			return 0, err
		}
	}
	root := a.network.TrustRoot(a.Ledger, validators)
	return a.unless(ctx, from.Bind(registry.Change{Rotate: &root}), func() bool {
		current, err := a.Current(ctx)
		return err == nil && current.Root.Equal(root)
	})
}

// ResumeRotation is Resume for a rotation to some validators, or to any if those are nil. It takes up none that the
// network file has, or that another has overtaken.
func (a *Admin) ResumeRotation(
	ctx context.Context, current *registry.Registry, validators []identity.PublicKey,
) ([]identity.PublicKey, uint64, error) {
	change, height, err := a.Resume(ctx, current, Rotation, func(c registry.Change) bool {
		return (validators == nil || c.Rotate.Equal(a.network.TrustRoot(a.Ledger, validators))) &&
			!c.Rotate.Equal(a.network.TrustRoot(a.Ledger, a.Ledger.LatestValidators())) &&
			(c.Rotate.Equal(current.Root) || c.Basis != nil && *c.Basis == current.BasisOf(c))
	})
	if height == 0 {
		return nil, 0, err
	}
	return ValidatorsOf(&registry.Registry{Root: *change.Rotate}), height, nil
}

// syncedRotationRules is the first version of the rules under which every node syncs a rotation's attestation. Before
// that, one that loses power may have to sign the block again, with a retired key.
const syncedRotationRules = 5

// DeleteRetired deletes from this machine the keys of the ledger's former validators, and returns those that it
// deleted. It deletes none while a node may still need them.
func (a *Admin) DeleteRetired(
	ctx context.Context, former []identity.PublicKey,
) (deleted []identity.PublicKey, _ error) {
	// This takes a block, so a quorum of the present validators has stored the rotation's attestation.
	current, err := a.Latest(ctx)
	if err != nil || current.InForce().Rules < syncedRotationRules {
		return nil, err
	}
	former = slices.Concat(former, a.Ledger.Validators)
	for _, rotation := range a.Ledger.Rotations {
		former = append(former, rotation.Validators...)
	}
	for _, key := range Without(former, ValidatorsOf(current)) {
		held, err := a.layout.DeleteValidator(a.Ledger, key)
		if err != nil {
			return deleted, err
		} else if held {
			deleted = append(deleted, key)
		}
	}
	return deleted, nil
}

// Without returns the keys that are not among the others.
func Without(keys, others []identity.PublicKey) []identity.PublicKey {
	return slices.DeleteFunc(slices.Clone(keys), func(k identity.PublicKey) bool { return slices.Contains(others, k) })
}

// Reseal has the present validators attest all that waits for a peer. The height is zero if they already do.
func (a *Admin) Reseal(ctx context.Context, peer string) (last uint64, _ error) {
	for {
		height, err := a.Admin(ctx, registry.Change{Reseal: peer})
		if refusedAs(err, event.TooLate) {
			return last, nil
		} else if err != nil {
			return 0, err
		}
		last = height
	}
}
