package broker

import (
	"fmt"
	"slices"

	"tidewater.example/ferry/internal/wire/registry"
	"tidewater.example/ferry/internal/wire/txn"
)

// Some of the admins' changes would stop a node that lacks what they name. So each node has a say in them, at admission
// and in its votes, which keeps such a change out of blocks until a quorum can run it. Execution never depends on that.

// NeedsConsent reports whether any node's MayAccept could refuse a transaction. It is the same on every build.
func NeedsConsent(tx *Tx) bool {
	return slices.ContainsFunc(changesIn(tx), func(c registry.Change) bool {
		return c.Upgrade != nil || activated(c) != nil || c.SetPeer != nil || c.Trust != nil
	})
}

// PlansUpgrade reports whether a transaction asks for other versions. It is the same on every build.
func PlansUpgrade(tx *Tx) bool {
	return slices.ContainsFunc(changesIn(tx), func(c registry.Change) bool { return c.Upgrade != nil })
}

// MayAccept refuses a transaction that asks for versions, a verifier or a module which this node lacks.
func (b *Broker) MayAccept(tx *txn.Tx) error { return b.mayAccept(changesIn(tx)) }

// MayAcceptAfter is MayAccept for all the transactions of the block that follows a registry. It passes over an
// activation which that block will refuse, such as one that a drop has overtaken, since no node need have its module.
func (b *Broker) MayAcceptAfter(r *Registry, block ...*Tx) error {
	changes, uploaded := changesIn(block...), map[registry.Key]bool{}
	for _, d := range r.Deployments {
		uploaded[d.Staged.Hash] = uploaded[d.Staged.Hash] || d.Uploaded
	}
	for _, change := range changes {
		if change.ModulePart != nil {
			uploaded[change.ModulePart.Module] = true
		}
	}
	return b.mayAccept(slices.DeleteFunc(changes, func(c registry.Change) bool {
		return activated(c) != nil && !uploaded[activated(c).Hash]
	}))
}

func (b *Broker) mayAccept(changes []registry.Change) (err error) {
	for _, change := range changes {
		switch {
		case change.Upgrade != nil:
			if lacking := b.build.Lacks(change.Upgrade.Versions); !lacking.Empty() {
				err = fmt.Errorf("this node lacks %.200v", lacking)
			}
		case activated(change) != nil:
			err = b.mayActivate(*activated(change))
		case change.SetPeer != nil:
			err = b.config.Verifier.CheckKind(change.SetPeer.Root.Kind)
		case change.Trust != nil:
			err = b.config.Verifier.CheckKind(change.Trust.Root.Kind)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func changesIn(transactions ...*txn.Tx) (changes []registry.Change) {
	for _, tx := range transactions {
		for _, body := range tx.AdminChanges() {
			change, _, _ := registry.DecodeChange(body) // The block refuses one that does not decode.
			changes = append(changes, change)
		}
	}
	return changes
}

func activated(change registry.Change) *registry.Module {
	if change.Module == nil {
		return nil
	}
	return change.Module.Activate
}
