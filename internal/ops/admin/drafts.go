package admin

import (
	"context"

	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// Peers take a signed record from anyone. So no signature of the ledger's own record leaves this machine before the
// admins have approved its draft. See journal/bugs/one-admin-spreads-an-unapproved-record.md.

func takesDrafts(r *registry.Registry) bool {
	return r.Need() > 1 && r.InForce().Rules >= registry.MendedRules
}

// enterOnceApproved proposes a draft, and brings the signed record once that has its approvals.
func (a *Admin) enterOnceApproved(ctx context.Context, draft, signed registry.Change) (uint64, error) {
	height, unapproved, err := a.Sign(ctx, draft)
	for unapproved != nil {
		var entry registry.LogEntry
		entry, err = a.AwaitApprovals(ctx, unapproved, func(entry registry.LogEntry) bool {
			current, err := a.Current(ctx)
			return err == nil && isApproved(current, entry)
		})
		if err != nil || entry.Standing == registry.Made {
			return entry.Height, err
		}
		signed.Approves = entry.Number
		height, unapproved, err = a.Sign(ctx, signed)
	}
	return height, err
}

func isApproved(current *registry.Registry, entry registry.LogEntry) bool {
	_, enough := current.Approvers(entry.SignedBy)
	return enough
}

// Drafts lists the ledger's own records that wait with this admin's signature.
func (a *Admin) Drafts(ctx context.Context) (drafts []*member.Record, _ error) {
	current, err := a.Current(ctx)
	if err != nil || !takesDrafts(current) {
		return nil, err
	}
	acts, err := a.acts(ctx)
	for _, own := range acts {
		if own.Standing == registry.Waiting && own.change.IsDraft(a.Ledger.Name) &&
			own.SignedBy(registry.Key(identity.Public(a.Key()))) {
			drafts = append(drafts, own.change.SetMember)
		}
	}
	return drafts, err
}
