package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/network/netfile"
	"tidewater.example/ferry/internal/network/signer"
	"tidewater.example/ferry/internal/wire/registry"
)

// Successors returns the ledger's validators with new keys in place of some, or of all if replace is
// zero. Each new key is stored beside the one that it replaces, which must be on this machine.
func (a *Admin) Successors(current *registry.Registry, replace int) ([]identity.PublicKey, error) {
	validators := ValidatorsOf(current)
	if replace < 0 || replace > len(validators) {
		return nil, fmt.Errorf("cannot replace %d of the %d validators of ledger %s", replace, len(validators),
			a.Ledger.Name)
	}
	for i := range cmp.Or(replace, len(validators)) {
		next, err := a.layout.Successor(a.Ledger, validators[i])
		if err != nil {
			return nil, a.DeleteUnsent(err, validators[:i])
		}
		validators[i] = next
	}
	return validators, nil
}

// DeleteUnsent deletes the keys that were made for a rotation, if that has failed before it was sent.
func (a *Admin) DeleteUnsent(failure error, made []identity.PublicKey) error {
	if failure == nil {
		return nil
	}
	for _, key := range made {
		if _, err := a.layout.DeleteValidator(a.Ledger, key, false); err != nil {
			return fmt.Errorf("%w; the unused key %s is left: %w", failure, key, err)
		}
	}
	return failure
}

// Rotate hands the ledger to new validators (R14), unless the present ones are not those of the registry given.
// Their nodes must have the private keys already. The height is zero if the same rotation, as from a run that was cut
// short, came first.
func (a *Admin) Rotate(ctx context.Context, from *registry.Registry, validators []identity.PublicKey) (uint64, error) {
	change, err := a.RotationTo(ctx, from, validators)
	if err != nil {
		return 0, err
	}
	height, err := a.Admin(ctx, change)
	return height, a.UnlessSeated(ctx, change, err)
}

// RotationTo returns the change that Rotate signs.
func (a *Admin) RotationTo(
	ctx context.Context, from *registry.Registry, validators []identity.PublicKey,
) (registry.Change, error) {
	change := from.Bind(registry.Change{Rotate: new(a.network.TrustRoot(a.Ledger, validators))})
	return change, a.check(ctx, from, change)
}

// UnlessSeated returns the failure of a rotation, unless it was refused and its validators are in office.
func (a *Admin) UnlessSeated(ctx context.Context, rotation registry.Change, failure error) error {
	if isRefusal(failure) && rotation.Rotate != nil {
		if current, err := a.Current(ctx); err == nil && current.Root.Equal(*rotation.Rotate) {
			return nil
		}
	}
	return failure
}

// DeleteRetired deletes from this machine the keys of the ledger's former validators, and returns those that it
// deleted. It deletes none while a node may still need them.
func (a *Admin) DeleteRetired(
	ctx context.Context, former []identity.PublicKey,
) (deleted []identity.PublicKey, _ error) {
	// This takes a block, so a quorum of the present validators has stored the rotation's attestation.
	current, err := a.Latest(ctx)
	if err != nil {
		return nil, err
	}
	seated, err := a.everSeated(ctx)
	if err != nil {
		return nil, err
	}
	// A rotation that became final just now has keys in the log that are not yet in current.
	latest, err := a.Current(ctx)
	if err != nil {
		return nil, err
	}
	// A rehearsal's keys may be in the real HSM. Only a node's machine has any to delete.
	if slices.ContainsFunc(a.Ledger.Nodes, func(node netfile.Node) bool {
		in, _ := generation.Read(vfs.Default, a.layout.NodeState(node.Name)) // Its node refuses one that is damaged.
		return in.Rehearsal
	}) {
		return nil, nil
	}
	for _, key := range Without(slices.Concat(former, seated), append(ValidatorsOf(current), ValidatorsOf(latest)...)) {
		held, err := a.layout.DeleteValidator(a.Ledger, key, false)
		if errors.Is(err, signer.ErrHeld) || errors.Is(err, signer.ErrUnknown) {
			continue // It is left to its node.
		} else if err != nil {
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
