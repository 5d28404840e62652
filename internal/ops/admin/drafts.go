package admin

import (
	"context"
	"crypto"
	"errors"

	ledgerv1 "tidewater.example/ferry/api/ferry/ledger/v1"
	"tidewater.example/ferry/internal/engine/generation"
	"tidewater.example/ferry/internal/network/identity"
	"tidewater.example/ferry/internal/ops/hint"
	"tidewater.example/ferry/internal/wire/member"
	"tidewater.example/ferry/internal/wire/registry"
)

// Peers take a signed record from anyone. So no signature of the ledger's own record leaves this machine before the
// admins have approved its draft. See journal/bugs/one-admin-spreads-an-unapproved-record.md.

func takesDrafts(r *registry.Registry, ledger string) bool {
	return r.Need() > 1 || r.Succession(ledger).Present().Need > 0
}

// Publish is Apply for the ledger's own record, which key signs again once it has its consents. It also returns the
// record as the ledger has it.
func (a *Admin) Publish(
	ctx context.Context, key crypto.Signer, edit func(*registry.Registry) (*member.Record, error),
) (record *member.Record, height uint64, err error) {
	current, err := a.Latest(ctx)
	if err != nil {
		return nil, 0, err
	}
	change, err := a.derive(ctx, current, func(r *registry.Registry) (registry.Change, error) {
		record, err = edit(r)
		return registry.Change{SetMember: record}, err
	})
	if err != nil || change.SetMember == nil {
		return record, 0, err
	} else if err := a.checkReal(ctx); err != nil {
		return nil, 0, err
	} else if takesDrafts(current, a.Ledger.Name) && !current.IsAnnouncement(a.Ledger.Name, change) {
		return a.enterOnceApproved(ctx, current, change, key)
	}
	height, err = a.submit(ctx, current, change)
	return record, height, err
}

// checkReal keeps a record from a rehearsal. It would have the real key, so any peer that came by it would take it.
func (a *Admin) checkReal(ctx context.Context) error {
	if !a.Ledger.Traits().Consensus {
		return nil
	}
	response, err := a.Documents(ctx, new(ledgerv1.DocumentsRequest))
	if in, _ := generation.Parse(response.GetGeneration()); in.Rehearsal { // Nodes of 0.7.0 name none.
		return hint.Next(errors.New("a rehearsal publishes no record, since the real members would take it"),
			"nothing was published: try this command on a network of its own")
	}
	return err
}

// enterOnceApproved proposes a record's draft, and brings the signed record once that has its approvals.
func (a *Admin) enterOnceApproved(
	ctx context.Context, current *registry.Registry, change registry.Change, key crypto.Signer,
) (*member.Record, uint64, error) {
	name := a.Ledger.Name
	change.SetMember = change.SetMember.Draft()
	change, err := a.consenting(current, change)
	if err != nil {
		return nil, 0, err
	}
	height, unapproved, err := a.Sign(ctx, change)
	for unapproved != nil {
		var entry registry.LogEntry
		if entry, err = a.AwaitApprovals(ctx, unapproved, func(entry registry.LogEntry) bool {
			current, err = a.Current(ctx)
			return err == nil && current.IsApproved(name, change, &entry)
		}); err != nil {
			return nil, 0, err
		} else if entry.Standing == registry.Made {
			made, _, err := registry.DecodeChange(entry.Change)
			return made.SetMember, entry.Height, err
		}
		consents, _ := current.Consents(name, change, &entry)
		change.SetMember, change.Approves = change.SetMember.WithConsents(consents), entry.Number
		if err := change.SetMember.SignWith(key); err != nil {
			return nil, 0, err
		}
		height, unapproved, err = a.Sign(ctx, change)
	}
	return change.SetMember, height, err
}

// consenting adds this admin's consent to a change that needs it.
func (a *Admin) consenting(current *registry.Registry, change registry.Change) (_ registry.Change, err error) {
	if statement := current.Statement(a.Ledger.Name, change); statement != nil {
		change.Consent, err = member.ConsentTo(statement, a.Key())
	}
	return change, err
}

// submit signs a change that was derived from a registry, and waits for any approvals.
func (a *Admin) submit(ctx context.Context, current *registry.Registry, change registry.Change) (uint64, error) {
	change, err := a.consenting(current, change)
	if err != nil {
		return 0, err
	}
	return a.Admin(ctx, change)
}

// Drafts lists the ledger's own records that wait with this admin's signature.
func (a *Admin) Drafts(ctx context.Context) (drafts []*member.Record, _ error) {
	current, err := a.Current(ctx)
	if err != nil || !takesDrafts(current, a.Ledger.Name) {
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
